// The search box, and the views of a height, a transaction and state. The
// address's fragment names the view, so that each can be linked to.

import {accountLink, byId, card, fill, heightLink, html, number, plural, readable, short} from './dom.js';
import {compose} from './compose.js';
import {holdingKeys, withoutUnknownAssets} from './holdings.js';
import {accepts, endOfYear9999} from './label.js';
import * as node from './node.js';
import {call, drawAgain, get, persist} from './persist.js';
import {transactions} from './figures.js';
import {quorum, signers} from './signers.js';
import {historyOf, verifyHeight, verifyReads, verifyTransaction} from './verify.js';

let network;

export function startLookUps(of) {
  network = of;
  byId('search').addEventListener('submit', event => {
    event.preventDefault();
    const text = event.target.q.value.trim();
    if (location.hash === fragmentFor(text)) route();
    location.hash = fragmentFor(text);
  });
  addEventListener('hashchange', route);
  route();
}

function fragmentFor(text) {
  if (/^[0-9a-f]{64}$/i.test(text)) return `#/transaction/${text.toLowerCase()}`;
  if (/^\d[\d,]*$/.test(text)) return `#/height/${text.replaceAll(',', '')}`;
  if (/^(@|mb[pk]?1\w{58}$)/i.test(text)) return `#/account/${encodeURIComponent(text.replace(/^@/, ''))}`;
  return text && `#/state/${encodeURIComponent(text)}`;
}

const views = new Map(Object.entries({height, transaction, account, state, compose}));

const route = () => persist(draw);

async function draw(first) {
  const fragment = location.hash;
  const [path, query] = fragment.split('?');
  const [, name, subject = ''] = path.split('/');
  const view = views.get(name);
  const content = view && await (async () => view(decodeURIComponent(subject), new URLSearchParams(query)))()
    .catch(error => card(html('h1', 'Nothing to show'), html('p', error.message)));
  if (fragment !== location.hash) return; // a newer look-up has begun
  [byId('live').hidden, byId('detail').hidden] = [!!view, !view];
  fill(byId('detail'), html('a.back', {href: '#'}, '← Live'), content);
  if (first && query === undefined) scrollTo(0, 0);
}

const facts = pairs => html('dl', Object.entries(pairs).map(([name, value]) => value && [html('dt', name), html('dd', value)]));

// A bundle that was rejected is said to have aborted.
function outcome(t) {
  const tone = {applied: 'good', rejected: 'bad'}[t.state] ?? 'warn';
  return html(`span.state.${tone}`, t.state === 'rejected' && t.legs?.length > 1 ? 'aborted' : t.state);
}

async function height(subject, query) {
  const m = await get(`heights/${encodeURIComponent(subject)}`);
  if (m.height !== Number(subject)) throw new Error('The node has answered with another height.');
  const chosen = query.get('application') ?? '';
  const part = (name, label, singles, legs, root) => html(`tr.${name === chosen ? 'chosen' : ''}`,
    html('td', html('a', {href: `#/height/${m.height}?application=${name}`}, label)),
    html('td.count', singles), html('td.count', legs), html('td.wide.code.quiet', {title: root}, root && short(root)));
  return [
    card(
      html('div.heading', html('h1', `Height ${number(m.height)}`), html('nav',
        m.height > 1 && html('a', {href: `#/height/${m.height - 1}`}, '‹ Earlier'), html('a', {href: `#/height/${m.height + 1}`}, 'Later ›'))),
      facts({
        'Time': new Date(m.time).toISOString().replace('T', ' ').replace('Z', ' UTC'),
        'Settled': `${plural(transactions(m), 'transaction')}, with ${plural(m.bundles, 'bundle')} of which ${number(m.aborted)} aborted` +
          (m.unrun ? `; ${number(m.unrun)} never ran` : ''),
        'Root': html('code', m.root),
        'Signed by': [quorum(network, m), html('ul.signers', signers(network, [m]))],
      }), verifyHeight(m)),
    html('div.split',
      card(html('table.parts',
        html('tr', html('th', 'Sub-block'), html('th.count', 'Singles'), html('th.count', 'Legs'), html('th.wide', 'State root')),
        part('', 'bundles', '', '', ''),
        network.applications.map((name, i) => part(name, [name, m.behind[i] > 0 && html('small.warn', ' waiting')],
          number(m.singles[i]), number(m.legs[i]), m.roots[i])))),
      await listing(m.height, chosen, query)),
  ];
}

