// The genesis, and the charters that succeed it.
import { UpgradeNeeded, wellFormed } from "../errors.js";
import { compare, decode, hash, tag, unhex, utf8, Writer } from "./bytes.js";

export interface Validator {
  name: string;
  power: bigint;
  consensusKey: Uint8Array;
  nodeKey: Uint8Array;
  api: string;
}

/** The terms that hold from a height on. The genesis gives the first. */
export interface Charter {
  hash: Uint8Array;
  start: number;
  /** It is 1 until the network has adopted a charter. */
  format: number;
  blockIntervalMs: number;
  /** By slot. One without power has no say. */
  validators: Validator[];
  /** `schema` is the hash of the application's schema, if the charter has one. */
  applications: { name: string; singlesOnly: boolean; suspended: boolean; schema?: Uint8Array; legPrice: bigint }[];
  /** In credit: of a signed byte, a byte of growth, a node leg, and a row. */
  prices: { byte: bigint; growth: bigint; node: bigint; row: bigint };
  /** The council, its nominee, the operators and the node keys, whose node legs are free. */
  governors: Uint8Array[];
  /** The fields that formats from 4 on have added, by tag. */
  additions: Map<bigint, Uint8Array>;
}

export interface Genesis extends Charter {
  /** The format of the first charter, or 0 if the genesis names none. */
  firstFormat: number;
  network: string;
  window: number;
}

/** The members of a JSON object or array, each as the file spells it: JSON.parse would round numbers and respell a config. */
function members(json = "null"): string[] {
  const found = [""];
  let depth = 0;
  for (const token of json.match(/"(?:[^"\\]|\\.)*"|[[\]{},:]|[^\s"[\]{},:]+/g)?.slice(1, -1) ?? []) {
    if (token === "{" || token === "[") depth++;
    if (token === "}" || token === "]") depth--;
    if (depth === 0 && (token === "," || token === ":")) found.push("");
    else found[found.length - 1] += token;
  }
  return found.filter(Boolean);
}

const text = (json = "null") => (JSON.parse(json) as string | null) ?? "";
const entries = (json?: string) => members(json).flatMap((key, i, all): [string, string][] => (i % 2 ? [] : [[text(key), all[i + 1]]]));

function object<K extends string>(json: string | undefined, ...known: K[]): Partial<Record<K, string>> {
  for (const [key] of entries(json)) wellFormed(known.includes(key as K), `the genesis has an unknown field "${key}"`);
  return Object.fromEntries(entries(json)) as Partial<Record<K, string>>;
}

function whole(json = "null"): bigint {
  wellFormed(/^(\d+|null)$/.test(json), `the genesis has ${json} in place of a whole number`);
  return json === "null" ? 0n : BigInt(json);
}

const units: Record<string, bigint> = { ns: 1n, us: 1000n, µs: 1000n, μs: 1000n, ms: 10n ** 6n, s: 10n ** 9n, m: 60n * 10n ** 9n, h: 3600n * 10n ** 9n };

function nanoseconds(duration: string): bigint {
  const terms = [...duration.matchAll(/(\d*)(?:\.(\d*))?(ns|[uµμ]s|ms|s|m|h)/g)];
  wellFormed(duration && terms.map((term) => term[0]).join("") === duration, `the block interval "${duration}" is not a duration such as 125ms`);
  return terms.reduce((sum, [, integer, fraction = "", unit]) => sum + (BigInt(integer + fraction) * units[unit]) / 10n ** BigInt(fraction.length), 0n);
}

const newestFormat = 5n;

/** The tags of the additions that this client understands. It may skip any other, unless its tag is odd. */
const knownTags = new Set<bigint>();

const priceNames = ["byte", "leg", "growth", "row", "public_rate", "founder_rows", "founder_rate", "founder_credit"] as const;

