// Height, throughput and latency, each over the last ten seconds.

import {byId, duration, fill, html, number, percent, rate, sum, svg} from './dom.js';

const spanMs = 10_000;
const trendPoints = 60;

// lately returns the megablocks of the last span, and the seconds that they took.
export function lately(megablocks) {
  const newest = megablocks.at(-1);
  const start = Math.max(0, megablocks.findLastIndex(m => m.time <= newest.time - spanMs));
  const list = megablocks.slice(start + 1);
  const seconds = list.length ? (newest.time - megablocks[start].time) / 1000 : 0;
  return {list, seconds, perSecond: count => (seconds > 0 ? sum(list.map(count)) / seconds : null)};
}

export const transactions = m => sum(m.singles) + m.bundles + m.unrun;

// quantile interpolates in what one histogram has counted since an earlier one.
function quantile(q, now, before) {
  const rank = q * (now.total - before.total);
  if (!(rank > 0)) return null;
  const within = now.within.map((n, i) => n - before.within[i]);
  const i = within.findIndex(n => n >= rank);
  if (i < 0) return now.boundsMs.at(-1);
  const [low, below] = [now.boundsMs[i - 1] ?? 0, within[i - 1] ?? 0];
  return low + (now.boundsMs[i] - low) * (rank - below) / (within[i] - below);
}

// trend draws values from zero up, so that noise looks like noise.
function trend(values) {
  const top = 1.15 * Math.max(...values, Number.MIN_VALUE);
  const points = values.map((value, i) => `${100 * i / (values.length - 1)},${30 - 29 * value / top}`).join(' ');
  return svg('svg.trend', {viewBox: '0 0 100 31', preserveAspectRatio: 'none', 'aria-hidden': true},
    values.length > 1 && [svg('polygon', {points: `0,31 ${points} 100,31`}), svg('polyline', {points})]);
}

export class Figures {
  #histograms = []; // with when each came, oldest first
  #trends = {};

  show(status, megablocks, histogram) {
    const now = performance.now();
    this.#histograms = [...this.#histograms.filter(h => now - h.at <= spanMs && h.total <= histogram.total), {...histogram, at: now}];
    const [p50, p99] = [0.5, 0.99].map(q => quantile(q, histogram, this.#histograms[0]));
    const {list, seconds, perSecond} = lately(megablocks);
    const interval = seconds > 0 ? 1000 * seconds / list.length : null;
    const [all, bundles] = [perSecond(transactions), perSecond(m => m.bundles)];

    fill(byId('figures'),
      this.#figure('Height', interval, number(status.height ?? 0), '', interval === null ? '' : `one every ${duration(interval)}`),
      this.#figure('Throughput', all, all === null ? '–' : rate(all), 'tx/s', 'singles and bundles'),
      this.#figure('Bundles', bundles, bundles === null ? '–' : rate(bundles), '/s',
        bundles ? `${percent(perSecond(m => m.aborted) / bundles)} aborted` : ''),
      this.#figure('Latency', p99, p99 === null ? '–' : duration(p99), 'p99',
        p50 === null ? 'no receipts from this node lately' : `median ${duration(p50)}, admission to receipt`));
  }

  #figure(name, value, text, unit, remark) {
    const values = this.#trends[name] = [...this.#trends[name] ?? [], value].filter(v => v !== null).slice(-trendPoints);
    return html(`div.card.figure.${name.toLowerCase()}`,
      html('h2', name), html('p.value', text, ' ', html('small', unit)), html('p.quiet', remark), trend(values));
  }
}
