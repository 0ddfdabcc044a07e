// ICS-23 proofs, as docs/reference/encoding.md defines them.
import { proven } from "../errors.js";
import { compare, equal, hash, tag } from "../format/bytes.js";
import { Fields } from "./wire.js";

const sha256 = 1n;
const innerPrefix = 10;
const maxDepth = 256;
const maxBytes = 1 << 20;

interface Existence {
  /** The hashes of the key and of the value. */
  key: Uint8Array;
  value: Uint8Array;
  /** From the root down, whether the path goes left. */
  turns: boolean[];
}

function existence(message: Uint8Array, root: Uint8Array): Existence {
  const proof = new Fields(message);
  const [key, value, leaf, steps] = [proof.bytes(1), proof.bytes(2), new Fields(proof.bytes(3)), proof.repeated(4)];
  proven([1, 2, 3].every((op) => leaf.uint(op) === sha256) && leaf.uint(4) === 0n && equal(leaf.bytes(5), tag(0)),
    "a proof has another kind of leaf");
  proven(key.length > 0 && value.length > 0 && steps.length <= maxDepth, "a proof is empty or too deep");
  const hashes = { key: hash(key), value: hash(value) };
  let node = hash(tag(0), hashes.key, hashes.value);
  const turns = steps.map((encoded) => {
    const step = new Fields(encoded);
    const [prefix, suffix] = [step.bytes(2), step.bytes(3)];
    const left = suffix.length === 32;
    proven(step.uint(1) === sha256 && prefix[0] === 1 && (left || suffix.length === 0) && prefix.length + suffix.length === innerPrefix + 32,
      "a proof has another kind of inner node");
    node = hash(prefix, node, suffix);
    return left;
  });
  proven(equal(node, root), "a proof does not lead to the state root");
  return { ...hashes, turns: turns.reverse() };
}

/** Verifies that a state holds a value under a key, or nothing if the value is empty. */
export function verifyRead(root: Uint8Array, key: Uint8Array, value: Uint8Array, proof: Uint8Array): void {
  proven(proof.length <= maxBytes, "a proof is too large");
  const commitment = new Fields(proof);
  if (value.length > 0) {
    const found = existence(commitment.bytes(1), root);
    return proven(equal(found.key, hash(key)) && equal(found.value, hash(value)), "the proof is of another key or value");
  }
  const absence = new Fields(commitment.bytes(2));
  const [below, above] = [absence.bytes(2), absence.bytes(3)].map((side) => (side.length > 0 ? existence(side, root) : undefined));
  proven(below ?? above, "a proof of absence has no neighbour");
  proven((!below || compare(below.key, hash(key)) < 0) && (!above || compare(hash(key), above.key) < 0), "the key is not between the proof's neighbours");

  // Below their fork, or the root if there is only one, each path must keep to the side that faces the key.
  let fork = -1;
  if (below && above) {
    fork = below.turns.findIndex((turn, depth) => turn !== above.turns[depth]);
    proven(below.turns[fork] && above.turns[fork] === false, "the proof's neighbours are out of order");
  }
  const keeps = (side: Existence | undefined, left: boolean) => !side || side.turns.slice(fork + 1).every((turn) => turn === left);
  proven(keeps(below, false) && keeps(above, true), "the proof's neighbours have keys between them");
}