const gist = t => (t.legs?.length === 1 ? readable(t.legs[0].call) : t.legs?.map(leg => leg.application).join(' → '));

async function listing(h, application, query) {
  const [skip, failed] = [Math.max(0, parseInt(query.get('skip')) || 0), query.has('failed')];
  const parameters = (from, only) => `application=${encodeURIComponent(application)}&skip=${from}${only ? '&failed' : ''}`;
  const to = (text, from, only) => html('a', {href: `#/height/${h}?${parameters(from, only)}`}, text);
  const title = html('h2', application ? `Singles in ${application}` : 'Bundles');
  const found = await get(`heights/${h}/results?${parameters(skip, failed)}`).catch(error => error);
  if (found instanceof Error) return card(title, html('p.quiet', found.message));

  const end = skip + found.transactions.length;
  return card(
    html('div.heading', title, html('span.quiet', end > skip ? `${number(skip + 1)}–${number(end)} of ${number(found.total)}` : 'none'),
      html('nav', to(failed ? 'Show all' : 'Only failures', 0, !failed), skip > 0 && to('‹ First', 0, failed), end < found.total && to('Next ›', end, failed))),
    html('ul.listing', found.transactions.map(t => html('li',
      html('a.code', {href: `#/transaction/${t.id}`}, `…${t.id.slice(-8)}`), html('span.gist', gist(t)), outcome(t)))));
}

const withoutReceipt = {
  pending: () => 'It is ordered, and its receipt will follow.',
  pruned: () => 'This node has pruned the heights that may have settled it. Ask an archive.',
  unknown: t => (t.height < t.expiry ? `No height up to ${number(t.height)} has ordered it. A later one still may.` :
    'No height ordered it before its expiry, as far as this node knows.'),
};

// A key may be any bytes, so all but printable ASCII is escaped.
const keyText = base64 => atob(base64).replace(/[^ -[\]-~]/g, byte => `\\x${byte.charCodeAt(0).toString(16).padStart(2, '0')}`);

async function transaction(id) {
  const t = await get(`transactions/${encodeURIComponent(id)}`);
  if (t.id !== id.trim().toLowerCase()) throw new Error('The node has answered with another transaction.');
  const heading = html('div.heading', html('h1', t.legs?.length > 1 ? 'Bundle' : 'Transaction'), outcome(t));
  if (withoutReceipt[t.state]) {
    if (t.state === 'pending' || t.state === 'unknown' && t.height < t.expiry) drawAgain();
    return card(heading, facts({ID: html('code', t.id)}), html('p', withoutReceipt[t.state](t)),
      t.state === 'unknown' && html('p', 'If that is an address, see the account ', accountLink(t.id), '.'));
  }
  const [about, legs] = [html('div'), html('ol.legs')];
  const show = t => {
    fill(about, facts({
      'ID': html('code', t.id),
      'Sender': t.sender && accountLink(t.sender),
      'Reference': t.reference,
      'Idempotency key': t.key && html('code', html('bdi', keyText(t.key))),
      'Deadline': t.deadline && new Date(Math.min(t.deadline, Number(endOfYear9999) * 1000)).toISOString(),
      'Took effect': t.tookEffect && new Date(t.tookEffect).toISOString(),
      'Memo': t.memo && html('code', html('bdi', t.memo)),
      'Settled': ['at height ', heightLink(t.height), t.ordered < t.height && [', having waited since ', heightLink(t.ordered)]],
      'Charge': t.sender && html('span.charge', 'not known'),
      'Why': t.code && [t.state === 'rejected' && t.legs?.length > 1 && `At leg ${t.leg}, `, why(t), whatWasKept(t)],
    }));
    fill(legs, t.legs?.map((leg, i) => legOf(t, leg, i)));
  };
  const showCharge = (credit, showsRows) => credit === undefined ||
    fill(about.querySelector('.charge'), `${number(credit)} credit`, !showsRows && ', and the price of a row if the account had none yet');
  show(t);
  return [card(heading, about, verifyTransaction(t, network, showCharge, show)), t.legs && card(legs), await timeline(t.id)];
}

