// The node's phase, its alarms, and its progress in catching up.

import {byId, duration, fill, html, number, plural, short} from './dom.js';

const phases = {
  PHASE_STARTING: ['Starting', 'warn'],
  PHASE_RESTORING: ['Restoring a snapshot', 'warn'],
  PHASE_REPLAYING: ['Catching up', 'warn'],
  PHASE_LIVE: ['Live', 'good'],
  PHASE_DISSENTING: ['Dissenting', 'bad'],
  PHASE_STALLED: ['Stalled', 'bad'],
  PHASE_DEGRADED: ['Degraded', 'warn'],
};

const notice = (tone, title, ...text) => html(`div.notice.${tone}`, html('strong', title), ...text);
const sentence = text => text && `${text[0].toUpperCase()}${text.slice(1)}.`;

function setPhase(text, tone) {
  byId('phase').className = `state ${tone}`;
  fill(byId('phase'), text);
}

export class Health {
  #behindFrom; // the height at which this page first saw the node behind

  // show returns whether the node is at the tip of a chain that moves.
  show(status, newsError) {
    const flowing = ['PHASE_LIVE', 'PHASE_DEGRADED', 'PHASE_DISSENTING'].includes(status.phase) && !status.stall;
    const behind = ['PHASE_RESTORING', 'PHASE_REPLAYING'].includes(status.phase);
    this.#behindFrom = behind ? this.#behindFrom ?? Number(status.height ?? 0) : undefined;

    const name = `${status.network} · ${status.validator ?? 'follower'}`;
    document.title = `${name} · Megablock`;
    document.body.classList.toggle('stale', !!newsError);
    fill(byId('identity'), name);
    fill(byId('release'), status.release && `Release ${status.release}.`);
    setPhase(...(phases[status.phase] ?? ['Unknown', 'warn']));
    fill(byId('notices'),
      status.disagreements?.map(disagreement),
      newsError && notice('warn', 'No news of megablocks', html('span', sentence(newsError.message))),
      behind && this.#progress(status),
      status.phase === 'PHASE_STARTING' && notice('warn', 'Starting', html('span', sentence(status.detail))),
      status.phase === 'PHASE_DEGRADED' && notice('warn', 'Degraded', html('span', `This node serves the other applications: ${status.detail}.`)),
      status.stall && notice('bad', `No megablock for ${duration(Number(status.stall.waitedMs))}`,
        html('span', `This node is connected to ${plural(status.peers ?? 0, 'other validator')}.`)),
      ['PHASE_LIVE', 'PHASE_STALLED'].includes(status.phase) && !!status.validator && !status.voting && notice('warn', 'Not voting', html('span', sentence(status.detail))),
      status.equivocations?.map(e => notice('warn', `${e.validator} signed twice`,
        html('span', `Two ${e.kind}s at height ${number(e.height ?? 0)}, round ${e.round ?? 0}.`))));
    return flowing;
  }

  showSilence(error) {
    this.showTrouble('No answer', 'The node does not answer', `${sentence(error.message)} The page keeps trying.`);
  }

  showTrouble(phase, title, text) {
    document.body.classList.add('stale');
    setPhase(phase, 'bad');
    fill(byId('notices'), notice('bad', title, html('span', text)));
  }

  #progress(status) {
    const [height, goal] = [Number(status.height ?? 0), Number(status.networkHeight ?? 0)];
    const done = Math.max(0, height - this.#behindFrom);
    return notice('warn', phases[status.phase][0],
      html('span', `Height ${number(height)} of ${number(goal)}`,
        status.timeLeftMs && `, about ${duration(Number(status.timeLeftMs))} left`, '. ', sentence(status.detail)),
      html('progress', {value: done, max: Math.max(1, goal - this.#behindFrom), 'aria-label': 'Progress'}));
  }
}

function disagreement(d) {
  const [title, meaning] = {
    KIND_DISPUTE: [`${d.application} is disputed`, 'No result can reach two thirds of the power'],
    KIND_SPLIT: [`The validators are split on ${d.application}`, 'Their results differ, and none has two thirds of the power'],
  }[d.kind] ?? [`This node dissents on ${d.application}`, 'Its result differs from the committed one'];
  return notice('bad', title,
    html('span',
      meaning,
      d.height && ` at height ${number(d.height)}`, '.',
      d.transaction && [' It first differs on ', html('a.code', {href: `#/transaction/${d.transaction}`}, short(d.transaction)), '.'],
      d.evidence && [' The evidence is in ', html('code', d.evidence), '.']));
}
