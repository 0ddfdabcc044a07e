// Whose precommits the certificates hold.

import {byId, fill, html, percent, sum} from './dom.js';

const counted = 30; // certificates
const maxNamed = 16; // more validators are shown as numbered tiles

// seated returns the validators that have power at a megablock's height, each with its slot.
function seated(network, m) {
  const powers = network.former?.findLast(era => m.height < era.below)?.powers;
  return network.validators.map(({name, power}, slot) => ({name, slot, power: powers?.[slot] ?? power})).filter(v => v.power > 0);
}

// quorum says in words who made a megablock.
export function quorum(network, m) {
  const all = seated(network, m);
  const power = sum(all.filter(v => m.signers.includes(v.slot)).map(v => v.power)) / sum(all.map(v => v.power));
  return `${m.signers.length} of ${all.length} validators, with ${percent(power)} of the power; ` +
    `proposed by ${network.validators[m.proposer]?.name}${m.round > 0 ? ` in round ${m.round}` : ''}`;
}

// signers returns an item for each validator, marked if it signed the last of the megablocks.
export function signers(network, megablocks) {
  const all = seated(network, megablocks.at(-1));
  const tiles = all.length > maxNamed;
  return all.map(({name, slot: i}) => {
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
  const silent = seated(network, last.at(-1)).filter(v => !last.some(m => m.signers.includes(v.slot))).map(v => v.name);
  fill(byId('silent'), last.length === counted && silent.length > 0 && `In none of the last ${counted}: ${silent.join(', ')}.`);
}

// showCharter says what is about to change, which applications are suspended, and which programs this node lacks.
export function showCharter(status) {
  const apps = status.applications ?? [];
  fill(byId('charter'), [
    ...(status.pending ?? []).map(change => `From height ${status.charterStart}, ${change}.`),
    ...apps.filter(app => app.suspended).map(app => `${app.name} is suspended.`),
    ...apps.filter(app => Number(app.rules ?? 0) > Number(app.newestRules ?? Infinity)).map(app => `This node lacks rules ${app.rules} of ${app.name}.`),
  ].join(' '));
}
