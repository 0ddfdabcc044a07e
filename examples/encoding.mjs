// What a sender needs of docs/reference/encoding.md, on the standard library of Node.js 18.
import { createHash } from "node:crypto";

export const join = (...parts) => Buffer.concat(parts.flat().map((part) => Buffer.from(part)));
export const hex = (digits) => Buffer.from(digits, "hex");

// Primitives. Amounts have 64 bits, so every integer is a BigInt.
export const u64be = (n) => hex(n.toString(16).padStart(16, "0"));
const uint = (n) => (n < 128n ? Buffer.of(Number(n)) : join(Buffer.of(Number(n & 127n) | 128), uint(n >> 7n)));
export const bytes = (data) => join(uint(BigInt(Buffer.byteLength(data))), data);
export const list = (items) => join(uint(BigInt(items.length)), items);

// Calls.
export const number = (n) => join(Buffer.of(1), uint(n));
export const text = (s) => join(Buffer.of(2), bytes(s));
export const address = (digits) => join(Buffer.of(3), hex(digits));
export const leg = (application, method, ...values) => join(bytes(application), bytes(join(bytes(method), values)));

// parseGenesis leaves every number as its digits, which JSON.parse would round,
// and each application's config as its text, which is hashed as it is spelt.
function parseGenesis(json) {
  const tokens = json.match(/"(?:[^"\\]|\\.)*"|[\w.+-]+|\S/g);
  let depth = 0;
  for (let i = 0; i < tokens.length; i++) {
    if (depth === 3 && tokens[i - 2] === '"config"' && tokens[i - 1] === ":") {
      let end = i + 1;
      for (let open = nesting(tokens[i]); open > 0; end++) open += nesting(tokens[end]);
      tokens.splice(i, end - i, JSON.stringify(tokens.slice(i, end).join("")));
    } else if (/^\d/.test(tokens[i])) {
      tokens[i] = `"${tokens[i]}"`;
    }
    depth += nesting(tokens[i]);
  }
  return JSON.parse(tokens.join(""));
}

const nesting = (token) => ({ "{": 1, "[": 1, "}": -1, "]": -1 })[token] ?? 0;
const bool = (set) => Buffer.of(set ? 1 : 0);
const integer = (digits) => uint(BigInt(digits));

function time(rfc3339) {
  const [, whole, fraction = "", zone] = rfc3339.match(/^(.{19})(?:\.(\d+))?(.+)$/);
  return join(integer(Date.parse(whole + zone) / 1000), integer(fraction.padEnd(9, "0")));
}

function duration(spelt) {
  const nanoseconds = { h: 3600e9, m: 60e9, s: 1e9, ms: 1e6, us: 1e3, µs: 1e3, ns: 1 };
  const parts = [...spelt.matchAll(/([\d.]+)([^\d.]+)/g)];
  return integer(parts.reduce((sum, [, count, unit]) => sum + Math.round(count * nanoseconds[unit]), 0));
}

const validator = (v) => join(bytes(v.name ?? ""), integer(v.power), hex(v.consensus_key), hex(v.node_key));

function application({ name, singles_only, issues = [], holdings = {}, config = "" }) {
  const held = Object.keys(holdings).sort().map((asset) => join(bytes(asset), integer(holdings[asset])));
  return join(bytes(name), bool(singles_only), list(issues.map(bytes)), list(held), bytes(config));
}

// genesisHash takes the text of a genesis.json.
export function genesisHash(json) {
  const g = parseGenesis(json);
  const { count = 0, hash = "00".repeat(32) } = g.accounts ?? {};
  const growths = g.applications.map((a) => a.max_growth ?? 0);
  const founders = g.founders ?? [];
  const prices = g.prices ? ["byte", "leg", "growth", "row", "public_rate", "founder_rows", "founder_rate", "founder_credit"] : [];
  const founded = founders.length || prices.length;
  const encoded = join(
    "G", bytes(g.network), time(g.time), duration(g.block_interval), integer(g.window), bool(g.quarantine),
    list(g.validators.map(validator)), list(g.applications.map(application)), integer(count), hex(hash),
    ...(founded || growths.some((growth) => BigInt(growth) > 0n) ? [list(growths.map(integer))] : []),
    ...(founded ? [integer(founders.length), hex(founders.join(""))] : []),
    ...prices.map((name) => integer(g.prices[name] ?? 0)),
  );
  const inner = createHash("sha256").update(encoded).digest();
  if (!g.format) return inner;
  const operators = g.validators.map((v) => hex(v.operator ?? "00".repeat(32)));
  return createHash("sha256").update(join("G", integer(0), integer(g.format), inner, list(operators))).digest();
}
