// What belongs in a history, and in which order: docs/reference/signers.md.
import { proven, wellFormed } from "../errors.js";
import { concat, empty } from "../format/bytes.js";
import { nodePart, type Output, type Place } from "../format/results.js";
import type { Body, Leg } from "../format/transaction.js";
import { Address, leadingValues } from "../format/values.js";
import type { Receipt } from "./verifier.js";

/** Whose history: an application's, an account's, or that of one reference of an account. */
export type Subject = { application: string } | { account: Address; reference?: bigint };

export interface Entry {
  transaction: Body;
  receipt: Receipt;
}

/** A transaction that ordering rejects with one of these has not used its reference. */
const orderingCodes = [
  "not_adopted", "unsupported", "unauthorized", "unknown_application", "singles_only", "too_large", "suspended",
  "untimely", "table_full", "no_credit", "stale_reference", "duplicate",
];

/** A leg's call as it ran. */
function fed({ call, feeds = [] }: Leg, outputs: Output[]): Uint8Array {
  const rest = feeds.flatMap(({ offset, from }, i) => [outputs.at(from.leg)?.values.at(from.value) ?? empty, call.subarray(offset, feeds[i + 1]?.offset)]);
  return concat(call.subarray(0, feeds[0]?.offset), ...rest);
}

export function belongs(subject: Subject, { transaction: t, receipt: { outcome, outputs, part } }: Entry): boolean {
  if (outcome.status === "refused" || outcome.status === "expired") return false;
  if ("application" in subject) return t.legs.some((leg) => leg.application === subject.application);
  const isSubject = (value: unknown) => value instanceof Address && value.equals(subject.account);
  if (subject.reference) {
    const unused = outcome.status !== "applied" && part === nodePart && orderingCodes.includes(outcome.code);
    return !unused && t.reference === subject.reference && isSubject(t.parties[0]?.account ?? t.sender);
  }
  if (isSubject(t.sender) || t.parties.some((party) => isSubject(party.account))) return true;
  return outcome.status === "applied" && [
    ...[...t.legs.map((leg) => fed(leg, outputs)), ...outputs.flatMap((output) => output.events)].flatMap((call) => leadingValues(call, "call")),
    ...outputs.flatMap((output) => output.values).flatMap((value) => leadingValues(value, "values")),
  ].some(isSubject);
}

/** The cursor just before a receipt. */
export const cursorOf = ({ height, part, ordered, index }: Place): string => [height, part, ordered, index].join(".");

export function placeOf(cursor: string): Place {
  wellFormed(/^\d{1,15}((\.\d{1,15}){3})?$/.test(cursor), "a cursor is a height, or four numbers with dots between them");
  const [height, part = 0, ordered = 0, index = 0] = cursor.split(".").map(Number);
  return { height, part, ordered, index };
}

const order = (a: Place, b: Place) => a.height - b.height || a.part - b.part || a.ordered - b.ordered || a.index - b.index;

/** Verifies that entries with verified receipts belong in a history, and lie in order between two cursors. */
export function verifyPage(subject: Subject, entries: Entry[], from: string | undefined, next: string, newestFirst: boolean): void {
  proven(entries.every((entry) => belongs(subject, entry)), "an entry is of another history");
  const [start, end] = [from ? placeOf(from) : undefined, placeOf(next)];
  const [low, high] = newestFirst ? [end, start] : [start, end];
  const rising = (newestFirst ? entries.toReversed() : entries).map((entry) => entry.receipt);
  proven(!low || !high || order(low, high) <= 0, "the cursor goes the wrong way");
  proven(rising.every((place, i) => (i > 0 ? order(rising[i - 1], place) < 0 : !low || order(low, place) <= 0) && (!high || order(place, high) < 0)),
    "the entries are out of order, or beyond the cursors");
}
