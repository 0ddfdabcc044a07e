// Legs for EVM instances, as "megablock/evm". The guide is docs/use/guide-solidity.md, and docs/reference/evm.md has the rules.
import { keccak_256 } from "@noble/hashes/sha3";
import type { Client, SubmitOptions } from "./client.js";
import { wellFormed } from "./errors.js";
import { concat, hex, unhex, utf8, Writer } from "./format/bytes.js";
import type { Output } from "./format/results.js";
import { type Feed, type Leg, leg } from "./format/transaction.js";
import { Address, decodeCall, encodeCall, unpadded, type Value, writeValue } from "./format/values.js";
import type { Limits } from "./net/router.js";
import type { Signer, Terms } from "./signing.js";
import type { Receipt } from "./verify/verifier.js";

export type Hex = `0x${string}`;

/**
 * A piece of calldata. Bytes stand for themselves, so the result of viem's `encodeFunctionData` is one piece.
 * A bigint of up to 64 bits, a name, a Megablock address and a feed are one word each.
 */
export type Piece = Value | Feed;

/** A leg in an instance, which `pad` may lengthen. */
export interface EvmLeg extends Leg {
  evm: true;
}

const [baseGas, gasPerByte, maxBundleGas, outputSlack, signatureBytes, maxDryRuns] = [250_000, 256, 2_000_000, 256, 65, 52];

const toHex = (bytes: Uint8Array): Hex => `0x${hex(bytes)}`;

/** If the case of an address's digits is mixed, it must be that of EIP-55's checksum. */
function addressBytes(address: string): Uint8Array {
  const digits = address.slice(2);
  const [bytes, lower] = [unhex(digits, 20), digits.toLowerCase()];
  const hash = hex(keccak_256(utf8(lower)));
  const checksummed = lower.replace(/[a-f]/g, (letter, i: number) => (hash.charAt(i) >= "8" ? letter.toUpperCase() : letter));
  wellFormed([lower, digits.toUpperCase(), checksummed].includes(digits), `the address ${address} fails its checksum, so it has a slip`);
  return bytes;
}

function valueOf(piece: Piece): Piece {
  if (typeof piece !== "string" || !piece.startsWith("0x")) return piece;
  return piece.length === 42 ? addressBytes(piece) : unhex(piece.slice(2));
}

const isEvm = (leg: Leg): leg is EvmLeg => "evm" in leg;

function evmLeg(instance: string, method: string, ...pieces: Piece[]): EvmLeg {
  return { ...leg(instance, method, ...pieces.map(valueOf)), evm: true };
}

/** The contract through which other contracts reach the purse, in every instance. */
export const port: Hex = "0x00000000000000000000000000000000004d4200";

/** The address by which contracts know a Megablock account. */
export const addressOf = (account: Address): Hex => toHex(keccak_256(concat(utf8("megablock account"), account.bytes)).subarray(12));

/** Calls a contract for the leg's account. A revert rejects the bundle. */
export const call = (instance: string, to: Hex, ...pieces: Piece[]): EvmLeg => evmLeg(instance, "call", addressBytes(to), ...pieces);

/** Takes an asset from the purse, and gives it to an address as tokens. */
export const deposit = (instance: string, to: Hex | Address, asset: string, amount: bigint | "all" | Feed): EvmLeg =>
  evmLeg(instance, "deposit", to instanceof Address ? to : addressBytes(to), asset, amount);

/** Puts tokens of the leg's account into the purse. */
export const withdraw = (instance: string, asset: string, amount: bigint | Feed): EvmLeg => evmLeg(instance, "withdraw", asset, amount);

/** Like `call`, but for an Ethereum key. Once the bundle is complete, sign its `typedData` and add that by `withSignature`. */
export function signed(instance: string, signer: { from: Hex; nonce: bigint | number; deadline: bigint; gas: bigint }, to: Hex, ...pieces: Piece[]): EvmLeg {
  const { from, nonce, deadline, gas } = signer;
  return evmLeg(instance, "eth_signed", new Uint8Array(signatureBytes), addressBytes(from), BigInt(nonce), deadline, gas, addressBytes(to), ...pieces);
}

const beforeSignature = concat(encodeCall("eth_signed"), Uint8Array.of(4, signatureBytes));
const isSigned = (leg: Leg): leg is EvmLeg => isEvm(leg) && beforeSignature.every((byte, i) => leg.call[i] === byte);

/** Returns a leg of `signed` with a signature. */
export function withSignature(leg: Leg, signature: Hex): EvmLeg {
  wellFormed(isSigned(leg), "only a leg that `signed` has made takes a signature");
  return { ...leg, call: concat(beforeSignature, unhex(signature.slice(2), signatureBytes), leg.call.subarray(beforeSignature.length + signatureBytes)) };
}

const feedsOf = (legs: Leg[]) => legs.flatMap((leg, i) => (leg.feeds ?? []).map(({ offset, from }) => ({ leg: i, offset, from: from.leg, value: from.value })));

/**
 * What an Ethereum key signs for a bundle, by EIP-712. A leg without a party acts for `actor`, which is whoever will
 * send the bundle: for a gateway, the answer of `megablock_actor`.
 */
