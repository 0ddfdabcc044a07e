// The rules of CometBFT that a certificate rests on.
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { verify } from "#platform";
import { proven } from "../errors.js";
import { compare, decode, empty, equal, hash, hex, tag, utf8, Writer } from "../format/bytes.js";
import { type Charter, powerOf, type Validator } from "../format/genesis.js";
import { fold } from "../format/merkle.js";
import { decodeManifest, type Manifest } from "../format/results.js";
import { Fields } from "./wire.js";

/** A manifest that over two thirds of the power have signed. */
export interface Certificate extends Manifest {
  /** When the height was proposed, in Unix milliseconds. `time`, which its transactions saw, is that of the height before. */
  headerTime: number;
  signers: string[];
  power: bigint;
  totalPower: bigint;
}

const precommit = 2;
const [flagAbsent, flagCommit] = [1n, 2n];

function headerHash(header: Fields): Uint8Array {
  const leaves = Array.from({ length: 14 }, (_, i) => {
    const number = i + 1;
    if (number === 3) return new Writer().u8(0x08).uint(header.uint(number)).done(); // the height
    const field = header.bytes(number);
    if (number === 1 || number === 4 || number === 5) return field; // messages
    return field.length > 0 ? new Writer().u8(0x0a).bytes(field).done() : empty;
  });
  return fold(leaves.map((leaf) => hash(tag(0), leaf))); // which has the shape of RFC 6962
}

function canonicalVote(commit: Fields, vote: Fields, chain: string): Uint8Array {
  const w = new BinaryWriter().fork().tag(1, WireType.Varint).uint32(precommit).tag(2, WireType.Bit64).fixed64(commit.uint(1));
  if (commit.uint(2)) w.tag(3, WireType.Bit64).fixed64(commit.uint(2));
  if (vote.uint(1) === flagCommit) w.tag(4, WireType.LengthDelimited).bytes(commit.bytes(3));
  w.tag(5, WireType.LengthDelimited).bytes(vote.bytes(3));
  return w.tag(6, WireType.LengthDelimited).string(chain).join().finish();
}

const addressOf = (v: Validator) => hash(v.consensusKey).subarray(0, 20);

function inCommitOrder(charter: Charter): (Validator & { address: Uint8Array })[] {
  const voters = charter.validators.filter((v) => v.power > 0n).map((v) => ({ ...v, address: addressOf(v) }));
  return voters.sort((a, b) => Number(b.power - a.power) || compare(a.address, b.address));
}

/** Verifies a certificate by the validators that `charterAt` gives for its height. */
export function verifyCertificate(bytes: Uint8Array, genesis: Uint8Array, charterAt: (height: number) => Charter): Certificate {
  const [signedHeader, encoded] = decode(bytes, (r) => (r.expect("C"), [new Fields(r.bytes()), r.bytes()] as const));
  const [header, commit, manifest] = [new Fields(signedHeader.bytes(1)), new Fields(signedHeader.bytes(2)), decodeManifest(encoded)];
  const chain = hex(genesis).slice(0, 50);
  proven(equal(header.bytes(2), utf8(chain)), "the certificate is of another network");
  proven(manifest.height > 0 && [header.uint(3), commit.uint(1)].every((h) => h === BigInt(manifest.height)), "the certificate's heights differ");
  proven(equal(header.bytes(7), hash(tag(0), hash(encoded))), "the header names another manifest");
  proven(equal(new Fields(commit.bytes(3)).bytes(1), headerHash(header)), "the commit is for another header");

  const [voters, votes] = [inCommitOrder(charterAt(manifest.height)), commit.repeated(4).map((vote) => new Fields(vote))];
  proven(votes.length === voters.length, "the commit is of other validators");
  const signers = voters.filter((voter, i) => {
    if (votes[i].uint(1) === flagAbsent) return false;
    const signed = canonicalVote(commit, votes[i], chain);
    proven(equal(votes[i].bytes(2), voter.address) && verify(votes[i].bytes(4), signed, voter.consensusKey), `the precommit of ${voter.name} is not its own`);
    return votes[i].uint(1) === flagCommit;
  });
  const [power, totalPower] = [powerOf(signers), powerOf(voters)];
  proven(3n * power > 2n * totalPower, `the certificate has only ${power} of ${totalPower} voting power`);
  const timestamp = new Fields(header.bytes(4));
  const headerTime = Number(timestamp.uint(1) * 1000n + timestamp.uint(2) / 1_000_000n);
  return { ...manifest, headerTime, signers: signers.map((v) => v.name), power, totalPower };
}
