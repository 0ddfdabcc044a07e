// Whole megablocks, which unlike a history prove that nothing is left out.
import { proven } from "../errors.js";
import { decode, equal, hash, type Reader, zeros } from "../format/bytes.js";
import { nodePart, readOutcome, readOutputs } from "../format/results.js";
import { type Body, decodeTransaction } from "../format/transaction.js";
import type { Megablock as Sent, SubBlock } from "../gen/megablock/api/v1/api_pb.js";
import type { Certificate } from "./certificate.js";
import { verifyResults } from "./results.js";
import type { Receipt } from "./verifier.js";

/** Every page of a megablock but the last has this much, or a liar could drip it a part at a time. */
const leastPageBytes = 64 << 20;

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

function verifyTranscript(certificate: Certificate, transcript: Uint8Array) {
  proven(equal(transcript.length > 0 ? hash(transcript) : zeros, certificate.transcript), "the transcript is not the manifest's");
  return transcript.length > 0 ? decodeBundles(transcript) : [];
}

/** The height that ordered the bundle of a receipt, if it ran. The results are those of the node's part. */
export async function verifyOrdered({ certificate, index }: Receipt, transcript: Uint8Array, results: Uint8Array, signal?: AbortSignal): Promise<number | undefined> {
  const [bundles, segments] = [verifyTranscript(certificate, transcript), await verifyResults(results, certificate.node, signal)];
  return bundles.at(index - segments[0].length)?.ordered; // The bundles that ran come last.
}

/** The verified first parts of a megablock. */
export class Pages {
  private constructor(private readonly certificate: Certificate, private readonly bundles: Purse[][], private readonly parts: Settled[][]) {}

  static begin(certificate: Certificate, transcript: Uint8Array): Pages {
    return new Pages(certificate, verifyTranscript(certificate, transcript).map(({ purses }) => purses), []);
  }

  get height(): number {
    return this.certificate.height;
  }

  get nextPart(): number {
    return this.parts.length;
  }

  get whole(): boolean {
    return this.nextPart > this.certificate.applications.length;
  }

  get megablock(): Megablock {
    return { certificate: this.certificate, settled: this.parts.flat() };
  }

  /** Returns these parts and those of the next page. */
  async with(page: Pick<Sent, "parts" | "nextPart"> | undefined, signal?: AbortSignal): Promise<Pages> {
    const [all, next] = [this.certificate.applications.length + 1, this.nextPart + (page?.parts.length ?? 0)];
    proven(page?.parts.length && next <= all, "a page has no parts, or too many");
    proven(page.nextPart === next % all, "the next page does not follow");
    const sent = page.parts.flatMap((part) => [part.results, ...part.segments.flatMap((segment) => segment.transactions)]);
    proven(next === all || sent.reduce((size, { length }) => size + length, 0) >= leastPageBytes, "parts are left out without need");
    const parts = [...this.parts];
    for (const part of page.parts) parts.push(await verifyPart(this.certificate, this.bundles, parts.length, part, signal));
    return new Pages(this.certificate, this.bundles, parts);
  }
}

async function verifyPart(certificate: Certificate, bundles: Purse[][], place: number, sent: SubBlock, signal?: AbortSignal): Promise<Settled[]> {
  const part = place === certificate.applications.length ? nodePart : place;
  const segments = await verifyResults(sent.results, certificate.applications.at(place) ?? certificate.node, signal);
  proven(sent.segments.length === segments.length && segments.every(({ length }, i) => length === sent.segments[i].transactions.length),
    "there are more or fewer transactions than results");
  return segments.flatMap((results, segment) => results.map(({ id, outcome, outputs, marks, ordered, index }): Settled => {
    const purses = part === nodePart ? bundles[index - (results.length - bundles.length)] : undefined;
    const transaction = part !== nodePart || purses ? decodeTransaction(sent.segments[segment].transactions[index]) : undefined;
    proven(!transaction || transaction.id === id, "a transaction is not its result's");
    return { receipt: { id, outcome, outputs, ...(marks && { marks }), height: certificate.height, part, ordered, index, certificate }, transaction: transaction?.body, purses };
  }));
}
