// What has become of a keyed payment: docs/reference/signers.md.
import { type Body, keyEndOf, leastKeepMinutes, maxKeyLifeMinutes, minuteMs } from "../format/transaction.js";
import type { Address } from "../format/values.js";
import type { Entry } from "../verify/history.js";
import type { Receipt } from "../verify/verifier.js";
import type { Chain } from "./chain.js";
import { findAbsence } from "./histories.js";
import { agreeOnAccount } from "./witnesses.js";

export interface Payment {
  /**
   * `paid` and `not paid` are final. An `open` one has not paid so far, and waits for its application or has time left.
   * One that is `unknown` may have paid at a height that the endpoints no longer keep: ask an archive.
   */
  state: "paid" | "not paid" | "open" | "unknown";
  /**
   * The transaction that used the key, with its verified receipt. One that is `not paid` has it if an application rejected it.
   * Otherwise its evidence is the word of over a third of the power, given after the deadline, that it never ran.
   */
  entry?: Entry;
  /** The network remembers the key. */
  used: boolean;
  /** A transaction with the key is ordered, and has no receipt yet. */
  waits: boolean;
  /** Over a third of the power says that the key has paid nothing from this height on. */
  unpaidSince?: number;
  /** The receipt of what `pay` itself has sent. */
  copy?: Receipt;
}

const leastKeepMs = BigInt(leastKeepMinutes) * minuteMs;

/** Whether a transaction has its key remembered until some deadline. */
export const outlasts = (user: Body, deadline: bigint): boolean => keyEndOf(user) * minuteMs >= deadline;

/** Whether a transaction's use of its key shows that no other with some deadline has run, or can. */
const excludes = (user: Body, deadline: bigint): boolean => outlasts(user, deadline) && (user.times?.notAfter ?? 0n) <= deadline + leastKeepMs;

export async function findPayment(
  chain: Chain, subject: { account: Address; key: Uint8Array }, deadline: bigint, timeAt: (height: number) => Promise<number>, signal: AbortSignal,
  isPayment: (user: Body) => boolean = () => true,
): Promise<Payment> {
  // No height orders a copy once it is closed, and while it is recent no key with that deadline has been forgotten.
  const { used, settled, closed, recent } = await agreeOnAccount(chain, subject, ({ keyUsed, settled, timeUnixMs: time }) =>
    ({ used: keyUsed, settled, closed: time > deadline, recent: time > deadline && time <= deadline + leastKeepMs }), signal);
  const { entry, other, since } = await findAbsence(chain, subject, signal, ({ receipt, transaction }) => receipt.outcome.status === "applied" && isPayment(transaction));
  if (entry) return { state: "paid", entry, used, waits: !settled };
  if (other && excludes(other.transaction, deadline)) return { state: "not paid", entry: other, used, waits: false };
  if (!settled) return { state: "open", entry: other, used, waits: true };
  const unpaidSince = chain.router.isOwedAThird ? since : undefined;
  const known = { entry: other, used, waits: false, unpaidSince };
  if (!closed) return { state: used && !other && unpaidSince !== 1 ? "unknown" : "open", ...known };
  if (!unpaidSince) return { state: "unknown", ...known };
  const earliest = Number(deadline - BigInt(maxKeyLifeMinutes) * minuteMs);
  const isUnpaid = (recent && !used) || unpaidSince === 1 || (await timeAt(unpaidSince).catch(() => Infinity)) < earliest;
  return { state: isUnpaid ? "not paid" : "unknown", ...known };
}
