// The rules of CometBFT that a certificate rests on.
import { verify } from "#platform";
import { proven, wellFormed } from "../errors.js";
import { compare, decode, equal, hash, hex, utf8, Writer } from "../format/bytes.js";
import { type Charter, powerOf, type Validator } from "../format/genesis.js";
import { decodeManifest, type Manifest } from "../format/results.js";
import { canonicalVote, decodeDecision, flagAbsent, flagCommit, rootOf, wrapped } from "./decision.js";

/** A manifest that over two thirds of the power have signed. */
export interface Certificate extends Manifest {
  /** When the height was proposed, in Unix milliseconds. `time`, which its transactions saw, is that of the height before. */
  headerTime: number;
  /** The hash of the whole manifest. */
  digest: Uint8Array;
  signers: string[];
  power: bigint;
  totalPower: bigint;
}

/** Room for a header, for each precommit, and for a manifest. */
const [headerBytes, precommitBytes, manifestBytes] = [1 << 10, 128, 384 << 10];

const addressOf = (v: Validator) => hash(v.consensusKey).subarray(0, 20);

function inCommitOrder(charter: Charter): (Validator & { address: Uint8Array })[] {
  const voters = charter.validators.filter((v) => v.power > 0n).map((v) => ({ ...v, address: addressOf(v) }));
  return voters.sort((a, b) => Number(b.power - a.power) || compare(a.address, b.address));
}

/** A charter's validators, as a header names them. */
export const validatorsHash = (charter: Charter): Uint8Array =>
  rootOf(inCommitOrder(charter).map((v) => new Writer().raw(wrapped(wrapped(v.consensusKey))).u8(0x10).uint(v.power).done()));

const split = (bytes: Uint8Array) => decode(bytes, (r) => (r.expect("C"), [r.bytes(), r.bytes()]));

/** The `digest` that a certificate claims. */
export const digestOf = (bytes: Uint8Array): Uint8Array => hash(split(bytes)[1]);

/** The height that a certificate claims. */
export const heightOf = (bytes: Uint8Array): number => decodeManifest(split(bytes)[1]).height;

/** Verifies a certificate by the validators that `charterAt` gives for its height. */
export function verifyCertificate(bytes: Uint8Array, genesis: Uint8Array, charterAt: (height: number) => Charter): Certificate {
  const [signedHeader, encoded] = split(bytes);
  wellFormed(encoded.length <= manifestBytes, "the manifest is too large");
  const manifest = decodeManifest(Uint8Array.from(encoded)); // a copy, since a view would keep the whole reply in memory
  const charter = charterAt(manifest.height);
  proven(signedHeader.length <= headerBytes + precommitBytes * charter.validators.length, "the certificate is too large for the validators of its height");
  const decision = decodeDecision(signedHeader);
  const { header, commit: { precommits } } = decision;
  proven(equal(header.chain, utf8(hex(genesis).slice(0, 50))), "the certificate is of another network");
  proven(manifest.height > 0 && header.height === BigInt(manifest.height), "the certificate's heights differ");
  proven(equal(header.data, rootOf([hash(encoded)])), "the header names another manifest");
  // Honest validators also precommit in rounds that fail. Under outdated powers, that could pass for a quorum.
  proven(equal(header.validators, validatorsHash(charter)), "the header names validators that no known charter gives its height");

  const voters = inCommitOrder(charter);
  proven(precommits.length === voters.length, "the commit is of other validators");
  const signers = voters.filter((voter, i) => {
    const { flag, address, signature } = precommits[i];
    if (flag === flagAbsent) return false;
    proven(equal(address, voter.address) && verify(signature, canonicalVote(decision, precommits[i]), voter.consensusKey), `the precommit of ${voter.name} is not its own`);
    return flag === flagCommit;
  });
  const [power, totalPower] = [powerOf(signers), powerOf(voters)];
  proven(3n * power > 2n * totalPower, `the certificate has only ${power} of ${totalPower} voting power`);
  return { ...manifest, headerTime: header.time, digest: hash(encoded), signers: signers.map((v) => v.name), power, totalPower };
}
