import { type shelf, verify } from "#platform";
import { proven } from "../errors.js";
import { concat, decode, empty, equal, hash, hex, tag } from "../format/bytes.js";
import { type Charter, checkUnderstood, decodeCharter, type Genesis, powerOf, type Validator } from "../format/genesis.js";
import { type Claim, decodeOutputs, encodeLapse, hasOutputs, type Marks, marksOf, nodePart, type Outcome, type Output, type Place, resultsRoot } from "../format/results.js";
import { expiryOf } from "../format/transaction.js";
import { type Certificate, validatorsHash, verifyCertificate } from "./certificate.js";

/** How a transaction ended, verified from the genesis. */
export interface Receipt extends Place {
  id: string;
  outcome: Outcome;
  /** One for each leg, or none at all if no leg returned or emitted anything. */
  outputs: Output[];
  marks?: Marks;
  certificate: Certificate;
}

const keptCertificates = 512;

export function verifyReceipt(claim: Claim, outputs: Uint8Array, id: string, certificate: Certificate, window: number): Receipt {
  const { height, part, ordered, index, outcome, path } = claim;
  proven(claim.id === id, "the receipt is of another transaction");
  proven(height === certificate.height, "the receipt is of another height than its certificate");
  // Keys that were retired long ago can still certify the heights of their time.
  proven(expiryOf(id) < height + window, "the receipt is of a height that could not order the transaction yet");
  const roots = part === nodePart ? certificate.node : certificate.applications.at(part);
  proven(roots && equal(resultsRoot(claim), roots.results), "the receipt does not lead to the results root");
  proven(hasOutputs(claim) ? !path[1].left && equal(path[1].hash, hash(tag("O"), outputs)) : outputs.length === 0, "the outputs are not the receipt's");
  const marks = marksOf(claim);
  return { id, outcome, height, part, ordered, index, outputs: outputs.length > 0 ? decodeOutputs(outputs) : [], ...(marks && { marks }), certificate };
}

export const sameValidators = ({ validators: a }: Charter, { validators: b }: Charter) =>
  a.length === b.length && a.every((v, slot) =>
    v.power === b[slot].power && v.api === b[slot].api && equal(v.consensusKey, b[slot].consensusKey) && equal(v.nodeKey, b[slot].nodeKey));

const sameVoters = (a: Charter, b: Charter) => equal(validatorsHash(a), validatorsHash(b));

/** The validators of a charter that have the keys of some signers of an earlier one. */
function signersIn({ validators }: Charter, earlier: Charter, signers: string[]): Validator[] {
  const keys = new Set(earlier.validators.filter((v) => signers.includes(v.name)).map((v) => hex(v.consensusKey)));
  return validators.filter((v) => keys.has(hex(v.consensusKey)));
}

/** The certificate of a link, with its header time and the node's root that it certifies. */
interface Announcement {
  encoded: Uint8Array;
  root: Uint8Array;
  headerTime: number;
}

/** All that has been proven from a genesis: its charters, and recent certificates. It needs no network. */
export class Verifier {
  /** The genesis, and then each charter. */
  readonly charters: Charter[];
  /** The highest height that has been verified. It falls only if a link shows that its signers had no say there. */
  height = 0;
  /** That of the last manifest which has raised the height, in Unix milliseconds. The chain's time never falls. */
  time = 0;
  /** For each charter, the highest height that was verified by it. Its validators may have returned in a later one. */
  readonly #highest = new Map<Charter, number>();
  /** The height up to which it is proven to have every charter. */
  chartersKnown = 0;
  readonly #certificates = new Map<number, { certificate: Certificate; digest: Uint8Array }>();
  /** The links of the last charters, which the shelf lacks. */
  #unsaved: Uint8Array[] = [];
  #saving = true;
  readonly #announced: Announcement[] = [];

  /** With a shelf it starts from the validators that earlier runs have seen take over, and verifies their links again. */
  constructor(readonly genesis: Genesis, private readonly kept?: typeof shelf) {
    this.charters = [genesis];
    try {
      for (let index = 0; kept; index++) this.addLink(index, kept.read(this.#nameOf(index)));
    } catch {
      // The first that is missing or false ends them.
    }
    this.#unsaved = [];
    if (this.newest !== genesis) this.#reach(this.newest.start);
  }

  #reach(height: number): void {
    const charter = this.charterAt(height);
    this.#highest.set(charter, Math.max(height, this.#highest.get(charter) ?? 0));
    this.height = Math.max(this.height, height);
  }

  #nameOf(index: number): string {
    return `${hex(this.genesis.hash)}.links/${String(index).padStart(6, "0")}`;
  }

