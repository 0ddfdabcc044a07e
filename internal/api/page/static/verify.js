// Checks what the node has said against the validators' signatures, with the TypeScript client. The
// page and the genesis come from the same node, so each verdict names the genesis, for the reader to compare.

import {fill, html, short} from './dom.js';
import {label} from './label.js';
import {call, noteFailure} from './persist.js';

const limits = {timeoutMs: 6000};
let connection;

// connect loads the client when a view first needs it.
export function connect() {
  connection ??= Promise.all([import('./client.js'), fetch('genesis.json').then(reply => reply.text())]).then(([sdk, text]) => ({
    sdk, founding: JSON.parse(text), client: new sdk.Client({genesis: sdk.parseGenesis(text), endpoints: [{url: new URL('.', location.href).href}]}),
  }));
  connection.catch(() => { connection = undefined; });
  return connection;
}

class Mismatch extends Error {}

function expectSame(pairs) {
  for (const [what, [shown, proven]] of Object.entries(pairs)) {
    if (String(shown ?? '') !== String(proven ?? '')) throw new Mismatch(`the proven ${what} is “${proven ?? ''}”, and the node says “${shown ?? ''}”.`);
  }
}

// verdict is a line that is filled in once a check has said what it has verified.
function verdict(check) {
  const line = html('p.proof.note', html('span.quiet', 'Verifying…'));
  const say = (tone, word, ...rest) => fill(line, html(`strong.${tone}`, word), ' ', rest);
  connect().then(async connected => {
    const genesis = connected.sdk.hex(connected.client.genesis.hash);
    say('good', 'Verified', html('span.quiet', 'from the genesis ', html('code', {title: genesis}, short(genesis)), `: ${await check(connected)}.`));
  }).catch(noteFailure).catch(error => (error instanceof Mismatch ? say('bad', 'False:', html('bdi', error.message)) : say('warn', 'Not verified:', html('bdi', error.message))));
  return line;
}

export const verifyHeight = m => verdict(async ({sdk, client}) => {
  const {time, combined, applications} = await client.roots({height: m.height, ...limits});
  expectSame({time: [m.time, time], root: [m.root, sdk.hex(combined)]});
  applications.forEach(({state}, i) => expectSame({'state root': [m.roots[i] || '0'.repeat(64), sdk.hex(state)]}));
  return 'the time and the roots';
});

// printable escapes what could hide or reorder the text around it.
const printable = text => text.replace(/[\p{C}\p{Zl}\p{Zp}]/gu, c => `\\u${c.codePointAt(0).toString(16).padStart(4, '0')}`);

// sameCall pairs two spellings of a call, which are the same if they have the same encoding. It only serves to name a liar,
// since the proven one is shown in the end. So it passes over what the node has cut short, or quoted in a way of its own,
// as it does a text that is not UTF-8.
function sameCall(sdk, shown, proven) {
  const respell = text => text.match(/"(?:[^"\\]|\\.)*"|\S+/g)?.map(word => sdk.showValue(sdk.parseCall(`_ ${word}`).values[0])).join(' ');
  try {
    return shown.endsWith('…') || /^0x\w*$|\uFFFD/.test(proven) ? [] : [respell(shown), respell(proven)];
  } catch {
    return [];
  }
}

export const bytesOf = base64 => Uint8Array.from(atob(base64), c => c.charCodeAt(0));

// provenBody returns the transaction of a receipt. A node that serves no history, as without a quorum, has sent its bytes.
async function provenBody(sdk, client, t, receipt) {
  const checked = bytes => {
    const {id, body} = sdk.decodeTransaction(bytesOf(bytes));
    expectSame({ID: [id, receipt.id]});
    return body;
  };
  if (t.bytes) return checked(t.bytes);
  const page = await client.history({account: sdk.Address.parse(t.sender)}, {cursor: sdk.cursorOf(receipt), limit: 1, ...limits})
    .catch(error => (error.code === 'OUT_OF_SCOPE' ? undefined : Promise.reject(error)));
  // A member may see a payment to itself, and not the history of its sender.
  if (!page) return checked((await call('GetReceipts', {ids: [t.id], withTransactions: true})).fates[0].transaction ?? '');
  const [entry] = page.entries;
  if (entry?.receipt.id !== t.id) throw new Error('the transaction is not in the history of that sender.');
  return entry.transaction;
}

