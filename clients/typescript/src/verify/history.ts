// What belongs in a history, and in which order: docs/reference/signers.md.
import { verify } from "#platform";
import { proven, wellFormed } from "../errors.js";
import { concat, empty, equal, hash, tag } from "../format/bytes.js";
import { climb } from "../format/merkle.js";
import { nodePart, type Output, type Place } from "../format/results.js";
import { type Body, decodeSignings, encodeBody, type Leg, memoBytes, sealed, type SignedTransaction } from "../format/transaction.js";
import { Address, leadingValues } from "../format/values.js";
import type { Receipt } from "./verifier.js";

/** Whose history: an application's, an account's, or that of one reference or idempotency key of an account. */
export type Subject = { application: string } | { account: Address; reference?: bigint; key?: string | Uint8Array };

export interface Entry {
  transaction: Body;
  receipt: Receipt;
}

/** A transaction that ordering rejects with one of these has not used its reference. */
const orderingCodes = [
  "not_adopted", "unsupported", "unauthorized", "unknown_application", "singles_only", "too_large", "suspended",
  "untimely", "table_full", "no_credit", "stale_reference", "duplicate",
];

/** Only a node leg gives reasons that begin so, and so only after the reference is used. */
const legReasons = [
  "the giver has ", "a row costs ", "only the council ", "only an operator ", "only a validator's ", "the council is an account",
  "council is an address", "the operator has changed ", "the network has no such application", "no such field or value", "under rules 0 an application",
];

export const hasReference = (t: Body, account: Address, reference: bigint): boolean => t.reference === reference && account.equals(t.parties[0]?.account ?? t.sender);

/** Whether an entry has used any reference that it has, and was then rejected by a node leg with a code that ordering gives too. */
export const isLegsRejection = ({ transaction: t, receipt: { outcome } }: Entry): boolean =>
  !t.legs[0].application && outcome.status === "rejected" && legReasons.some((start) => outcome.reason.startsWith(start));

/** A leg's call as it ran. */
function fed({ call, feeds = [] }: Leg, outputs: Output[]): Uint8Array {
  const rest = feeds.flatMap(({ offset, from }, i) => [outputs.at(from.leg)?.values.at(from.value) ?? empty, call.subarray(offset, feeds[i + 1]?.offset)]);
  return concat(call.subarray(0, feeds[0]?.offset), ...rest);
}

export function belongs(subject: Subject, entry: Entry): boolean {
  const { transaction: t, receipt: { outcome, part, marks } } = entry;
  if (outcome.status === "refused" || outcome.status === "expired") return false;
  if ("application" in subject) return t.legs.some((leg) => leg.application === subject.application);
  const isSubject = (value: unknown) => value instanceof Address && value.equals(subject.account);
  if (subject.reference || subject.key) {
    const unused = outcome.status !== "applied" && part === nodePart && orderingCodes.includes(outcome.code) && !marks?.usedReference;
    const isSame = subject.key ? t.once && equal(t.once.key, memoBytes(subject.key)) : t.reference === subject.reference;
    return !unused && Boolean(isSame) && isSubject(t.parties[0]?.account ?? t.sender);
  }
  return accountsOf(entry).some(isSubject);
}

/** Those whose history has an entry. It may repeat them. */
export function accountsOf({ transaction: t, receipt: { outcome, outputs } }: Entry): Address[] {
  if (outcome.status === "refused" || outcome.status === "expired") return [];
  const named = outcome.status !== "applied" ? [] : [
    ...[...t.legs.map((leg) => fed(leg, outputs)), ...outputs.flatMap((output) => output.events)].flatMap((call) => leadingValues(call, "call")),
    ...outputs.flatMap((output) => output.values).flatMap((value) => leadingValues(value, "values")),
  ];
  return [t.sender, ...t.parties.map((party) => party.account), ...named.filter((value) => value instanceof Address)];
}

/** Verifies that a transaction was signed and sealed for a network by the keys that it names. */
export function verifySignatures({ body, bytes }: SignedTransaction, genesis: Uint8Array): void {
  proven(equal(body.genesis, genesis), "an entry is of another network");
  for (const { key, publicKey, party, path, signature } of decodeSignings(bytes).signings) {
    const message = party ? sealed(body, party.account) : encodeBody(body);
    const signed = path.length > 0 ? concat(tag("R"), climb(hash(message), path)) : message;
    proven(publicKey ? publicKey.verifies(signature, signed) : verify(signature, signed, key.bytes), "an entry has a wrong signature");
  }
}

/** Whether the keys that a reference's holder is named after have signed the expiry, which ties a transaction to its time. */
export const holderSignedExpiry = ({ parties, times }: Body): boolean => parties.length === 0 || (!times && parties[0].policy.lock.equals(parties[0].account));

/** The cursor just before a receipt. */
export const cursorOf = ({ height, part, ordered, index }: Place): string => [height, part, ordered, index].join(".");

export function placeOf(cursor: string): Place {
  wellFormed(/^\d{1,15}((\.\d{1,15}){3})?$/.test(cursor), "a cursor is a height, or four numbers with dots between them");
  const [height, part = 0, ordered = 0, index = 0] = cursor.split(".").map(Number);
  wellFormed(part <= nodePart && index < 2 ** 31, "a cursor's part is at most 255, and its index below 2^31");
  return { height, part, ordered, index };
}

const startOf = (height: number): Place => ({ height, part: 0, ordered: 0, index: 0 });
export const order = (a: Place, b: Place) => a.height - b.height || a.part - b.part || a.ordered - b.ordered || a.index - b.index;

/** Verifies that entries with verified receipts belong in a history, and lie in order between two cursors. */
export function verifyPage(subject: Subject, entries: Entry[], from: string | undefined, page: { next: string; done: boolean; height: bigint }, newestFirst: boolean): void {
  proven(entries.every((entry) => belongs(subject, entry)), "an entry is of another history");
  const [given, end, newest] = [placeOf(from || "0"), placeOf(page.next), startOf(Number(page.height) + 1)];
  const start = newestFirst && order(given, startOf(0)) === 0 ? newest : given;
  proven(end.height > 0 && order(end, newest) <= 0 && (page.done || order(end, given) !== 0), "the cursor stands still, or lies beyond the page's heights");
  proven(page.done ? newestFirst || order(end, newest) === 0 : entries.length > 0 || order(end, startOf(end.height)) === 0, "the page ends early");
  const [low, high] = newestFirst ? [end, start] : [start, end];
  const rising = (newestFirst ? entries.toReversed() : entries).map((entry) => entry.receipt);
  proven(order(low, high) <= 0, "the cursor goes the wrong way");
  proven(rising.every((place, i) => (i > 0 ? order(rising[i - 1], place) < 0 : order(low, place) <= 0) && order(place, high) < 0),
    "the entries are out of order, or beyond the cursors");
}
