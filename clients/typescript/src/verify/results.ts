// A part's results. They take a hundred times their size once decoded, so they are held to their root first.
import { proven, wellFormed } from "../errors.js";
import { concat, decode, equal, hash, hex, type Reader, tag, zeros } from "../format/bytes.js";
import { fold } from "../format/merkle.js";
import { leafOf, type Marks, marksBytes, marksPrefix, type Output, readMarks, readOutcome, readOutputs, type Roots } from "../format/results.js";

/** More than a part can have, as in the Go client. */
const mostResults = 1 << 20;
/** The leaves that are hashed before the rest of the program has a turn. It is a power of two, so they make a subtree. */
const leavesPerTurn = 1 << 12;

function skipOutputs(r: Reader): void {
  for (let lists = 2 * r.number(); lists > 0; lists--) for (let items = r.number(); items > 0; items--) r.skip();
}

type Span = [start: number, end: number];

/** Finds where each result, its outputs and its marks lie. Result i of a segment is between its edges i and i + 1. */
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
    return { ordered, edges, outputs: new Map<number, Span>(), marks: new Map<number, Span>() };
  }, mostSegments);
  for (const tail of ["outputs", "marks"] as const) {
    if (r.left === 0) break;
    let count = r.number();
    wellFormed(count > 0 || (tail === "outputs" && r.left > 0), `an empty list of ${tail} is not left out`);
    for (let last = -1; count > 0; count--) {
      const [segment, index, start] = [r.number(), r.number(), r.offset];
      wellFormed(segments.at(segment)?.edges.at(index + 1) && segment * mostResults + index > last, `${tail} are of no result, or out of order`);
      last = segment * mostResults + index;
      if (tail === "outputs") skipOutputs(r);
      else wellFormed(r.raw(marksBytes).some(Boolean), "marks say nothing");
      segments[segment][tail].set(index, [start, r.offset]);
    }
  }
  return segments;
});

export async function rootOfResults(bytes: Uint8Array, mostSegments: number, signal?: AbortSignal): Promise<Uint8Array> {
  const roots = [];
  for (const { ordered, edges, outputs, marks } of survey(bytes, mostSegments)) {
    const subtrees = [];
    for (let first = 0; first < edges.length - 1; first += leavesPerTurn) {
      if (first > 0) await new Promise((resume) => setTimeout(resume));
      signal?.throwIfAborted();
      subtrees.push(fold(edges.slice(first + 1, first + 1 + leavesPerTurn).map((end, i) => {
        const [leaf, span] = [leafOf({ ordered, index: first + i, result: bytes.subarray(edges[first + i], end) }), outputs.get(first + i)];
        const [whole, marked] = [span ? fold([leaf, zeros, hash(tag("O"), bytes.subarray(...span))]) : leaf, marks.get(first + i)];
        return marked ? fold([whole, concat(marksPrefix, bytes.subarray(...marked))]) : whole;
      })));
    }
    roots.push(fold(subtrees));
  }
  return fold(roots);
}

export const decodeResults = (bytes: Uint8Array) => decode(bytes, (r) => {
  const segments = r.list(() => {
    const [ordered, results] = [r.number(), r.list(() => ({ id: hex(r.raw(32)), outcome: readOutcome(r), outputs: [] as Output[] }))];
    return results.map((result, index): typeof result & { ordered: number; index: number; marks?: Marks } => ({ ...result, ordered, index }));
  });
  if (r.left > 0) r.list(() => (segments[r.number()][r.number()].outputs = readOutputs(r)));
  if (r.left > 0) r.list(() => (segments[r.number()][r.number()].marks = readMarks(r)));
  return segments;
});

/** The results of each segment of a part. */
export async function verifyResults(bytes: Uint8Array, { results, segments = 0 }: Roots, signal?: AbortSignal) {
  proven(equal(await rootOfResults(bytes, Math.max(segments, 1), signal), results), "a part's results are not the manifest's");
  return decodeResults(bytes);
}
