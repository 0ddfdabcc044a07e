// Calls, keys and records in the encoding of applications that are written on appkit.
import { bech32m } from "@scure/base";
import { Malformed, wellFormed } from "../errors.js";
import { decode, equal, hex, Reader, unhex, utf8, Writer } from "./bytes.js";

/** An account: a public key, or the hash of several. */
export class Address {
  readonly #ofSeveralKeys: boolean;

  constructor(readonly bytes: Uint8Array, { ofSeveralKeys = false } = {}) {
    wellFormed(bytes.length === 32, "an address has 32 bytes");
    this.#ofSeveralKeys = ofSeveralKeys;
  }

  /** Whether it is known to stand for several keys, which its bytes do not tell. */
  get ofSeveralKeys(): boolean {
    return this.#ofSeveralKeys;
  }

  /** Takes `mb1…`, `mbp1…` or `mbk1…`, whose checksum catches slips, or 64 hexadecimal digits. Either may follow an `@`. */
  static parse(text: string): Address {
    const bare = text.trim().replace(/^@/, "");
    if (!/^mb[pk]?1/i.test(bare)) return new Address(unhex(bare, 32));
    const decoded = bech32m.decodeUnsafe(bare);
    const bytes = decoded && ["mb", "mbp", "mbk"].includes(decoded.prefix) && bech32m.fromWordsUnsafe(decoded.words);
    wellFormed(bytes, `the address ${bare} fails its checksum`);
    return new Address(bytes, { ofSeveralKeys: decoded.prefix === "mbp" });
  }

  get hex(): string {
    return hex(this.bytes);
  }

  equals(other: Address): boolean {
    return equal(this.bytes, other.bytes);
  }

  toString(): string {
    return bech32m.encode("mb", bech32m.toWords(this.bytes));
  }

  toJSON(): string {
    return this.toString();
  }
}

export type Value = bigint | string | Address | Uint8Array;

/** A method with its arguments, a table with its key, or an event. */
export interface Call {
  name: string;
  values: Value[];
}

export function writeValue(w: Writer, value: Value): Writer {
  if (typeof value === "bigint") return w.u8(1).uint(value);
  if (typeof value === "string") return w.u8(2).bytes(utf8(value));
  if (value instanceof Address) return w.u8(3).raw(value.bytes);
  wellFormed(value instanceof Uint8Array, `${String(value)} is not a bigint, a string, an Address or a Uint8Array`);
  return w.u8(4).bytes(value);
}

function readValue(r: Reader): Value {
  switch (r.u8()) {
    case 1: return r.uint();
    case 2: return r.text();
    case 3: return new Address(r.raw(32));
    case 4: return r.bytes();
    default: throw new Malformed("a value is of no known kind");
  }
}

function readValues(r: Reader, into: Value[] = []): Value[] {
  while (r.left > 0) into.push(readValue(r));
  return into;
}

export const encodeCall = (name: string, ...values: Value[]): Uint8Array => values.reduce(writeValue, new Writer().name(name)).done();
export const decodeCall = (bytes: Uint8Array): Call => decode(bytes, (r) => ({ name: r.name(), values: readValues(r) }));
export const decodeValues = (bytes: Uint8Array): Value[] => decode(bytes, readValues);

/** The values of a call, or of a bare list, as far as they decode. */
export function leadingValues(bytes: Uint8Array, kind: "call" | "values"): Value[] {
  const r = new Reader(bytes);
  const values: Value[] = [];
  try {
    if (kind === "call") r.name();
    readValues(r, values);
  } catch (error) {
    if (!(error instanceof Malformed)) throw error;
  }
  return values;
}

/** A call to an EVM instance without its padding, which is a last argument of nothing but dots. Any other call stays as it is. */
export function unpadded(call: Uint8Array): Uint8Array {
  try {
    const { name, values } = decodeCall(call);
    const last = values.pop();
    const padded = ["send", "call", "eth_signed", "deposit", "withdraw"].includes(name) && typeof last === "string" && /^\.+$/.test(last);
    return padded ? encodeCall(name, ...values) : call;
  } catch {
    return call;
  }
}

/** A value as the command line writes it. */
export function showValue(value: Value): string {
  if (typeof value === "bigint") return String(value);
  if (typeof value === "string") return /^[A-Za-z][\w.-]*$/.test(value) ? value : JSON.stringify(value);
  return value instanceof Address ? `@${value.hex}` : `0x${hex(value)}`;
}

/** A call as the command line writes it, or in hexadecimal if it is in another encoding. */
export function showCall(bytes: Uint8Array): string {
  try {
    const { name, values } = decodeCall(bytes);
    return [name, ...values.map(showValue)].join(" ");
  } catch {
    return showValue(bytes);
  }
}

function parseValue(word: string): Value {
  if (/^\d+$/.test(word)) return BigInt(word);
  if (word.startsWith("@")) return Address.parse(word);
  if (word.startsWith("0x")) return unhex(word.slice(2));
  if (/^"(?:[^"\\]|\\.)*"$/.test(word)) return JSON.parse(word) as string;
  wellFormed(/^\p{L}[^"]*$/u.test(word), `${word} is not a whole number, an @address, 0x and bytes, a word or a quoted text`);
  return word;
}

/** Reads a call such as `transfer @mb1… USD 100`. */
export function parseCall(text: string): Call {
  const [name = "", ...words] = text.match(/"(?:[^"\\]|\\.)*"(?!\S)|\S+/g) ?? [];
  return { name, values: words.map(parseValue) };
}