export function typedData(chainId: number | bigint, actor: Hex | Address, legs: Leg[]) {
  const sender = actor instanceof Address ? toHex(actor.bytes) : actor;
  const covered = (leg: Leg) => (isSigned(leg) ? unpadded(withSignature(leg, toHex(new Uint8Array(signatureBytes))).call) : leg.call);
  return {
    domain: { name: "Megablock", chainId },
    primaryType: "Bundle" as const,
    types: {
      Bundle: [{ name: "legs", type: "Leg[]" }, { name: "feeds", type: "uint256[]" }],
      Leg: [{ name: "application", type: "string" }, { name: "actor", type: "bytes32" }, { name: "call", type: "bytes" }],
    },
    message: {
      legs: legs.map((leg) => ({ application: leg.application, actor: leg.party ? toHex(leg.party.account.bytes) : sender, call: toHex(covered(leg)) })),
      feeds: feedsOf(legs).flatMap(({ leg, offset, from, value }) => [leg, offset, from, value].map(BigInt)),
    },
  };
}

/** The parameter of a gateway's `megablock_sendBundle`. */
export const forGateway = (legs: Leg[]) => ({ legs: legs.map(({ application, call }) => ({ application, call: toHex(call) })), feeds: feedsOf(legs) });

/** Returns a leg whose call has at least some size. Padding is a last argument of nothing but dots. */
export function padded(leg: EvmLeg, size: number): EvmLeg {
  if (leg.call.length >= size) return leg;
  const bare = unpadded(leg.call);
  return { ...leg, call: writeValue(new Writer().raw(bare), ".".repeat(Math.max(1, size - bare.length - 2))).done() };
}

const allowance = (leg: Leg) => baseGas + gasPerByte * leg.call.length;
const bytesFor = (gas: number) => Math.ceil((gas - baseGas) / gasPerByte);

/** What a leg has used, or zero if it has not applied. */
const gasOf = (output?: Output) => (output?.events ?? []).map(decodeCall).reduce((sum, event) => sum + (event.name === "ran" ? Number(event.values[0]) : 0), 0);

/** Allows for refunds, which hide up to a fifth of the gas, and for numbers that get longer. */
function comfortableSize(output: Output): number {
  const size = [...output.values, ...output.events].reduce((sum, item) => sum + item.length + 2, 2);
  return Math.max(bytesFor(gasOf(output) * 1.5), Math.ceil(size * 1.125 - outputSlack));
}

/** The size to which a leg can be padded, beside the others in its instance. Rounding and `padded` may add three bytes. */
const mostBytes = (legs: Leg[], at: number) =>
  bytesFor(legs.reduce((left, leg, i) => (i !== at && leg.application === legs[at]?.application ? left - allowance(leg) : left), maxBundleGas)) - 3;

/** Ends a search for a size after five dry runs. */
const closeEnough = 256;

const beforeCall = encodeCall("call");
const isCall = (leg: Leg) => beforeCall.every((byte, i) => leg.call[i] === byte);

type Unproposed = Terms & { key: Signer; cosigners?: Signer[] };

/**
 * Returns the transaction with the padding that dry runs show its legs to need, and some to spare. Bytes buy a leg's gas, and the room for its logs.
 * A contract may catch the lack of gas, and do less. So a `call` gets enough to do what it does with the most gas that it can have.
 * The signature of a `signed` leg covers the padding of all other kinds of leg, so with one of those in the bundle only the signed legs change.
 */
export async function pad<T extends Unproposed>(client: Client, transaction: T, limits: Limits = {}): Promise<T> {
  const paddable = transaction.legs.some(isSigned) ? isSigned : isEvm;
  const grown = (t: T, sizeOf: (i: number) => number): T => {
    const legs = t.legs.map((leg, i) => (paddable(leg) ? padded(leg, sizeOf(i)) : leg));
    return legs.every((leg, i) => leg === t.legs[i]) ? t : { ...t, legs };
  };
  const withSize = (at: number, size: number) => grown(transaction, (i) => (i === at ? size : 0));
  /** Gives a call about the least with which it uses as much gas as it does with the most, given what it uses now. */
  const withGasFor = async (at: number, used: number): Promise<T> => {
    const leg = transaction.legs[at];
    let [lacks, suffices] = [leg?.call.length ?? 0, mostBytes(transaction.legs, at)];
    if (!leg || !paddable(leg) || !isCall(leg) || suffices <= lacks) return transaction;
    const gasWith = async (size: number) => gasOf((await client.dryRun(withSize(at, size), limits)).outputs[at]);
    const want = await gasWith(suffices);
    if (want === 0 || want === used) return transaction;
    while (suffices - lacks > closeEnough) {
      const size = (lacks + suffices) >> 1;
      if ((await gasWith(size)) === want) suffices = size;
      else lacks = size;
    }
    return withSize(at, suffices);
  };
  for (let runs = 0, sized = 0; runs < maxDryRuns; runs++) {
    const { outcome, outputs } = await client.dryRun(transaction, limits);
    let next = transaction;
    if (outcome.status !== "applied" && outcome.code === "padding") {
      next = withSize(outcome.leg, Number(/^the call needs (\d{1,6}) bytes$/.exec(outcome.reason)?.[1] ?? 0));
    } else {
      for (; next === transaction && sized <= outputs.length; sized++) next = await withGasFor(sized, gasOf(outputs[sized]));
    }
    if (next === transaction && outcome.status === "applied") {
      const roomy = grown(transaction, (i) => (outputs[i] ? comfortableSize(outputs[i]) : 0));
      return roomy !== transaction && (await client.dryRun(roomy, limits)).outcome.status === "applied" ? roomy : transaction;
    }
    if (next === transaction) break;
    transaction = next;
  }
  return transaction;
}

/** Is `client.submit` after `pad`. */
export async function submit(client: Client, transaction: Unproposed, options: SubmitOptions = {}): Promise<Receipt> {
  return client.submit(await pad(client, transaction, options), options);
}