// verifyTransaction has the calls and the memo drawn again from the proven bytes.
export const verifyTransaction = (t, network, showCharge, showProven) => verdict(async ({sdk, client}) => {
  const receipt = await client.receipt(t.id, limits);
  if (typeof receipt === 'string') throw new Error(`the node has no receipt, and calls the transaction ${receipt}.`);
  const {status, leg = 0, code, reason} = receipt.outcome;
  expectSame({outcome: [t.state, status], height: [t.height, receipt.height], leg: [t.leg ?? 0, leg], code: [t.code, code], reason: [t.reason, reason]});
  if (!t.sender || status === 'refused' || status === 'expired') return 'the outcome. The rest is this node’s word';

  const body = await provenBody(sdk, client, t, receipt);
  const {sender, reference, legs, memo} = body;
  expectSame({'sender': [t.sender, sender.hex], 'reference': [t.reference, reference], 'number of legs': [t.legs?.length, legs.length]});
  expectSame({
    'idempotency key': [t.key, body.once && btoa(String.fromCharCode(...body.once.key))],
    'deadline': [t.deadline, body.once && Number(body.times.notAfter)],
    'time of effect': [t.tookEffect, t.tookEffect && status === 'applied' ? (await client.timeOf(receipt)).getTime() : undefined],
  });
  // The node shows a call with its fed values, and only the receipt of a transaction that applied has those.
  const kit = legs.every(({application, feeds}) => !network.singlesOnly?.includes(application) && (status === 'applied' || feeds.length === 0));
  const fed = (word, from, value) => (from ? sdk.showValue(sdk.decodeValues(receipt.outputs[from].values[value])[0]) : word);
  const calls = legs.map(leg => kit && sdk.showLeg(leg).replace(/"(?:[^"\\]|\\.)*"|%(\d+)\.(\d+)/g, fed));
  legs.forEach((proven, i) => expectSame({
    party: [t.legs[i].party ?? t.sender, (proven.party?.account ?? sender).hex],
    application: [t.legs[i].application, proven.application],
    call: kit ? sameCall(sdk, t.legs[i].call, calls[i]) : [],
  }));
  showProven({
    ...t, memo: memo.length > 0 && printable(JSON.stringify(sdk.textOf(memo))),
    legs: t.legs.map((leg, i) => ({...leg, call: kit ? printable(calls[i]) : leg.call})),
  });
  client.charge(receipt, body, limits).catch(noteFailure).then(credit => showCharge(credit, client.showsRows(receipt, body)), () => {});
  return `${kit ? 'the outcome, the parties and the calls' : 'the outcome and the parties'}, with any memo. The rest is this node’s word`;
});

// provenSchema returns an application's schema if the charter has it, or else null.
async function provenSchema(client, application) {
  const {schema, verified} = await client.schema(application, limits).catch(noteFailure).catch(() => ({}));
  return verified ? schema : null;
}

function issuerOf({founding, client}, asset) {
  const listed = founding.applications.find(({issues}) => issues?.includes(asset));
  return (listed ?? client.charter.applications.find(({name}) => name === /^(.+)-[^-]+$/.exec(asset)?.[1]))?.name;
}

// verifyReads has each value drawn again from the proven bytes and the charter's schema.
export const verifyReads = reads => verdict(async connected => {
  const {sdk, client} = connected;
  const unread = new Set(reads.filter(({answer}) => answer instanceof Error).map(({application}) => application));
  const showValue = value => printable(sdk.showValue(value));
  await Promise.all(reads.filter(({answer}) => !(answer instanceof Error)).map(async ({application, key, answer, show}) => {
    const asked = sdk.parseCall(key);
    const row = {...sdk.row(application, asked.name, ...asked.values), decode: bytes => bytes};
    const {value: bytes = new Uint8Array()} = await client.read(row, {height: Number(answer.height), ...limits});
    const values = answer.valueText ? sdk.decodeValues(bytes) : [];
    const [what, valueText] = [`value in ${application}`, values.map(showValue).join(' ')];
    expectSame({[what]: sameCall(sdk, answer.valueText ?? '', values.map(sdk.showValue).join(' '))});
    expectSame({[what]: [sdk.hex(bytesOf(answer.value ?? '')), sdk.hex(bytes)]});
    if (values.length === 0) return;
    const fields = await label(await provenSchema(client, application) ?? {}, asked, values, showValue, asset => {
      const issuer = issuerOf(connected, asset);
      return issuer && issuer !== application ? provenSchema(client, issuer) : undefined;
    });
    // Honest nodes may quote a text in another way, or know an issuer's decimals that no charter has.
    const isPlain = field => /^-?[\d.,]+( [\w-]+)?$/.test(field?.text);
    fields?.forEach((field, i) => isPlain(field) && isPlain(answer.fields?.[i]) && expectSame({[what]: [answer.fields[i].text, field.text]}));
    show({value: answer.value, valueText, fields});
  }));
  if (unread.size > 0) throw new Error(`${[...unread].join(', ')} could not be read.`);
  return 'each value, and each absence';
});

// historyOf gives a page of an account's history, newest first, in the shape of the node's own listings.
export async function historyOf(address, before) {
  const {sdk, client} = await connect();
  const page = await client.history({account: sdk.Address.parse(address)}, {cursor: before, newestFirst: true, ...limits}).catch(noteFailure);
  const entries = page.entries.map(({transaction, receipt}) => ({
    id: receipt.id, height: receipt.height, state: receipt.outcome.status, memo: sdk.textOf(transaction.memo),
    legs: transaction.legs.map(leg => ({application: leg.application, call: sdk.showLeg(leg)})),
  }));
  return {entries, older: !page.done && page.next, oldestHeight: page.oldestHeight};
}
