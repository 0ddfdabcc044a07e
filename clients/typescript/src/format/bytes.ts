// The primitives of docs/reference/encoding.md.
import { sha256 } from "@noble/hashes/sha2";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils";
import { wellFormed } from "../errors.js";

export const hex = bytesToHex;
export const concat = concatBytes;
export const zeros = new Uint8Array(32);
export const empty = new Uint8Array();

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
export const textOf = (bytes: Uint8Array): string => decoder.decode(bytes);

/** The encoder would turn every lone surrogate into U+FFFD, and so make two texts one. */
export function utf8(text: string): Uint8Array {
  wellFormed(!/\p{Surrogate}/u.test(text), "a text has half of a character, as when it was cut within an emoji");
  return encoder.encode(text);
}

export function unhex(digits: string, size?: number): Uint8Array {
  wellFormed(/^([0-9a-f]{2})*$/i.test(digits), "expected pairs of hexadecimal digits");
  wellFormed(size === undefined || digits.length === 2 * size, `expected ${2 * (size ?? 0)} hexadecimal digits, not ${digits.length}`);
  return hexToBytes(digits);
}

/** The SHA-256 hash of the parts, one after the other. */
export const hash = (...parts: Uint8Array[]): Uint8Array => sha256(parts.length === 1 ? parts[0] : concat(...parts));

/** One byte: a number, or an ASCII letter. */
export const tag = (byte: number | string): Uint8Array => Uint8Array.of(typeof byte === "string" ? byte.charCodeAt(0) : byte);

export function compare(a: Uint8Array, b: Uint8Array): number {
  for (let i = 0; i < a.length && i < b.length; i++) if (a[i] !== b[i]) return a[i] - b[i];
  return a.length - b.length;
}

export const equal = (a: Uint8Array, b: Uint8Array): boolean => compare(a, b) === 0;

function checkedName(name: string): string {
  wellFormed(/^[\w-]{1,32}$/.test(name), `${JSON.stringify(name.slice(0, 40))} is not a name of 1 to 32 letters, digits, _ or -`);
  return name;
}

function unsigned(n: number | bigint): bigint {
  wellFormed(typeof n === "bigint" ? BigInt.asUintN(64, n) === n : Number.isSafeInteger(n) && n >= 0, `${n} is not an exact whole number from 0 to 2^64-1`);
  return BigInt(n);
}

export class Writer {
  readonly #bytes: number[] = [];

  raw(bytes: Uint8Array): this {
    for (const byte of bytes) this.#bytes.push(byte);
    return this;
  }

  u8(n: number): this {
    wellFormed(n === (n & 0xff), `${n} is not a whole number from 0 to 255`);
    this.#bytes.push(n);
    return this;
  }

  bool(b: boolean): this {
    return this.u8(b ? 1 : 0);
  }

  u64(n: bigint): this {
    const bytes = new Uint8Array(8);
    new DataView(bytes.buffer).setBigUint64(0, unsigned(n));
    return this.raw(bytes);
  }

  uint(n: number | bigint): this {
    let rest = unsigned(n);
    for (; rest >= 0x80n; rest >>= 7n) this.#bytes.push(Number(rest & 0x7fn) | 0x80);
    return this.u8(Number(rest));
  }

  bytes(bytes: Uint8Array): this {
    return this.uint(bytes.length).raw(bytes);
  }

  name(name: string): this {
    return this.bytes(utf8(checkedName(name)));
  }

  list<T>(items: readonly T[], write: (item: T) => unknown): this {
    this.uint(items.length);
    for (const item of items) write(item);
    return this;
  }

  done(): Uint8Array {
    return new Uint8Array(this.#bytes);
  }
}

export class Reader {
  offset = 0;

  constructor(private readonly source: Uint8Array) {}

  get left(): number {
    return this.source.length - this.offset;
  }

  /** What has been read from an offset on. */
  since(offset: number): Uint8Array {
    return this.source.subarray(offset, this.offset);
  }

  raw(size: number): Uint8Array {
    wellFormed(size <= this.left, "the bytes end early");
    return this.source.subarray(this.offset, (this.offset += size));
  }

  u8(): number {
    wellFormed(this.left > 0, "the bytes end early");
    return this.source[this.offset++];
  }

  /** Takes the next byte if it is this one. */
  takes(byte: number): boolean {
    const found = this.source[this.offset] === byte;
    if (found) this.offset++;
    return found;
  }

  expect(letter: string): void {
    wellFormed(this.takes(letter.charCodeAt(0)), `the bytes do not begin with ${letter}`);
  }

  bool(): boolean {
    const byte = this.u8();
    wellFormed(byte < 2, "a boolean is neither 0 nor 1");
    return byte === 1;
  }

  u64(): bigint {
    return BigInt(`0x${hex(this.raw(8))}`);
  }

  uint(): bigint {
    for (let n = 0n, shift = 0n; ; shift += 7n) {
      const byte = this.u8();
      n |= BigInt(byte & 0x7f) << shift;
      wellFormed(shift < 63n || byte === 1, "a number has over 64 bits");
      wellFormed(byte !== 0 || shift === 0n, "a number is not in its shortest form");
      if (byte < 0x80) return n;
    }
  }

  /** A `uint` that is a height, a time or a size. */
  number(): number {
    if (this.source[this.offset] < 0x80) return this.source[this.offset++];
    const n = Number(this.uint());
    wellFormed(Number.isSafeInteger(n), "a number is too large");
    return n;
  }

  bytes(): Uint8Array {
    return this.raw(this.number());
  }

  /** Passes over `bytes`. */
  skip(): void {
    const size = this.number();
    wellFormed(size <= this.left, "the bytes end early");
    this.offset += size;
  }

  text(): string {
    return textOf(this.bytes());
  }

  name(): string {
    return checkedName(this.text());
  }

  list<T>(read: () => T, most = Infinity): T[] {
    const length = this.number();
    wellFormed(length <= Math.min(most, this.left), "a list is too long");
    return Array.from({ length }, read);
  }
}

/** Reads all of some bytes. */
export function decode<T>(bytes: Uint8Array, read: (r: Reader) => T): T {
  const r = new Reader(bytes);
  const value = read(r);
  wellFormed(r.left === 0, "bytes are left over");
  return value;
}
