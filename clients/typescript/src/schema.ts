// Typed calls, from an application's schema: docs/reference/schemas.md.
import { Malformed, wellFormed } from "./errors.js";
import { concat } from "./format/bytes.js";
import type { Output } from "./format/results.js";
import { Feed, type Leg, leg } from "./format/transaction.js";
import { Address, decodeCall, decodeValues, encodeCall, type Value } from "./format/values.js";

export interface Field {
  readonly name: string;
  readonly type: string;
  readonly of?: readonly Field[];
  readonly size?: number;
  /** The rules that added this number. It may be left out, and is then zero. */
  readonly since?: number;
}

export interface SchemaEntry {
  readonly name: string;
  readonly arguments?: readonly Field[];
  readonly values?: readonly Field[];
  readonly untyped?: boolean;
}

export type Schema = { readonly [section in "methods" | "queries" | "tables" | "events"]?: readonly SchemaEntry[] };

/** A key of an application's state, and how to read its value. */
export interface Row<T> {
  application: string;
  key: Uint8Array;
  decode(value: Uint8Array): T;
}

/** A named query, and how to read its answer. */
export interface Query<T> {
  application: string;
  call: Uint8Array;
  decode(answer: Uint8Array): T;
}

export const row = (application: string, table: string, ...key: Value[]): Row<Value[]> =>
  ({ application, key: encodeCall(table, ...key), decode: decodeValues });

export const query = (application: string, name: string, ...values: Value[]): Query<Value[]> =>
  ({ application, call: encodeCall(name, ...values), decode: decodeValues });

interface Types {
  number: bigint;
  integer: bigint;
  portion: bigint | "all";
  text: string;
  bool: boolean;
  address: Address;
  bytes: Uint8Array;
}

type TypeOf<F extends Field, Or> = F extends { type: "list"; of: infer Of } ? Named<Of, Or>[] : (F["type"] extends keyof Types ? Types[F["type"]] : Value) | Or;
type Named<Fields, Or> = Fields extends readonly Field[] ? { [F in Fields[number] as F["name"]]: TypeOf<F, Or> } : Record<string, never>;
type Members<E, List extends string, Or = never> = E extends { untyped: true } ? (Value | Or)[] : Named<E extends Record<List, infer Fields> ? Fields : undefined, Or>;
type Added<E> = E extends { arguments: readonly (infer F)[] } ? (F extends { since: number; name: infer Name extends string } ? Name : never) : never;
type Optional<T, Names extends string> = [Names] extends [never] ? T : Omit<T, Names> & Partial<Pick<T, Names & keyof T>>;
type Arguments<E, Or = never> = E extends { arguments: unknown } | { untyped: true } ? [Optional<Members<E, "arguments", Or>, Added<E>>] : [];
type Entries<S, Section extends string> = S extends Record<Section, readonly (infer E extends SchemaEntry)[]> ? E : never;
type EventOf<E> = E extends SchemaEntry ? { name: E["name"]; fields: Members<E, "arguments"> } : never;

export interface Application<S extends Schema> {
  methods: { [E in Entries<S, "methods"> as E["name"]]: (...fields: Arguments<E, Feed>) => Leg };
  tables: { [E in Entries<S, "tables"> as E["name"]]: (...fields: Arguments<E>) => Row<Members<E, "values">> };
  queries: { [E in Entries<S, "queries"> as E["name"]]: (...fields: Arguments<E>) => Query<Members<E, "values">> };
  /** What a leg with that method returned. */
  returned: { [E in Entries<S, "methods"> as E["name"]]: (output: Output | undefined) => Members<E, "values"> };
  /** What a leg of this application emitted. An event that the schema lacks is an error. */
  events(output: Output | undefined): EventOf<Entries<S, "events">>[];
}

type ByName = Record<string, unknown>;

