// Names proven values by a schema, as docs/reference/schemas.md says.

const amountDecimals = 6;
export const endOfYear9999 = 253402300799n;

function fits({type, size}, value) {
  if (typeof value === 'bigint') return ['number', 'portion', 'list'].includes(type) || (type === 'integer' && value < 2n ** 63n);
  if (typeof value !== 'string') return value instanceof Uint8Array ? type === 'bytes' && (!size || size === value.length) : type === 'address';
  return type === 'text' || {portion: /^all$/, bool: /^(true|false)$/, integer: /^-[1-9]\d*$/}[type]?.test?.(value);
}

// flatten takes the fields' values from the front of a list, and gives each its unit. It returns nothing unless they fit.
function flatten(fields, values, prefix = '', around = () => {}) {
  const flat = [];
  const find = name => flat.find(f => f.name === prefix + name)?.value ?? around(name);
  for (const field of fields) {
    const value = values.shift();
    if (value === undefined && field.since && !prefix) continue;
    if (value === undefined || !fits(field, value)) return undefined;
    flat.push({...field, name: prefix + field.name, value, unitOf: () => field.unit_of && find(field.unit_of)});
    for (let i = 0; field.type === 'list' && field.of?.length > 0 && i < value; i++) {
      const element = flatten(field.of, values, `${prefix}${field.name}.${i}.`, find);
      if (!element) return undefined;
      flat.push(...element);
    }
  }
  return flat;
}

// accepts reports whether some values are all that a table or a query takes.
export function accepts({untyped, arguments: fields = []}, values) {
  const rest = [...values];
  return untyped || (flatten(fields, rest) && rest.length === 0);
}

// decimal shows every digit that is not a trailing zero, and at least two behind the point.
function decimal(n, decimals = 0) {
  if (n < 0n) return `-${decimal(-n, decimals)}`;
  const digits = String(n).padStart(decimals + 1, '0');
  return decimals ? `${digits.slice(0, -decimals)}.${digits.slice(-decimals).replace(/(?<=..)0+$/, '')}` : digits;
}

// label returns the fields of a key's record, or nothing unless the schema describes it. issuerOf gives the
// schema of an asset's issuer if that is another application, or null if that has none.
export async function label(schema, key, values, show, issuerOf) {
  const table = schema.tables?.find(({name}) => name === key.name);
  const rest = [...values];
  const given = flatten(table?.arguments ?? [], [...key.values]);
  const fields = flatten(table?.values ?? [], rest, '', name => given?.find(f => f.name === name)?.value);
  if (!fields?.length || rest.length > 0) return undefined;
  const text = async ({type, value, decimals, unit = '', unitOf}) => {
    if (typeof value !== 'bigint' && type !== 'integer') return show(value);
    const [n, asset] = [BigInt(value), unitOf()];
    if (!asset && unit === 'time') return n > 0n && n <= endOfYear9999 ? new Date(Number(n) * 1000).toISOString().replace('.000', '') : String(n);
    const issuer = asset && decimals === amountDecimals ? await issuerOf(asset) : undefined;
    if (issuer === null) return `${n} units of ${show(asset)}`;
    return `${decimal(n, issuer ? issuer.asset_decimals : decimals)} ${asset ? show(asset) : unit}`.trim();
  };
  return Promise.all(fields.map(async field => ({name: field.name, value: show(field.value), text: await text(field)})));
}
