// An account's row: see docs/reference/charter.md.
import { decode } from "./bytes.js";
import { Address } from "./values.js";

/** What the nodes keep of an account that has references, replaced keys or credit. */
export interface Account {
  account: Address;
  /** The key, or the hash of the policy, that acts for it. */
  lock: Address;
  credit: bigint;
  /** The credit that each block interval adds to its quota. */
  rate: bigint;
  /** No reference below this can be used. */
  floor: bigint;
  /** The references from there up that have been, each range from `first` up to but not including `end`. */
  used: { first: bigint; end: bigint }[];
}

export const decodeRow = (row: Uint8Array): Account => decode(row, (r) => {
  r.uint(); // the slot
  const [account, lock] = [new Address(r.raw(32)), new Address(r.raw(32))];
  const [credit, rate, , , , floor] = Array.from({ length: 6 }, () => r.uint());
  let end = floor;
  const used = r.list(() => {
    const first = end + r.uint();
    return { first, end: (end = first + r.uint()) };
  });
  return { account, lock, credit, rate, floor, used };
});

/** Whether a reference is among the ranges of an encoded row, or below its floor, where it may have been. */
export function hasUsed(row: Uint8Array, reference: bigint): boolean {
  if (row.length === 0) return false;
  const { floor, used } = decodeRow(row);
  return reference < floor || used.some(({ first, end }) => first <= reference && reference < end);
}
