// What has become of a keyed payment: docs/reference/signers.md.
import { unlessOutOfScope } from "../errors.js";
import { type Body, doTheSame, isRevocation, keyEndOf, leastKeepMinutes, maxKeyLifeMinutes, minuteMs } from "../format/transaction.js";
import type { Address } from "../format/values.js";
import type { Entry } from "../verify/history.js";
import type { Receipt } from "../verify/verifier.js";
import { isAtLeast } from "./belief.js";
import type { Chain } from "./chain.js";
import { findUse, type Search } from "./search.js";
import { agreeOnAccount } from "./witnesses.js";

export interface Payment {
  /**
   * `paid` and `not paid` are final. An `open` one has not paid so far, and waits for its application or has time left.
   * One that is `unknown` may have paid at a height that the endpoints no longer keep: ask an archive.
   */
  state: "paid" | "not paid" | "open" | "unknown";
  /**
   * The transaction that used the key, with its verified receipt. One that is `not paid` has it if an application rejected it.
   * Otherwise its evidence is the word of over a third of the power or of a named archive, given after the deadline, that it never ran.
   */
  entry?: Entry;
  /** The network remembers the key. */
  used: boolean;
  /** A transaction with the key is ordered, and has no receipt yet. */
  waits: boolean;
  /** Over a third of the power, or a named archive, says that the key has paid nothing from this height on. */
  unpaidSince?: number;
  /** The receipt of what `pay` itself has sent, if anything. */
  copy?: Receipt;
}

const leastKeepMs = BigInt(leastKeepMinutes) * minuteMs;

/** Whether a transaction has its key remembered until some deadline. */
export const outlasts = (user: Body, deadline: bigint): boolean => keyEndOf(user) * minuteMs >= deadline;

/** Whether a transaction's use of its key shows that no other with some deadline has run, or can. */
const excludes = (user: Body, deadline: bigint): boolean => outlasts(user, deadline) && (user.times?.notAfter ?? 0n) <= deadline + leastKeepMs;

export const hasApplied = ({ receipt }: Entry): boolean => receipt.outcome.status === "applied";

const paymentOf = (body: Body) => (entry: Entry) => hasApplied(entry) && doTheSame(body, entry.transaction);

/** For so long a paid key must yet be remembered, for a copy to be sent. As a duplicate, that has it remembered for longer. */
const orderingMarginMs = leastKeepMs / 2n;

/** The payment that the network might let a transaction make again. A stored deadline is safe without this, so a search that fails finds none. */
export async function findForgotten(chain: Chain, body: Body, signal: AbortSignal): Promise<Entry | undefined> {
  const { once, times, parties, sender } = body;
  if (!once || !times || isRevocation(body)) return;
  const { entry } = await findUse(chain, { account: parties.at(0)?.account ?? sender, key: once.key }, { wanted: paymentOf(body), hurried: true }, signal);
  return entry && !outlasts(entry.transaction, times.notAfter) && !outlasts(entry.transaction, BigInt(chain.verifier.time) + orderingMarginMs) ? entry : undefined;
}

/** A payment as it is known to a member that may not read the payer's row. Of the key's history it is shown only its own trades. */
function othersPayment({ entry, other }: Search, deadline: bigint, chainTime: number): Payment {
  const known = { used: false, waits: false };
  if (entry) return { state: "paid", entry, ...known };
  if (other && excludes(other.transaction, deadline)) return { state: "not paid", entry: other, ...known };
  return { state: chainTime > deadline ? "unknown" : "open", ...known };
}

/** Given a file, it takes no other payment with the key for that one. */
export async function findPayment(
  chain: Chain, subject: { account: Address; key: Uint8Array }, deadline: bigint, timeAt: (height: number) => Promise<number>, signal: AbortSignal,
  file?: Body,
): Promise<Payment> {
  // No height orders a copy once it is closed, and while it is recent no key with that deadline has been forgotten.
  const agreed = await agreeOnAccount(chain, subject, ({ keyUsed, settled, timeUnixMs: time }) =>
    ({ used: keyUsed, settled, closed: time > deadline, recent: time > deadline && time <= deadline + leastKeepMs }), signal).catch(unlessOutOfScope);
  const wanted = file ? paymentOf(file) : hasApplied;
  if (!agreed) return othersPayment((await findUse(chain, subject, { wanted }, signal).catch(unlessOutOfScope)) ?? {}, deadline, chain.verifier.time);
  const { gist: { used, settled, closed, recent }, basis } = agreed;
  // A key that is free before its deadline has not paid with that deadline, so the state is known without any history.
  const { entry, other, since } = await findUse(chain, subject, { wanted, isUsed: used, hurried: !file && !used && settled && !closed }, signal);
  if (entry) return { state: "paid", entry, used, waits: !settled };
  if (other && excludes(other.transaction, deadline)) return { state: "not paid", entry: other, used, waits: false };
  if (!settled) return { state: "open", entry: other, used, waits: true };
  const unpaidSince = isAtLeast(basis, "archive") ? since : undefined;
  const known = { entry: other, used, waits: false, unpaidSince };
  if (!closed) return { state: used && !other && unpaidSince !== 1 ? "unknown" : "open", ...known };
  const earliest = Number(deadline - BigInt(maxKeyLifeMinutes) * minuteMs);
  const isUnpaid = (basis === "third" && recent && !used) || unpaidSince === 1 || (unpaidSince && (await timeAt(unpaidSince).catch(() => Infinity)) < earliest);
  return { state: isUnpaid ? "not paid" : "unknown", ...known };
}
