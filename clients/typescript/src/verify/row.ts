// The proof of an account's row, or of its absence: docs/reference/charter.md.
import { proven } from "../errors.js";
import { decode, equal, hash, tag, zeros } from "../format/bytes.js";
import { provenHeadPart } from "../format/head.js";
import { climb } from "../format/merkle.js";
import { decodeRow } from "../format/row.js";
import type { Address } from "../format/values.js";

const [placeBytes, markBytes, maxDepth] = [8, 40, 64];

/** Returns the encoded row as its last change left it, or undefined if the account has none. */
export function verifyRow(proof: Uint8Array, account: Address, nodeRoot: Uint8Array): Uint8Array | undefined {
  const { head, siblings, marks, rows } = decode(proof, (r) => {
    const parts = { head: r.bytes(), siblings: r.list(() => r.raw(32), maxDepth), marks: r.list(() => r.raw(markBytes)), rows: [] as Uint8Array[] };
    while (r.left > 0) parts.rows.push(r.bytes());
    return parts;
  });
  const place = hash(account.bytes).subarray(0, placeBytes);
  const path = siblings.map((sibling, depth) => ({ left: ((place[depth >> 3] << (depth & 7)) & 0x80) !== 0, hash: sibling })).reverse();
  const root = climb(marks.length > 0 ? hash(tag("Q"), ...marks) : zeros, path);
  const atPlace = marks.filter((mark) => equal(mark.subarray(0, placeBytes), place));
  proven(equal(root, provenHeadPart(head, "rows", nodeRoot).subarray(0, 32)), "the proof of a row does not lead to the node's root");
  proven(atPlace.length === rows.length && atPlace.every((mark, i) => equal(mark.subarray(placeBytes), hash(rows[i]))), "the proof of a row has other rows than its marks");
  return rows.find((row) => decodeRow(row).account.equals(account));
}
