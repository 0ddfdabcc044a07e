// Manifests, receipts and outputs.
import { wellFormed } from "../errors.js";
import { decode, equal, hash, hex, type Reader, tag, unhex, Writer, zeros } from "./bytes.js";
import { climb, fold, type Path, readPath } from "./merkle.js";

export const nodePart = 255;
const mostApplications = 64;

export interface Roots {
  state: Uint8Array;
  results: Uint8Array;
  /** How many segments the results have. The node's own part counts none, and may have one. */
  segments?: number;
}

export interface Manifest {
  height: number;
  /** In Unix milliseconds. */
  time: number;
  transcript: Uint8Array;
  applications: Roots[];
  node: Roots;
  combined: Uint8Array;
}

export function decodeManifest(bytes: Uint8Array): Manifest {
  return decode(bytes, (r) => {
    const roots = () => ({ state: r.raw(32), results: r.raw(32) });
    r.expect("M");
    const [height, time] = [r.number(), r.number()];
    r.list(() => [r.uint(), r.raw(32), r.uint()]); // the cut
    const transcript = r.raw(32);
    r.list(() => [r.uint(), r.uint()]); // overruns
    r.uint(); // full
    r.raw(80 + 7 * 32); // the draw
    const applications = r.list(() => ({ segments: r.number(), ...(r.uint(), roots()) }), mostApplications);
    const [node, combined] = [roots(), r.raw(32)];
    const leaves = [...applications, node].map((part) => hash(tag(0), part.state, part.results));
    wellFormed(equal(combined, fold(leaves)), "a manifest's roots do not make its combined root");
    return { height, time, transcript, applications, node, combined };
  });
}

/** A rejected transaction had its turn. A refused or expired one never ran, and may be signed anew. */
export type Outcome =
  | { status: "applied" }
  | { status: "rejected" | "refused" | "expired"; leg: number; code: string; reason: string };

export function readOutcome(r: Reader): Outcome {
  const status = (["applied", "rejected", "refused", "expired"] as const).at(r.u8());
  wellFormed(status, "an outcome has no known status");
  return status === "applied" ? { status } : { status, leg: r.u8(), code: r.name(), reason: r.text() };
}

/** Where a result lies. Histories come in the order of these four numbers. */
export interface Place {
  height: number;
  /** An application's index, or 255 for the node's own part, which settles bundles. */
  part: number;
  ordered: number;
  index: number;
}

/** A receipt that nobody has verified yet. */
export interface Claim extends Place {
  id: string;
  outcome: Outcome;
  result: Uint8Array;
  path: Path;
}

export const decodeReceipt = (bytes: Uint8Array): Claim => decode(bytes, (r) => ({
  id: hex(r.raw(32)), outcome: readOutcome(r), result: r.since(0),
  height: r.number(), part: r.u8(), ordered: r.number(), index: r.number(), path: readPath(r, 64),
}));

export const hasOutputs = ({ path }: Claim): boolean => path.length > 1 && !path[0].left && equal(path[0].hash, zeros);

/** What a result says beyond its outcome, from charter format 3 on. */
export interface Marks {
  /** The credit that was taken for rows which its reference or its lock legs opened. */
  rowCharge: bigint;
  /** It used its reference, although ordering also gives its code before that. */
  usedReference: boolean;
}

export const marksBytes = 9;
/** A sibling that begins so is no hash, and ends in marks. */
export const marksPrefix = zeros.subarray(marksBytes);

export function marksOf(claim: Claim): Marks | undefined {
  const sibling = claim.path.at(hasOutputs(claim) ? 2 : 0)?.hash;
  return sibling && equal(sibling.subarray(0, marksPrefix.length), marksPrefix) ? decode(sibling.subarray(marksPrefix.length), readMarks) : undefined;
}

export const readMarks = (r: Reader): Marks => ({ rowCharge: BigInt(`0x${hex(r.raw(8))}`), usedReference: r.bool() });

export const leafOf = ({ ordered, index, result }: Pick<Claim, "ordered" | "index" | "result">): Uint8Array =>
  hash(new Writer().u8(0).uint(ordered).uint(index).raw(result).done());

export const resultsRoot = (claim: Claim): Uint8Array => climb(leafOf(claim), claim.path);

/** What one leg returned and emitted. */
export interface Output {
  values: Uint8Array[];
  events: Uint8Array[];
}

export const readOutputs = (r: Reader): Output[] => r.list(() => ({ values: r.list(() => r.bytes(), 16), events: r.list(() => r.bytes()) }), 16);
export const decodeOutputs = (bytes: Uint8Array): Output[] => decode(bytes, readOutputs);

/** What a node signs to say that transactions expired unordered. */
export function encodeLapse(genesis: Uint8Array, ids: string[]): Uint8Array {
  const w = new Writer().raw(tag("L")).raw(genesis);
  return w.list(ids, (id) => w.bytes(unhex(id, 32))).done();
}

/** What validators sign to say that keys have values under a root. An empty value is an absent key. */
export function encodeAttestation(genesis: Uint8Array, ofRow: boolean, root: Uint8Array, facts: [key: Uint8Array, value: Uint8Array][]): Uint8Array {
  const w = new Writer().raw(tag("W")).raw(genesis).raw(Uint8Array.of(Number(ofRow))).raw(root);
  return w.list(facts, ([key, value]) => w.raw(hash(key)).raw(value.length > 0 ? hash(value) : zeros)).done();
}
