// An account's row: see docs/reference/encoding.md.
import { decode } from "./bytes.js";

/** Whether a reference is among the ranges of an encoded row, or below its floor, where it may have been. */
export const hasUsed = (row: Uint8Array, reference: bigint): boolean => row.length > 0 && decode(row, (r) => {
  r.uint(); // the slot
  r.raw(64); // the account and its lock
  let end = Array.from({ length: 6 }, () => r.uint())[5];
  const forgotten = reference < end;
  return r.list(() => {
    const start = end + r.uint();
    end = start + r.uint();
    return start <= reference && reference < end;
  }).includes(true) || forgotten;
});