// timeline shows where a transaction's time went, if it was submitted to this node and that still remembers.
async function timeline(id) {
  const {steps} = await node.call('GetTimeline', {id}).catch(() => ({}));
  if (steps?.[0].kind !== 'KIND_RECEIVED') return undefined;
  const since = step => ((step.timeUnixUs - steps[0].timeUnixUs) / 1000).toFixed(1);
  return card(html('h2', 'Where its time went, by this node’s word'), steps.map(step => html('p', html('span.quiet', `${since(step)} ms `), step.text)));
}

// ABCI takes nothing back from a transaction that has run.
const whatWasKept = ({code}) => (code.startsWith('abci_') && code !== 'abci_screened' ?
  ' It may have spent a fee or a sequence.' : ' Nothing that it did was kept.');

const why = t => [html('bdi', t.reason), ' (', html('code.bad', t.code), ').'];

function legOf(t, leg, i) {
  const ran = t.state === 'applied' || !!leg.purse;
  const fate = t.state === 'applied' ? 'applied' : t.state === 'rejected' && i === t.leg ? 'rejected' : ran ? 'undone' : 'not run';
  return html(`li.${fate.replace(' ', '-')}`, html('span.step', i),
    html('div',
      html('p', html('strong', leg.application), ' ', html('span.fate', fate)),
      html('p', readable(leg.call)),
      fate === 'rejected' && html('p', 'Because ', why(t)),
      leg.party && html('p', html('span.quiet', 'Acts for '), accountLink(leg.party)),
      leg.events?.map(event => html('p', html('span.quiet', 'Emitted '), readable(event))),
      leg.returned && html('p', html('span.quiet', 'Returned '), readable(leg.returned)),
      leg.purse && purse(leg.purse)));
}

function purse({coins = [], obligations = []}) {
  return html('p.purse', html('span.quiet', 'Purse after'),
    coins.map(coin => html('span.coin', coin)),
    obligations.map(issuer => html('span.coin.owed', `obligation to ${issuer}`)),
    coins.length + obligations.length === 0 && html('span.coin.none', 'empty'));
}

function value(answer) {
  if (answer instanceof Error) return html('span.warn', answer.message);
  if (!answer.value) return html('span.quiet', 'no such key');
  if (!answer.valueText) return html('code', `base64 ${answer.value}`);
  if (answer.fields) return html('ol.fields.named', answer.fields.map(f => html('li', {title: f.value}, html('span.quiet', f.name), ' ', readable(f.text))));
  const fields = answer.valueText.match(/"(?:[^"\\]|\\.)*"|\S+/g);
  return html('ol.fields', fields.map(field => html('li', /^\d+$/.test(field) ? number(field) : readable(field))));
}

// query asks for a key or a call. As on the command line, a singles_only application
// is not given the kit's encoding, but the text itself, or the bytes that follow 0x.
function query(application, kind, text) {
  if (!network.singlesOnly?.includes(application)) return call('Query', {application, [`${kind}Text`]: text});
  const bytes = /^0x([0-9a-f]{2})+$/i.test(text) ? text.slice(2).match(/../g).map(pair => parseInt(pair, 16)) :
    new TextEncoder().encode(text.startsWith('"') ? JSON.parse(text) : text);
  return call('Query', {application, [kind]: btoa(String.fromCharCode(...bytes))});
}