/** Reads the text of `genesis.json`. All trust rests on it, so compare its hash with one from a source that you trust. */
export function parseGenesis(file: string): Genesis {
  const json = file.replace(/^\uFEFF/, "");
  JSON.parse(json); // What follows takes the syntax for granted.
  const g = object(json, "format", "network", "time", "block_interval", "window", "quarantine", "validators", "applications", "accounts", "founders", "prices");
  const [, seconds, fraction = "", zone] = /^(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(?:\.(\d+))?(Z|[+-]\d\d:\d\d)$/.exec(text(g.time)) ?? [];
  wellFormed(seconds, "the genesis has no time such as 2027-01-15T09:00:00Z");
  const interval = nanoseconds(text(g.block_interval));
  const operators: Uint8Array[] = [];
  const validators = members(g.validators).map((json): Validator => {
    const v = object(json, "name", "power", "consensus_key", "node_key", "operator", "mesh", "api");
    operators.push(unhex(text(v.operator) || "0".repeat(64), 32));
    return { name: text(v.name), power: whole(v.power), consensusKey: unhex(text(v.consensus_key), 32), nodeKey: unhex(text(v.node_key), 32), api: text(v.api) };
  });
  const applications = members(g.applications).map((json) => object(json, "name", "singles_only", "issues", "holdings", "config", "max_growth"));
  const accounts = object(g.accounts, "file", "count", "hash");

  const w = new Writer().raw(tag("G")).name(text(g.network)).uint(Date.parse(seconds + zone) / 1000).uint(BigInt(fraction.padEnd(9, "0").slice(0, 9)));
  w.uint(interval).uint(whole(g.window)).bool(g.quarantine === "true");
  w.list(validators, (v) => w.bytes(utf8(v.name)).uint(v.power).raw(v.consensusKey).raw(v.nodeKey));
  w.list(applications, (a) => {
    w.name(text(a.name)).bool(a.singles_only === "true").list(members(a.issues), (asset) => w.name(text(asset)));
    w.list(entries(a.holdings).sort(([a], [b]) => compare(utf8(a), utf8(b))), ([asset, amount]) => w.name(asset).uint(whole(amount)));
    w.bytes(utf8(a.config ?? ""));
  });
  w.uint(whole(accounts.count)).raw(unhex(text(accounts.hash) || "0".repeat(64), 32));
  const founders = members(g.founders);
  const priced = (g.prices ?? "null") !== "null";
  if (founders.length || priced || applications.some((a) => whole(a.max_growth))) w.list(applications, (a) => w.uint(whole(a.max_growth)));
  if (founders.length || priced) w.list(founders, (founder) => w.raw(unhex(text(founder), 32)));
  if (priced) for (const name of priceNames) w.uint(whole(object(g.prices, ...priceNames)[name]));
  const [format, inner, outer] = [whole(g.format), hash(w.done()), new Writer()];
  wellFormed(format === 0n || (format >= 3n && format <= newestFormat), `the genesis has format ${format}, which this release cannot follow`);
  wellFormed(format > 0n || !operators.some((operator) => operator.some(Boolean)), "a validator's operator needs format 3");
  outer.raw(tag("G")).uint(0).uint(format).raw(inner).list(operators, (operator) => outer.raw(operator));

  return {
    hash: format ? hash(outer.done()) : inner, format: 1, firstFormat: Number(format), start: 0, network: text(g.network), window: Number(whole(g.window)), blockIntervalMs: Number(interval) / 1e6,
    validators, applications: applications.map((a) => ({ name: text(a.name), singlesOnly: a.singles_only === "true", suspended: false, legPrice: 0n })),
    prices: { byte: 0n, growth: 0n, node: 0n, row: 0n }, governors: [], additions: new Map(),
  };
}

export function decodeCharter(bytes: Uint8Array): Charter & { previous: Uint8Array } {
  return decode(bytes, (r) => {
    const uints = (length: number) => Array.from({ length }, () => r.uint());
    r.expect("A");
    const [previous, start, format, council, interval] = [r.raw(32), r.number(), r.uint(), r.raw(32), r.number(), r.bool()];
    wellFormed(format >= 2n, `a charter has format ${format}`);
    const governors = [council];
    const validators = r.list((): Validator => {
      const [name, power, consensusKey, nodeKey, operator, , , api] = [r.text(), r.uint(), r.raw(32), r.raw(32), r.raw(32), r.uint(), r.text(), r.text()];
      governors.push(nodeKey, operator);
      return { name, power, consensusKey, nodeKey, api };
    });
    const applications = r.list(() => {
      const [name, singlesOnly, , , , , schema, suspended, [, , legPrice]] =
        [r.name(), r.bool(), r.list(() => r.name()), r.list(() => [r.name(), r.uint()]), r.bytes(), r.uint(), r.raw(32), r.bool(), uints(6)];
      return { name, singlesOnly, suspended, schema: schema.some(Boolean) ? schema : undefined, legPrice };
    });
    const [byte, growth, row] = uints(4);
    r.bytes(); // the cashier
    const prices = { byte, growth, row, node: r.left ? r.uint() : 0n };
    if (format >= 3n) {
      governors.push(r.raw(32));
      r.raw(32 * applications.length); // the hashes of the configs
    }
    const additions = new Map(format >= 4n ? r.list(() => [r.uint(), r.bytes()] as const, 1024) : []);
    return {
      hash: hash(bytes), previous, start, format: Number(format), blockIntervalMs: interval / 1e6, validators, applications, prices,
      governors: governors.filter((a) => a.some(Boolean)), additions,
    };
  });
}

/** Throws if the charter has an addition that clients must understand, and this one does not. */
export function checkUnderstood({ additions, start, format }: Charter): void {
  const unknown = [...additions.keys()].find((addition) => addition % 2n === 1n && !knownTags.has(addition));
  if (unknown !== undefined) throw new UpgradeNeeded(`the charter from height ${start}, of format ${format}, has addition ${unknown}, which this release does not know`);
}

export const powerOf = (validators: Iterable<{ power: bigint }>): bigint => [...validators].reduce((sum, v) => sum + v.power, 0n);