function fits({ type, size }: Field, value: unknown): boolean {
  switch (type) {
    case "number": return typeof value === "bigint" && value >= 0n;
    case "integer": return typeof value === "bigint" && BigInt.asIntN(64, value) === value;
    case "portion": return value === "all" || (typeof value === "bigint" && value >= 0n);
    case "text": return typeof value === "string";
    case "bool": return typeof value === "boolean";
    case "address": return value instanceof Address;
    case "bytes": return value instanceof Uint8Array && (!size || value.length === size);
    case "list": return Array.isArray(value);
    default: return value !== undefined;
  }
}

function flatten(fields: readonly Field[], record: ByName): (Value | Feed)[] {
  for (const name of Object.keys(record)) wellFormed(fields.some((field) => field.name === name), `there is no field "${name}"`);
  const given = fields.findLastIndex((field) => !field.since || (record[field.name] ?? 0n) !== 0n);
  return fields.slice(0, given + 1).flatMap((field) => {
    const value = record[field.name] ?? (field.since ? 0n : undefined);
    if (value instanceof Feed) return [value];
    wellFormed(fits(field, value), `the field "${field.name}" is of type ${field.type}, and ${typeof value} ${String(value)} is not`);
    if (Array.isArray(value)) return [BigInt(value.length), ...value.flatMap((element: ByName) => flatten(field.of ?? [], element))];
    return [typeof value === "boolean" || (typeof value === "bigint" && value < 0n) ? String(value) : (value as Value)];
  });
}

/** Takes the fields from the front of the values. */
function gather(fields: readonly Field[], values: Value[]): ByName {
  return Object.fromEntries(fields.map((field) => {
    const raw = values.shift() ?? (field.since ? 0n : undefined);
    let value: unknown = raw;
    if (field.type === "bool" && (raw === "true" || raw === "false")) value = raw === "true";
    if (field.type === "integer" && typeof raw === "string" && /^-[1-9]\d*$/.test(raw)) value = BigInt(raw);
    if (field.type === "list" && typeof raw === "bigint" && raw <= values.length) value = Array.from({ length: Number(raw) }, () => gather(field.of ?? [], values));
    wellFormed(fits(field, value), `the field "${field.name}" is not of type ${field.type}: is the schema out of date?`);
    return [field.name, value];
  }));
}

/** Binds a schema to its application. `megablock-types` writes such a call, whose schema is a constant and so gives the types. */
export function application<const S extends Schema>(name: string, schema: S): Application<S> {
  const encode = (e: SchemaEntry, fields: unknown) => (e.untyped ? (fields as Value[]) : flatten(e.arguments ?? [], (fields ?? {}) as ByName));
  // Fields that a newer schema has added at the end are left out.
  const named = (e: SchemaEntry, list: "arguments" | "values", values: Value[]) => (e.untyped ? values : gather(e[list] ?? [], values));
  const question = (e: SchemaEntry, fields: unknown) => encodeCall(e.name, ...(encode(e, fields) as Value[]));
  const reader = (e: SchemaEntry) => (bytes: Uint8Array) => named(e, "values", decodeValues(bytes));
  const each = (section: keyof Schema, make: (e: SchemaEntry) => unknown) => Object.fromEntries((schema[section] ?? []).map((e) => [e.name, make(e)]));
  return {
    methods: each("methods", (e) => (fields: unknown) => leg(name, e.name, ...encode(e, fields))),
    tables: each("tables", (e) => (fields: unknown) => ({ application: name, key: question(e, fields), decode: reader(e) })),
    queries: each("queries", (e) => (fields: unknown) => ({ application: name, call: question(e, fields), decode: reader(e) })),
    returned: each("methods", (e) => (output?: Output) => reader(e)(concat(...(output?.values ?? [])))),
    events: (output) => (output?.events ?? []).map(decodeCall).map((event) => {
      const entry = schema.events?.find((e) => e.name === event.name);
      if (!entry) throw new Malformed(`the schema of ${name} has no event "${event.name}"`);
      return { name: event.name, fields: named(entry, "arguments", event.values) };
    }),
  } as Application<S>;
}