// The node knows no application's keys. The page asks each for the one that is
// customary, and for its holdings. The view of state lets a person ask for any other.
async function account(typed, parameters) {
  if (!/^([0-9a-f]{64}|mb[pk]?1\w+)$/i.test(typed)) throw new Error('An account is mb1…, or @ and 64 hexadecimal digits. “megablock keys” lists your own.');
  const address = (await import('./client.js')).Address.parse(typed).hex;
  const asked = network.applications.filter(name => !network.singlesOnly?.includes(name));
  const holdings = await holdingKeys(network, asked, address);
  const reads = await Promise.all([...asked.map(application => ({application, key: `account @${address}`})), ...holdings.keys].map(async read => {
    const answer = await query(read.application, 'key', read.key).catch(error => error);
    const shown = html('div');
    const show = known => fill(shown, value(withoutUnknownAssets(network, known)));
    show(answer);
    return {...read, answer, shown, show};
  }));
  if (reads.length > 0 && reads.every(({answer}) => answer instanceof Error)) throw reads[0].answer;
  const found = name => {
    const own = reads.filter(({application}) => application === name);
    return [...own.filter(({answer}) => answer.value), ...own.filter(({answer}) => answer instanceof Error).slice(0, 1)];
  };
  const absent = asked.filter(name => found(name).length === 0);
  return [card(html('h1', 'Account'), html('p', html('code', `@${address}`)),
    html('dl', asked.map(name => found(name).length > 0 && [html('dt', name),
      html('dd', found(name).map(({shown, answer}) => [shown, answer.height && html('p.quiet', 'at height ', heightLink(answer.height))]))])),
    !holdings.whole && html('p.warn.note', 'Not all of this account’s history could be read, so it may hold further assets that applications have issued. ',
      'Search for one by its name, as in “ledger holding @… bonds-XS2”.'),
    html('p.quiet.note', 'These are the fields under the key “account @…”, and the holdings of each asset that the genesis or the account’s history names. ',
      absent.length > 0 && `There is none in ${absent.join(', ')}. `,
      'For another key or a query, search for an application’s name followed by it.'), verifyReads(reads)),
  history(address, parameters.get('before') ?? undefined)];
}

function history(address, before) {
  const body = html('div', html('p.quiet', 'Loading…'));
  historyOf(address, before).then(({entries, older, oldestHeight}) => fill(body,
    html('ul.listing', entries.map(t => html('li', html('a.code', {href: `#/transaction/${t.id}`}, `…${t.id.slice(-8)}`),
      html('span.gist', gist(t), t.memo && html('span.quiet', ' ', html('bdi', t.memo))), heightLink(t.height), outcome(t)))),
    html('p.quiet.note', entries.length > 0 ? 'Each entry is verified. That none is left out is this node’s word. ' : 'Nothing here. ',
      older ? html('a', {href: `#/account/${address}?before=${older}`}, 'Older ›') : `This node keeps the heights from ${number(oldestHeight)} on.`)),
  error => fill(body, html('p.warn', error.message)));
  return html('section.card', {id: 'history', 'data-before': before ?? ''}, html('h2', 'History'), body);
}

async function state(text) {
  const [, application, question] = text.match(/^(\S+)\s+(.+)$/) ?? [];
  if (!network.applications.includes(application)) {
    throw new Error('Search for a height, a transaction’s ID, @ and an address, or an application’s name followed by a key or a query.');
  }
  const read = await query(application, 'key', question);
  let answer = read;
  if (!answer.value) answer = await query(application, 'call', question).catch(error => error);
  if (!answer.value && await mayBeAKey(application, question) && answer.cause === 'invalid_argument') answer = read;
  const shown = html('div', value(answer));
  return card(html('h1', application), facts({Asked: readable(question), Answer: shown, Height: answer.height && heightLink(answer.height)}),
    answer === read && !network.singlesOnly?.includes(application) && verifyReads([{application, key: question, answer, show: proven => fill(shown, value(proven))}]));
}

// mayBeAKey is false for a question that only a named query takes.
// It fails if the application's schema has no table or query by the question's first word, or none that takes the rest.
async function mayBeAKey(application, question) {
  const {schema} = await call('GetSchema', {application}).catch(() => ({}));
  if (!schema) return true;
  const {tables = [], queries = []} = JSON.parse(schema);
  const [asked, names] = [question.split(/\s/)[0], [...tables, ...queries].map(entry => entry.name)];
  if (!names.includes(asked)) throw new Error(`${application} has no table or query “${asked}”. It has: ${names.join(', ')}.`);
  const [entries, {values}] = [[...tables, ...queries].filter(({name}) => name === asked), (await import('./client.js')).parseCall(question)];
  const takers = entries.filter(entry => accepts(entry, values));
  if (takers.length > 0) return takers.some(entry => tables.includes(entry));
  const usage = [asked, ...(entries[0].arguments ?? []).map(({name, type}) => `${name}:${type}`)].join(' ');
  throw new Error(`That is written “${usage}”.${usage.includes(':address') ? ' An address begins with @.' : ''}`);
}
