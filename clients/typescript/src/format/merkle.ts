import { hash, type Reader, tag, type Writer, zeros } from "./bytes.js";

/** The siblings on the way from a leaf to its root. */
export type Path = { left: boolean; hash: Uint8Array }[];

const inner = tag(1);
const pair = (left: Uint8Array, right: Uint8Array) => hash(inner, left, right);
const above = (level: Uint8Array[]) => level.flatMap((node, i) => (i % 2 ? [] : [i + 1 < level.length ? pair(node, level[i + 1]) : node]));

export const fold = (level: Uint8Array[]): Uint8Array => (level.length > 1 ? fold(above(level)) : (level[0] ?? zeros));

/** The root over the full subtrees of a tree's right edge, largest first. */
export const foldPeaks = (peaks: Uint8Array[]): Uint8Array => (peaks.length > 0 ? peaks.reduceRight((right, left) => pair(left, right)) : zeros);

/** Folds hashes into a root, and gives each one's path there. */
export function tree(leaves: Uint8Array[]): { root: Uint8Array; paths: Path[] } {
  const paths = leaves.map((): Path => []);
  let level = leaves;
  for (let depth = 0; level.length > 1; depth++) {
    paths.forEach((path, leaf) => {
      const sibling = (leaf >> depth) ^ 1;
      if (sibling < level.length) path.push({ left: sibling % 2 === 0, hash: level[sibling] });
    });
    level = above(level);
  }
  return { root: level[0] ?? zeros, paths };
}

export const climb = (leaf: Uint8Array, path: Path): Uint8Array =>
  path.reduce((node, step) => (step.left ? pair(step.hash, node) : pair(node, step.hash)), leaf);

export const readPath = (r: Reader, most: number): Path => r.list(() => ({ left: r.bool(), hash: r.raw(32) }), most);
export const writePath = (w: Writer, path: Path): Writer => w.list(path, (step) => w.bool(step.left).raw(step.hash));
