// Building the page. Every string becomes a text node or an attribute's value,
// and none is ever parsed as markup.

export const byId = id => document.getElementById(id);

// html('a.quiet', {href}, 'text', child) makes an element. The attributes may be
// left out, and children that are null or false are.
export const html = (name, ...rest) => make(tag => document.createElement(tag), name, rest);
export const svg = (name, ...rest) => make(tag => document.createElementNS('http://www.w3.org/2000/svg', tag), name, rest);

function make(create, name, rest) {
  const [tag, ...classes] = name.split('.');
  const element = create(tag);
  element.classList.add(...classes.filter(Boolean));
  if (rest[0]?.constructor === Object) {
    for (const [key, value] of Object.entries(rest.shift())) element.setAttribute(key, value);
  }
  element.append(...children(rest));
  return element;
}

// Anyone can write a memo or a call, so the characters that reorder the text around them are shown as escapes.
const inOrder = text => text.replace(/\p{Bidi_Control}/gu, c => `\\u${c.charCodeAt(0).toString(16).padStart(4, '0')}`);

const children = list => list.flat(Infinity).filter(child => child != null && child !== false).map(child => (typeof child === 'string' ? inOrder(child) : child));

// fill replaces an element's children, unless that would change nothing: a
// selection and a tooltip survive, and a screen reader hears no repeats.
export function fill(element, ...list) {
  const fresh = element.cloneNode();
  fresh.append(...children(list));
  if (!fresh.isEqualNode(element)) element.replaceChildren(...fresh.childNodes);
}

export const card = (...content) => html('section.card', content);
export const heightLink = h => html('a', {href: `#/height/${h}`}, number(h));
export const accountLink = address => html('a.code', {href: `#/account/${address}`, title: address}, `@${short(address)}`);

// readable shows a call or a value, with its addresses as links.
export const readable = text => html('code', text.split(/@([0-9a-f]{64})\b/).map((piece, i) => (i % 2 ? accountLink(piece) : piece)));

export const sum = list => list.reduce((a, b) => a + b, 0);
export const number = n => BigInt(n).toLocaleString('en');
export const plural = (n, noun) => `${number(n)} ${noun}${Number(n) === 1 ? '' : 's'}`;
export const rate = n => (n > 0 && n < 10 ? n.toFixed(1) : number(Math.round(n)));
export const percent = share => `${Math.round(100 * share)}%`;
export const short = hex => `${hex.slice(0, 6)}…${hex.slice(-6)}`;

export function duration(ms) {
  if (ms < 950) return `${Math.round(ms)} ms`;
  if (ms < 10_000) return `${(ms / 1000).toFixed(1)} s`;
  return ms < 120_000 ? `${Math.round(ms / 1000)} s` : `${Math.round(ms / 60_000)} min`;
}
