// The named parts of the node's head.
import { proven } from "../errors.js";
import { decode, equal, hash, tag, Writer } from "./bytes.js";
import { climb, readPath } from "./merkle.js";

/** Returns the value of a part of the node's head, if the proof shows it under a manifest's node root. */
export function provenHeadPart(proof: Uint8Array, name: string, nodeRoot: Uint8Array): Uint8Array {
  const [named, value, path, charter] = decode(proof, (r) => [r.name(), r.bytes(), readPath(r, 7), r.raw(32)] as const);
  const leaf = hash(new Writer().raw(tag(0)).name(named).bytes(value).done());
  proven(named === name && equal(hash(tag("N"), climb(leaf, path), charter), nodeRoot), `the node's root does not have that part "${name}"`);
  return value;
}