  /** Saves the links up to the charter in force, if that has other validators than the last one saved. */
  #save(): void {
    const saved = this.charters.length - 1 - this.#unsaved.length;
    const due = this.charters.indexOf(this.charterAt(this.height));
    if (!this.kept || !this.#saving || due <= saved || sameValidators(this.charters[saved], this.charters[due])) return;
    try {
      this.#unsaved.splice(0, due - saved).forEach((link, i) => this.kept?.write(this.#nameOf(saved + i), link));
    } catch {
      // The next run then starts from an earlier charter.
    }
  }

  /** Keeps new links off the shelf, or saves those that are due. */
  setSaving(saving: boolean): void {
    this.#saving = saving;
    this.#save();
  }

  /** A verifier with only so many of the links, and no shelf. */
  first(links: number): Verifier {
    const copy = new Verifier(this.genesis);
    copy.charters.push(...this.charters.slice(1, links + 1));
    copy.#announced.push(...this.#announced.slice(0, links));
    return copy;
  }

  /** Whether a link proves that a recovery has voided another chain, which parts from this one there. */
  voids(other: Verifier, index: number): boolean {
    const { encoded, root } = this.#announced[index];
    return Boolean(other.#laterWord(index, encoded, root));
  }

  get newest(): Charter {
    return this.charters[this.charters.length - 1];
  }

  charterAt(height: number): Charter {
    return this.charters.findLast((charter) => charter.start <= height) ?? this.genesis;
  }

  /** Whether validators of so much power must include an honest one. */
  includesHonest(validators: Iterable<{ power: bigint }>): boolean {
    return 3n * powerOf(validators) > powerOf(this.charterAt(this.height).validators);
  }

  /** The certificate of a height. The bytes are not looked at if it has one already. */
  certificate(height: number, bytes: Uint8Array): Certificate {
    const known = this.#certificates.get(height);
    // One that past validators may have forged must not shut out the true one.
    if (known && (bytes.length === 0 || !this.isDated(known.certificate) || equal(hash(bytes), known.digest))) return known.certificate;
    const certificate = verifyCertificate(bytes, this.genesis.hash, (h) => this.charterAt(h));
    proven(certificate.height === height, "the certificate is of another height");
    checkUnderstood(this.charterAt(height));
    this.#certificates.set(height, { certificate, digest: hash(bytes) });
    if (this.#certificates.size > keptCertificates) this.#certificates.delete(this.#certificates.keys().next().value ?? 0);
    if (height >= this.height) this.time = certificate.time;
    this.#reach(height);
    this.#save();
    return certificate;
  }

  /** Takes the link with an index, which counts from 0. It may have that one already, but must have all before it. */
  addLink(index: number, sent: Uint8Array): void {
    const link = Uint8Array.from(sent); // A view would keep the whole reply in memory.
    const [encoded, head, bytes] = decode(link, (r) => [r.bytes(), r.raw(32), r.raw(r.left)]);
    const rival = index < this.charters.length - 1 && !equal(this.charters[index + 1].hash, hash(bytes));
    if (rival) this.disown(index, encoded, hash(tag("N"), head, hash(bytes)), () => equal(decodeCharter(bytes).previous, this.charters[index].hash));
    const known = this.charters.at(index + 1);
    if (known) return proven(equal(known.hash, hash(bytes)), "the link is of another charter than the one proven before");
    const before = this.newest;
    const { height, node, headerTime } = verifyCertificate(encoded, this.genesis.hash, () => before);
    proven(equal(node.state, hash(tag("N"), head, hash(bytes))), "the link's height did not announce its charter");
    const charter = decodeCharter(bytes); // only now, since a false one could fill the memory
    proven(equal(charter.previous, before.hash), "the link does not follow the charter before");
    proven(before.start <= height && height < charter.start, "the link is of a height at which its signers had no say");
    charter.validators.forEach((v, slot) => (v.api ||= this.genesis.validators[slot]?.api ?? ""));
    this.charters.push(charter);
    this.#unsaved.push(link);
    this.#announced.push({ encoded: encoded.slice(), root: node.state.slice(), headerTime });

    if (!sameVoters(before, charter)) {
      // Whatever the old validators signed from here on has lost its worth.
      for (const h of this.#certificates.keys()) if (h >= charter.start) this.#certificates.delete(h);
      this.height = Math.min(this.height, charter.start - 1);
      for (const [by, h] of this.#highest) if (h > this.height && sameVoters(by, this.charterAt(h))) this.height = h;
    }
    this.#reach(height);
    this.chartersKnown = height;
  }

  /**
   * Keeps only so many links, since a recovery has voided the rest, if a quorum of the newest validators has since certified a node's root that excludes them.
   * So retired keys cannot lead the client back.
   */
  disown(keep: number, encoded: Uint8Array, root: Uint8Array, excludes: () => boolean): void {
    const [before, links, word] = [this.charters[keep], this.#announced.length, this.#laterWord(keep, encoded, root)];
    if (!word || !excludes()) return;
    // What was certified after that word is of the true chain, and no read may fall below it.
    const since = [...this.#certificates].filter(([height, { certificate }]) => certificate.headerTime > word.headerTime && sameVoters(before, this.charterAt(height)));
    this.charters.splice(keep + 1);
    this.#announced.splice(keep);
    this.#unsaved.splice(keep - links);
    this.#certificates.clear();
    this.#highest.clear();
    this.height = this.chartersKnown = 0;
    this.#reach(Math.max(word.height, ...since.map(([height]) => height)));
    try {
      for (let index = keep; index < links; index++) this.kept?.write(this.#nameOf(index), empty);
    } catch {
      // The next run then finds them void again.
    }
  }

  /** A certificate of a node's root by the validators after so many links, if a quorum of the newest ones has signed it since the last link. */
  #laterWord(keep: number, encoded: Uint8Array, root: Uint8Array): Certificate | undefined {
    const [before, last] = [this.charters[keep], this.newest];
    const word = verifyCertificate(encoded, this.genesis.hash, () => before);
    const quorum = 3n * powerOf(signersIn(last, before, word.signers)) > 2n * powerOf(last.validators);
    const later = word.height >= before.start && word.headerTime > (this.#announced.at(-1)?.headerTime ?? Infinity);
    return quorum && later && equal(word.node.state, root) ? word : undefined;
  }

  /** Whether a certificate's signers have so little power today that none of them need be honest. */
  isDated({ height, signers }: Certificate): boolean {
    const [then, now] = [this.charterAt(height), this.charterAt(this.height)];
    return then !== now && !this.includesHonest(signersIn(now, then, signers));
  }

  /** The height from which the node's head has a tree of heights, or Infinity if no charter has format 4. */
  get firstInTree(): number {
    return this.genesis.firstFormat >= 4 ? 1 : (this.charters.find((charter) => charter.format >= 4)?.start ?? Infinity);
  }

  /** Verifies that as of a certificate there were just so many links. */
  checkComplete(links: number, { node, height }: Certificate, nodeHashes: Uint8Array, head: Uint8Array): void {
    const preimage = links === 0 ? head : concat(tag("N"), nodeHashes.subarray(0, 32), this.charters[links].hash);
    proven((links > 0 || head.length > 65) && equal(hash(preimage), node.state), "the node hides a charter");
    this.chartersKnown = Math.max(this.chartersKnown, height);
  }

  /** Whether validators with over a third of the power are among these signatures, each of which follows its node key. */
  isAttested(message: Uint8Array, signatures: Uint8Array): boolean {
    const byKey = new Map<string, Uint8Array>();
    for (let at = 0; at + 96 <= signatures.length; at += 96) byKey.set(hex(signatures.subarray(at, at + 32)), signatures.subarray(at + 32, at + 96));
    return this.includesHonest(this.charterAt(this.height).validators.filter(({ power, nodeKey }) => {
      const signature = byKey.get(hex(nodeKey));
      return power > 0n && signature && verify(signature, message, nodeKey);
    }));
  }

  /** The validator that signed that these transactions lapsed, if any did. Its likely name spares trying every key. */
  lapseSigner(ids: string[], signature: Uint8Array, likely?: string): Validator | undefined {
    const message = encodeLapse(this.genesis.hash, ids);
    return this.charterAt(this.height).validators.find((v) => v.power > 0n && (likely ?? v.name) === v.name && verify(signature, message, v.nodeKey));
  }
}
