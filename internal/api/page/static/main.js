// Polls the node while the page is visible, and hands what it hears to the parts.

import {byId} from './dom.js';
import {call, get} from './node.js';
import {Board} from './board.js';
import {offerComposing} from './compose.js';
import {Figures} from './figures.js';
import {Health} from './health.js';
import {showCharter, showSigners} from './signers.js';
import {startLookUps} from './lookup.js';

const pollMs = 1000;
const keptMegablocks = 1200; // a minute of the fastest chain

const pause = () => new Promise(resolve => setTimeout(resolve, pollMs));
const health = new Health();
// An exception may end the polling, and a frozen page must not go on saying "Live".
addEventListener('error', event => health.showTrouble('Broken', 'The page has failed', `${event.message}. Reload it.`));

async function connect() {
  for (;; await pause()) {
    try {
      return await get('network');
    } catch (error) {
      health.showSilence(error);
    }
  }
}

const network = await connect();
const board = new Board(network);
const figures = new Figures();
let megablocks = []; // oldest first, and without gaps
let genesis;
let charter; // the start of the newest that network shows

function show(status, news) {
  if ((genesis ??= status.genesisHash) !== status.genesisHash) location.reload(); // another network has the port now
  if (charter !== status.charterStart) {
    get('network').then(now => { Object.assign(network, now); charter = status.charterStart; }, () => {});
  }
  showCharter(status);
  offerComposing(status);
  const follows = news.megablocks.length === 0 || news.megablocks[0].height === megablocks.at(-1)?.height + 1;
  megablocks = [...(follows ? megablocks : []), ...news.megablocks].slice(-keptMegablocks);

  const flowing = health.show(status);
  const current = flowing ? megablocks : [];
  figures.show(status, current, news.latency);
  board.showRows(status, current);
  if (!board.held) board.showColumns(megablocks);
  showSigners(network, megablocks);
}

// An alarm must show even if history cannot be read.
function showStatusAlone(status, error) {
  health.show(status, error);
  board.showRows(status, []);
}

byId('hold').addEventListener('click', event => {
  board.held = !board.held;
  event.target.setAttribute('aria-pressed', board.held);
});
startLookUps(network);

for (;; await pause()) {
  if (document.hidden) continue;
  const asked = [call('GetStatus', {}), get(`recent/${megablocks.at(-1)?.height ?? 0}`)];
  const [status, news] = await Promise.all(asked.map(answer => answer.catch(error => error)));
  if (status instanceof Error) health.showSilence(status);
  else if (news instanceof Error) showStatusAlone(status, news);
  else show(status, news);
}
