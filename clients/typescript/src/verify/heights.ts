// Proofs that a past height is part of the chain that today's validators sign.
import { proven } from "../errors.js";
import { decode, equal, hash, tag, Writer } from "../format/bytes.js";
import type { Charter } from "../format/genesis.js";
import { provenHeadPart } from "../format/head.js";
import { climb, foldPeaks, type Path, readPath } from "../format/merkle.js";
import type { Certificate } from "./certificate.js";

/** All that a certificate says of its height. */
export type Leaf = Pick<Certificate, "height" | "headerTime" | "digest">;

export interface HeightProof {
  leaf: Leaf;
  path: Path;
  /** The proof of the tree in the anchor's head, which ends in the hash of the newest charter. */
  tree: Uint8Array;
  /** The certificate of a later height. */
  anchor: Uint8Array;
}

const [tagHeights, tagEarlierHeights] = [10n, 12n];

export const decodeHeightProof = (bytes: Uint8Array): HeightProof => decode(bytes, (r) => ({
  leaf: { height: r.number(), headerTime: r.number(), digest: r.raw(32) }, path: readPath(r, 64), tree: r.bytes(), anchor: r.raw(r.left),
}));

export const leafHash = ({ height, headerTime, digest }: Leaf): Uint8Array => hash(new Writer().raw(tag("Y")).uint(height).uint(headerTime).raw(digest).done());

/** Whether the charter's addition names that root over the height. */
function namesRoot({ additions }: Charter, addition: bigint, height: number, root?: Uint8Array): boolean {
  const encoded = additions.get(addition);
  if (!encoded) return false;
  const [first, last, named] = decode(encoded, (r) => [r.number(), r.number(), r.raw(32)] as const);
  return first <= height && height <= last && equal(named, root ?? named);
}

/** Whether the council has named a root over a height from before format 4. */
export const coversEarlier = (charter: Charter, height: number): boolean => namesRoot(charter, tagEarlierHeights, height);

/** The index of the charter that was the newest at a proof's anchor, or -1 if that is not among them. */
export const anchorCharter = ({ tree }: HeightProof, charters: Charter[]): number => charters.findLastIndex((charter) => equal(charter.hash, tree.subarray(-32)));

/**
 * Verifies that a proof's leaf leads to the tree of its anchor, which today's validators must have signed, or to a root that
 * the anchor's charter or an earlier one names. Retired keys can sign a link too, so no other charter counts.
 */
export function verifyHeightProof(proof: HeightProof, anchor: Certificate, charters: Charter[]): void {
  const { leaf: { height } } = proof;
  const root = climb(leafHash(proof.leaf), proof.path);
  const own = decode(provenHeadPart(proof.tree, "heights", anchor.node.state), (r) => {
    r.uint(); // the first height
    r.uint(); // their number
    return foldPeaks(Array.from({ length: r.left / 32 }, () => r.raw(32)));
  });
  const vouched = charters.slice(0, anchorCharter(proof, charters) + 1);
  const named = vouched.some((charter, i) => namesRoot(charter, tagHeights, height, root) || (i === vouched.length - 1 && namesRoot(charter, tagEarlierHeights, height, root)));
  proven(equal(root, own) || named, `the proof of height ${height} leads to no certified root`);
}
