// CometBFT's signed header, which is read only in the one encoding that CometBFT writes.
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { proven, wellFormed } from "../errors.js";
import { decode, empty, equal, hash, type Reader, tag, Writer } from "../format/bytes.js";
import { fold } from "../format/merkle.js";

const [blockProtocol, typePrecommit, addressBytes, signatureBytes] = [11n, 2, 20, 64];
export const [flagAbsent, flagCommit, flagNil] = [1n, 2n, 3n];
const [year1, year10000] = [-62135596800n, 253402300800n];

const demand = (condition: unknown) => wellFormed(condition, "the signed header is malformed, or not canonical");
const isHashOrEmpty = ({ length }: Uint8Array) => length === 0 || length === 32;

// A plain field that is zero is left out. A message is written even if it is empty.
function uint(r: Reader, field: number): bigint {
  if (!r.takes(field << 3)) return 0n;
  const n = r.uint();
  demand(n);
  return n;
}

function bytes(r: Reader, field: number): Uint8Array {
  if (!r.takes((field << 3) | WireType.LengthDelimited)) return empty;
  const content = r.bytes();
  demand(content.length);
  return content;
}

function message<T extends object>(r: Reader, field: number, read: (r: Reader) => T): T & { encoded: Uint8Array } {
  demand(r.takes((field << 3) | WireType.LengthDelimited));
  const encoded = r.bytes();
  return { ...decode(encoded, read), encoded };
}

function readTime(r: Reader) {
  const [seconds, nanoseconds] = [BigInt.asIntN(64, uint(r, 1)), uint(r, 2)];
  demand(seconds >= year1 && seconds < year10000 && nanoseconds < 1_000_000_000n);
  return { milliseconds: Number(seconds * 1000n + nanoseconds / 1_000_000n), unset: seconds === year1 && !nanoseconds };
}

function readBlockId(r: Reader) {
  const [header, parts] = [bytes(r, 1), message(r, 2, (r) => ({ count: uint(r, 1), hash: bytes(r, 2) }))];
  demand(parts.count < 2n ** 32n && isHashOrEmpty(header) && isHashOrEmpty(parts.hash));
  return { header, complete: header.length > 0 && parts.count > 0n && parts.hash.length > 0 };
}

/** Bytes as field 1 of a message. */
export const wrapped = (field: Uint8Array): Uint8Array => (field.length > 0 ? new Writer().u8(0x0a).bytes(field).done() : empty);

/** The Merkle root of RFC 6962. */
export const rootOf = (leaves: Uint8Array[]): Uint8Array => fold(leaves.map((leaf) => hash(tag(0), leaf)));

function readHeader(r: Reader) {
  const version = message(r, 1, (r) => ({ block: uint(r, 1), app: uint(r, 2) }));
  const [chain, height, time, last] = [bytes(r, 2), uint(r, 3), message(r, 4, readTime), message(r, 5, readBlockId)];
  const rest = Array.from({ length: 9 }, (_, i) => bytes(r, 6 + i));
  const [, data, validators, , , app, , , proposer] = rest;
  demand(version.block === blockProtocol && proposer.length === addressBytes && rest.every((field) => field === app || field === proposer || isHashOrEmpty(field)));
  const leaves = [version.encoded, wrapped(chain), new Writer().u8(0x08).uint(height).done(), time.encoded, last.encoded, ...rest.map(wrapped)];
  return { chain, height, time: time.milliseconds, data, validators, hash: rootOf(leaves) };
}

function readPrecommit(r: Reader) {
  const [flag, address, time, signature] = [uint(r, 1), bytes(r, 2), message(r, 3, readTime), bytes(r, 4)];
  if (flag === flagAbsent) demand(time.unset && address.length + signature.length === 0);
  else demand((flag === flagCommit || flag === flagNil) && address.length === addressBytes && signature.length === signatureBytes);
  return { flag, address, time: time.encoded, signature };
}

type Precommit = ReturnType<typeof readPrecommit>;

function readCommit(r: Reader) {
  const [height, round, block] = [uint(r, 1), uint(r, 2), message(r, 3, readBlockId)];
  demand(round < 2n ** 31n && block.complete);
  const precommits: Precommit[] = [];
  while (r.left > 0) precommits.push(message(r, 4, readPrecommit));
  return { height, round, block, precommits };
}

/** Reads a header, and a commit that names it. It checks no signature. */
export function decodeDecision(signedHeader: Uint8Array) {
  const [header, commit] = decode(signedHeader, (r) => [message(r, 1, readHeader), message(r, 2, readCommit)] as const);
  proven(commit.height === header.height && equal(commit.block.header, header.hash), "the commit is for another header");
  return { header, commit };
}

/** What a precommit signs: a CanonicalVote behind its length. */
export function canonicalVote({ header, commit }: ReturnType<typeof decodeDecision>, { flag, time }: Precommit): Uint8Array {
  const w = new BinaryWriter().fork().tag(1, WireType.Varint).uint32(typePrecommit).tag(2, WireType.Bit64).fixed64(commit.height);
  if (commit.round) w.tag(3, WireType.Bit64).fixed64(commit.round);
  if (flag === flagCommit) w.tag(4, WireType.LengthDelimited).bytes(commit.block.encoded);
  return w.tag(5, WireType.LengthDelimited).bytes(time).tag(6, WireType.LengthDelimited).bytes(header.chain).join().finish();
}
