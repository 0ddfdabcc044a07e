// Whose precommits the certificates hold.

import {byId, fill, html, percent, sum} from './dom.js';

const counted = 30; // certificates
const maxNamed = 16; // more validators are shown as numbered tiles

// quorum says in words who made a megablock.
export function quorum(network, m) {
  const power = sum(m.signers.map(i => network.validators[i].power)) / sum(network.validators.map(v => v.power));
  return `${m.signers.length} of ${network.validators.length} validators, with ${percent(power)} of the power; ` +
    `proposed by ${network.validators[m.proposer].name}${m.round > 0 ? ` in round ${m.round}` : ''}`;
}

// signers returns an item for each validator, marked if it signed the last of the megablocks.
export function signers(network, megablocks) {
  const tiles = network.validators.length > maxNamed;
  return network.validators.map(({name}, i) => {
    const signed = megablocks.map(m => m.signers.includes(i));
    const count = signed.filter(Boolean).length;
    const record = signed.length > 1 ? `${count} of ${signed.length}` : count ? 'signed' : 'missing';
    const state = signed.at(-1) ? 'signed' : count === 0 && signed.length === counted ? 'silent' : '';
    return tiles ? html(`li.tile.${state}`, {title: `${name}: ${record}`}, i) :
      html(`li.${state}`, html('span.name', name), html('span.quiet', record),
        signed.length > 1 && html('span.ticks', signed.map(yes => html(yes ? 'i.signed' : 'i'))));
  });
}

export function showSigners(network, megablocks) {
  if (megablocks.length === 0) return;
  fill(byId('quorum'), quorum(network, megablocks.at(-1)));
  const last = megablocks.slice(-counted);
  fill(byId('signers'), signers(network, last));
  const silent = network.validators.filter((_, i) => !last.some(m => m.signers.includes(i))).map(v => v.name);
  fill(byId('silent'), last.length === counted && silent.length > 0 && `In none of the last ${counted}: ${silent.join(', ')}.`);
}
