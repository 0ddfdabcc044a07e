import { type shelf, verify } from "#platform";
import { proven } from "../errors.js";
import { concat, decode, equal, hash, hex, tag } from "../format/bytes.js";
import { type Charter, decodeCharter, type Genesis, powerOf, type Validator } from "../format/genesis.js";
import { type Claim, decodeOutputs, encodeLapse, hasOutputs, nodePart, type Outcome, type Output, type Place, resultsRoot } from "../format/results.js";
import { expiryOf } from "../format/transaction.js";
import { type Certificate, verifyCertificate } from "./certificate.js";

/** How a transaction ended, verified from the genesis. */
export interface Receipt extends Place {
  id: string;
  outcome: Outcome;
  /** One for each leg, or none at all if no leg returned or emitted anything. */
  outputs: Output[];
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
  return { id, outcome, height, part, ordered, index, outputs: outputs.length > 0 ? decodeOutputs(outputs) : [], certificate };
}

const sameValidators = ({ validators: a }: Charter, { validators: b }: Charter) =>
  a.length === b.length && a.every((v, slot) => v.power === b[slot].power && equal(v.consensusKey, b[slot].consensusKey));

/** All that has been proven from a genesis: its charters, and recent certificates. It needs no network. */
export class Verifier {
  /** The genesis, and then each charter. */
  readonly charters: Charter[];
  /** The highest height that has been verified. No lie can raise it. */
  height = 0;
  /** The height up to which it is proven to have every charter. */
  chartersKnown = 0;
  readonly #certificates = new Map<number, Certificate>();
  /** The links of the last charters, which the shelf lacks. */
  #unsaved: Uint8Array[] = [];

  /** With a shelf it starts from the validators that earlier runs have seen take over, and verifies their links again. */
  constructor(readonly genesis: Genesis, private readonly kept?: typeof shelf) {
    this.charters = [genesis];
    try {
      for (let index = 0; kept; index++) this.addLink(index, kept.read(this.#nameOf(index)));
    } catch {
      // The first that is missing or false ends them.
    }
    this.#unsaved = [];
    if (this.newest !== genesis) this.height = this.newest.start;
  }

  #nameOf(index: number): string {
    return `${hex(this.genesis.hash)}.links/${String(index).padStart(6, "0")}`;
  }

  /** Saves the links up to the charter in force, if that has other validators than the last one saved. */
  #save(): void {
    const saved = this.charters.length - 1 - this.#unsaved.length;
    const due = this.charters.indexOf(this.charterAt(this.height));
    if (!this.kept || due <= saved || sameValidators(this.charters[saved], this.charters[due])) return;
    try {
      this.#unsaved.splice(0, due - saved).forEach((link, i) => this.kept?.write(this.#nameOf(saved + i), link));
    } catch {
      // The next run then starts from an earlier charter.
    }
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
    if (known) return known;
    const certificate = verifyCertificate(bytes, this.genesis.hash, (h) => this.charterAt(h));
    proven(certificate.height === height, "the certificate is of another height");
    this.#certificates.set(height, certificate);
    if (this.#certificates.size > keptCertificates) this.#certificates.delete(this.#certificates.keys().next().value ?? 0);
    this.height = Math.max(this.height, height);
    this.#save();
    return certificate;
  }

  /** Takes the link with an index, which counts from 0. It may have that one already, but must have all before it. */
  addLink(index: number, link: Uint8Array): void {
    const [encoded, head, bytes] = decode(link, (r) => [r.bytes(), r.raw(32), r.raw(r.left)]);
    const known = this.charters.at(index + 1);
    if (known) return proven(equal(known.hash, hash(bytes)), "the link is of another charter than the one proven before");
    const [charter, before] = [decodeCharter(bytes), this.newest];
    proven(equal(charter.previous, before.hash), "the link does not follow the charter before");
    const { height, node } = verifyCertificate(encoded, this.genesis.hash, () => before);
    proven(before.start <= height && height < charter.start, "the link is of a height at which its signers had no say");
    proven(equal(node.state, hash(tag("N"), head, charter.hash)), "the link's height did not announce its charter");
    charter.validators.forEach((v, slot) => (v.api ||= this.genesis.validators[slot]?.api ?? ""));
    this.charters.push(charter);
    this.#unsaved.push(link);

    // Whatever the old validators signed from here on has lost its worth.
    for (const h of this.#certificates.keys()) if (h >= charter.start) this.#certificates.delete(h);
    this.height = Math.max(height, Math.min(this.height, charter.start - 1));
    this.chartersKnown = height;
  }

  /** Verifies that as of a certificate there were just so many links. */
  checkComplete(links: number, { node, height }: Certificate, nodeHashes: Uint8Array, head: Uint8Array): void {
    const preimage = links === 0 ? head : concat(tag("N"), nodeHashes.subarray(0, 32), this.charters[links].hash);
    proven((links > 0 || head.length > 65) && equal(hash(preimage), node.state), "the node hides a charter");
    this.chartersKnown = Math.max(this.chartersKnown, height);
  }

  /** The validator that signed that these transactions lapsed, if any did. Its likely name spares trying every key. */
  lapseSigner(ids: string[], signature: Uint8Array, likely?: string): Validator | undefined {
    const message = encodeLapse(this.genesis.hash, ids);
    return this.charterAt(this.height).validators.find((v) => v.power > 0n && (likely ?? v.name) === v.name && verify(signature, message, v.nodeKey));
  }
}
