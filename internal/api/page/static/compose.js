// Composing and sending a bundle, on the network of “megablock dev”. It is offered nowhere else,
// because a key with real money does not belong in a page that a node serves.

import {byId, card, fill, html} from './dom.js';
import {call} from './persist.js';
import {connect} from './verify.js';

const isDev = status => status.network === 'dev';

export const offerComposing = status => { byId('compose').hidden = !isDev(status); };

const example = 'ledger withdraw USD 5000000\nexchange swap 0 USD all 1\nledger deposit @me EUR all';
let form; // is kept, so that the key and the legs are still there for the next

export async function compose() {
  if (!isDev(await call('GetStatus', {}))) throw new Error('The page sends transactions only on the network of “megablock dev”.');
  if (!form) {
    const field = (label, input) => html('label', html('span.quiet', label), input);
    form = html('form.compose',
      field('The sender’s key, such as keys/accounts/alice.key in the home that dev printed. It stays in this tab.', html('input', {name: 'key', type: 'file', required: ''})),
      field('Legs, one on each line. @me is the sender.', html('textarea.code', {name: 'legs', rows: 5, spellcheck: false, required: ''}, example)),
      field('Memo', html('input', {name: 'memo', autocomplete: 'off'})),
      html('button', {name: 'send'}, 'Sign and send'), html('output.bad', {name: 'trouble'}));
    form.addEventListener('submit', event => {
      event.preventDefault();
      form.send.disabled = true;
      fill(form.trouble);
      send().catch(error => fill(form.trouble, error.message)).finally(() => { form.send.disabled = false; });
    });
  }
  return card(html('h1', 'Send a bundle'), form);
}

async function send() {
  const {sdk, client} = await connect();
  const [file] = form.key.files;
  const seed = await file.slice(0, 1024).text();
  if (!/^\s*[0-9a-f]{64}\s*$/i.test(seed)) throw new Error(`${file.name} is not a key’s file, which holds 64 hexadecimal digits.`);
  const key = new sdk.Key(seed);
  const legs = form.legs.value.split('\n').filter(line => line.trim()).map(line => {
    const [, application, text] = line.trim().match(/^(\S+)\s*(.*)$/);
    const {name, values} = sdk.parseCall(text.replace(/"(?:[^"\\]|\\.)*"|@me\b/g, word => (word === '@me' ? `@${key.address.hex}` : word)));
    return sdk.leg(application, name, ...values);
  });
  const receipt = await client.submit({key, legs, memo: form.memo.value});
  location.hash = `#/transaction/${receipt.id}`;
}
