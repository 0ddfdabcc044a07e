// A part's results. They take a hundred times their size once decoded, so they are held to their root first.
import { proven, wellFormed } from "../errors.js";
import { decode, equal, hash, hex, type Reader, tag, zeros } from "../format/bytes.js";
import { fold } from "../format/merkle.js";
import { leafOf, type Output, readOutcome, readOutputs, type Roots } from "../format/results.js";

/** More than a part can have, as in the Go client. */
const mostResults = 1 << 20;
/** The leaves that are hashed before the rest of the program has a turn. It is a power of two, so they make a subtree. */
const leavesPerTurn = 1 << 12;

function skipOutputs(r: Reader): void {
  for (let lists = 2 * r.number(); lists > 0; lists--) for (let items = r.number(); items > 0; items--) r.skip();
}

/** Finds where each result and its outputs lie. Result i of a segment is between its edges i and i + 1. */
const survey = (bytes: Uint8Array, mostSegments: number) => decode(bytes, (r) => {
  let room = mostResults;
  const segments = r.list(() => {
    const [ordered, count] = [r.number(), r.number()];
    wellFormed(count > 0 && (room -= count) >= 0, "a segment is empty, or there are too many results");
    const edges = [r.offset];
    while (edges.length <= count) {
      if (r.raw(33)[32] !== 0) { // It did not apply, and so has a leg, a code and a reason.
        r.u8();
        r.skip();
        r.skip();
      }
      edges.push(r.offset);
    }
    return { ordered, edges, outputs: new Map<number, [number, number]>() };
  }, mostSegments);
  for (let count = r.left > 0 ? r.number() : 0, last = -1; count > 0; count--) {
    const [segment, index, start] = [r.number(), r.number(), r.offset];
    wellFormed(segments.at(segment)?.edges.at(index + 1) && segment * mostResults + index > last, "outputs are of no result, or out of order");
    last = segment * mostResults + index;
    skipOutputs(r);
    segments[segment].outputs.set(index, [start, r.offset]);
  }
  return segments;
});

export async function rootOfResults(bytes: Uint8Array, mostSegments: number, signal?: AbortSignal): Promise<Uint8Array> {
  const roots = [];
  for (const { ordered, edges, outputs } of survey(bytes, mostSegments)) {
    const subtrees = [];
    for (let first = 0; first < edges.length - 1; first += leavesPerTurn) {
      if (first > 0) await new Promise((resume) => setTimeout(resume));
      signal?.throwIfAborted();
      subtrees.push(fold(edges.slice(first + 1, first + 1 + leavesPerTurn).map((end, i) => {
        const [leaf, span] = [leafOf({ ordered, index: first + i, result: bytes.subarray(edges[first + i], end) }), outputs.get(first + i)];
        return span ? fold([leaf, zeros, hash(tag("O"), bytes.subarray(...span))]) : leaf;
      })));
    }
    roots.push(fold(subtrees));
  }
  return fold(roots);
}

export const decodeResults = (bytes: Uint8Array) => decode(bytes, (r) => {
  const segments = r.list(() => {
    const [ordered, results] = [r.number(), r.list(() => ({ id: hex(r.raw(32)), outcome: readOutcome(r), outputs: [] as Output[] }))];
    return results.map((result, index) => ({ ...result, ordered, index }));
  });
  if (r.left > 0) wellFormed(r.list(() => (segments[r.number()][r.number()].outputs = readOutputs(r))).length > 0, "an empty list of outputs is not left out");
  return segments;
});

/** The results of each segment of a part. */
export async function verifyResults(bytes: Uint8Array, { results, segments = 0 }: Roots, signal?: AbortSignal) {
  proven(equal(await rootOfResults(bytes, Math.max(segments, 1), signal), results), "a part's results are not the manifest's");
  return decodeResults(bytes);
}
