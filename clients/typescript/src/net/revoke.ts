// Takes a proposal back: docs/reference/signers.md.
import { Unanswered, Unpaid, wellFormed } from "../errors.js";
import { hex } from "../format/bytes.js";
import { type Body, doTheSame, isRevocation } from "../format/transaction.js";
import type { Address } from "../format/values.js";
import { belongs, type Entry } from "../verify/history.js";
import type { Receipt } from "../verify/verifier.js";
import { outlasts, type Payment } from "./payments.js";

/** What a revocation needs of a client. */
interface Means {
  /** It takes no other payment with the key for the proposal's. */
  payment(subject: { account: Address; key: Uint8Array }, deadline: bigint): Promise<Payment>;
  reference(account: Address, reference: bigint): Promise<Entry | undefined>;
  send(): Promise<Receipt>;
  /** Waits a few heights, unless the time is up. */
  pause(): Promise<boolean>;
}

const termsOf = ({ parties, reference, once, times }: Body) => [parties[0].account.hex, reference, once && hex(once.key), times?.notAfter].join();

async function fateOf(file: Body, deadline: bigint, means: Means, copy?: Receipt): Promise<Payment> {
  const { account } = file.parties[0];
  if (file.once) return means.payment({ account, key: file.once.key }, deadline);
  try {
    const entry = await means.reference(account, file.reference ?? 0n);
    if (!entry) return { state: copy && copy.certificate.time > deadline ? "not paid" : "open", used: false, waits: false };
    return { state: entry.receipt.outcome.status === "applied" && doTheSame(file, entry.transaction) ? "paid" : "not paid", entry, used: true, waits: false };
  } catch (error) {
    if (!(error instanceof Unpaid)) throw error;
    return { state: error.since === 1 ? "not paid" : "unknown", used: true, waits: false, unpaidSince: error.since };
  }
}

/** The final state of a proposal that can no longer run. Nothing may wait with its key, and `copy` is a revocation that has not used that. */
function ending(file: Body, deadline: bigint, { state, entry, used, unpaidSince }: Payment, copy?: Receipt): Payment["state"] | undefined {
  if (state === "not paid" || (!file.once && used) || (state === "paid" && entry && outlasts(entry.transaction, deadline))) return state;
  if (!copy) return;
  if (copy.certificate.time > deadline) return state === "open" ? undefined : state;
  if (!used || (entry && entry.receipt.ordered > copy.height)) return; // What had the key has given it back since.
  // What has the key has run, and the duplicate has had the key remembered until the deadline.
  if (state === "paid") return state;
  return unpaidSince && unpaidSince <= (entry?.receipt.height ?? 1) ? "not paid" : "unknown";
}

export async function revoke(file: Body, revocation: Body, means: Means): Promise<Payment> {
  wellFormed(isRevocation(revocation) && termsOf(revocation) === termsOf(file), "that is not the revocation of this proposal");
  const [deadline, subject] = [file.times?.notAfter ?? 0n, { account: file.parties[0].account, reference: file.reference, key: file.once?.key }];
  for (let copy: Receipt | undefined; ; ) {
    const fate = await fateOf(file, deadline, means, copy);
    if (fate.waits) { // A bundle that waits may yet give its key back.
      if (await means.pause()) continue;
      throw new Unanswered("the payment is ordered, and waits for its application");
    }
    const state = ending(file, deadline, fate, copy);
    if (state) return { ...fate, state, copy };
    copy = await means.send();
    const entry = { transaction: revocation, receipt: copy };
    // An earlier copy with a deadline of its own may have paid.
    if (belongs(subject, entry)) return fate.state === "paid" ? { ...fate, copy } : { state: "not paid", entry, used: true, waits: false, copy };
    const code = copy.outcome.status === "applied" ? "" : copy.outcome.code;
    if (code !== "duplicate" && code !== "stale_reference" && copy.certificate.time <= deadline) throw new Unanswered(`the proposal is not revoked, since its revocation was ${copy.outcome.status} as ${code}`);
  }
}
