// Whole megablocks, which unlike a history prove that nothing is left out.
import { proven, wellFormed } from "../errors.js";
import { decode, equal, hash, hex, type Reader, tag, zeros } from "../format/bytes.js";
import { fold } from "../format/merkle.js";
import { leafOf, nodePart, type Output, readOutcome, readOutputs } from "../format/results.js";
import { type Body, decodeTransaction } from "../format/transaction.js";
import type { SubBlock } from "../gen/megablock/api/v1/api_pb.js";
import type { Certificate } from "./certificate.js";
import type { Receipt } from "./verifier.js";

export interface Purse {
  coins: { asset: string; amount: bigint }[];
  obligations: { issuer: string; terms: Uint8Array }[];
}

export interface Settled {
  receipt: Receipt;
  /** It is missing if it never ran in an application, as when ordering turned it away or it has node legs. */
  transaction?: Body;
  /** For a bundle, the purse after each leg that was accepted. */
  purses?: Purse[];
}

export interface Megablock {
  certificate: Certificate;
  /** In the order of histories. */
  settled: Settled[];
}

export const readPurse = (r: Reader): Purse =>
  ({ coins: r.list(() => ({ asset: r.name(), amount: r.uint() })), obligations: r.list(() => ({ issuer: r.name(), terms: r.bytes() })) });

/** The purses of each bundle of a transcript. */
export const decodeTranscript = (bytes: Uint8Array): Purse[][] => decodeBundles(bytes).map(({ purses }) => purses);

const decodeBundles = (bytes: Uint8Array) => decode(bytes, (r) => {
  r.expect("S");
  const bundles = r.list(() => ({ ordered: r.number(), index: r.uint(), purses: r.list(() => readPurse(r), 16), outcome: readOutcome(r) }));
  if (r.left > 0) r.list(() => [r.uint(), readOutputs(r)]);
  return bundles;
});

export function decodeResults(bytes: Uint8Array) {
  const segments = decode(bytes, (r) => {
    const segments = r.list(() => {
      const [ordered, results] = [r.number(), r.list(() => {
        const start = r.offset;
        return { id: hex(r.raw(32)), outcome: readOutcome(r), result: r.since(start), outputs: [] as Output[], outputsHash: zeros as Uint8Array };
      })];
      return results.map((result, index) => ({ ...result, ordered, index }));
    });
    if (r.left === 0) return segments;
    r.list(() => {
      const [result, start] = [segments.at(r.number())?.at(r.number()), r.offset];
      wellFormed(result, "outputs are of no result");
      result.outputs = readOutputs(r);
      result.outputsHash = hash(tag("O"), r.since(start));
    });
    return segments;
  });
  const leaves = segments.map((results) => results.map((result) =>
    (result.outputsHash === zeros ? leafOf(result) : fold([leafOf(result), zeros, result.outputsHash]))));
  return { segments, root: fold(leaves.map(fold)) };
}

function verifyTranscript(certificate: Certificate, transcript: Uint8Array) {
  proven(equal(transcript.length > 0 ? hash(transcript) : zeros, certificate.transcript), "the transcript is not the manifest's");
  return transcript.length > 0 ? decodeBundles(transcript) : [];
}

/** The height that ordered the bundle of a receipt, if it ran. The results are those of the node's part. */
export function verifyOrdered({ certificate, index }: Receipt, transcript: Uint8Array, results: Uint8Array): number | undefined {
  const [bundles, { segments, root }] = [verifyTranscript(certificate, transcript), decodeResults(results)];
  proven(equal(root, certificate.node.results), "the node's results are not the manifest's");
  return bundles.at(index - segments[0].length)?.ordered; // The bundles that ran come last.
}

export function verifyMegablock(certificate: Certificate, transcript: Uint8Array, parts: SubBlock[]): Megablock {
  const roots = [...certificate.applications, certificate.node];
  proven(parts.length === roots.length, "the megablock has too few parts, or too many");
  const bundles = verifyTranscript(certificate, transcript).map(({ purses }) => purses);
  const settled = parts.flatMap((sent, i) => {
    const part = i === certificate.applications.length ? nodePart : i;
    const { segments, root } = decodeResults(sent.results);
    proven(equal(root, roots[i].results), "a part's results are not the manifest's");
    return segments.flatMap((results, segment) => results.map(({ id, outcome, outputs, ordered, index }): Settled => {
      const purses = part === nodePart ? bundles[index - (results.length - bundles.length)] : undefined;
      const ran = (part !== nodePart || purses) && (outcome.status === "applied" || (outcome.status === "rejected" && outcome.code !== "suspended"));
      const bytes = sent.segments.at(segment)?.transactions.at(index);
      const transaction = bytes?.length ? decodeTransaction(bytes) : undefined;
      proven(transaction ? transaction.id === id : !ran, "a transaction is missing, or is not its result's");
      return { receipt: { id, outcome, outputs, height: certificate.height, part, ordered, index, certificate }, transaction: transaction?.body, purses };
    }));
  });
  return { certificate, settled };
}
