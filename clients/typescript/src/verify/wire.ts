import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import { Malformed, wellFormed } from "../errors.js";
import { empty } from "../format/bytes.js";

/** More than the deepest proof has in one message. Each takes far more memory than its two bytes. */
const mostFields = 512;

/** The fields of a protobuf message, as they were sent. */
export class Fields {
  readonly #fields = new Map<number, (bigint | Uint8Array)[]>();

  constructor(message: Uint8Array) {
    try {
      for (let r = new BinaryReader(message), count = 0; r.pos < r.len; count++) {
        wellFormed(count < mostFields, "too many fields");
        const [number, type] = r.tag();
        wellFormed(type === WireType.Varint || type === WireType.LengthDelimited, "a field of an unexpected type");
        if (!this.#fields.has(number)) this.#fields.set(number, []);
        this.#fields.get(number)?.push(type === WireType.Varint ? BigInt(r.uint64()) : r.bytes());
      }
    } catch (cause) {
      throw new Malformed("a proof is not in protobuf", { cause });
    }
  }

  repeated(number: number): Uint8Array[] {
    const all = this.#fields.get(number) ?? [];
    wellFormed(all.every((field) => typeof field !== "bigint"), "a proof has a number in place of bytes");
    return all;
  }

  bytes(number: number): Uint8Array {
    const [field = empty, another] = this.repeated(number);
    wellFormed(!another, "a proof has a field twice");
    return field;
  }

  uint(number: number): bigint {
    const [field = 0n, another] = this.#fields.get(number) ?? [];
    wellFormed(typeof field === "bigint" && another === undefined, "a proof has something else in place of a number");
    return field;
  }
}
