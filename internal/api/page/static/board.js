// The live megablocks: a row for each application and a column for each height,
// with a thread through the applications that its bundles joined.

import {byId, fill, html, number, plural, rate, sum, svg} from './dom.js';
import {lately, transactions} from './figures.js';

// In pixels. The first two are in page.css too.
const rowHeight = 30;
const headHeight = 26;
const columnWidth = 56;
const cell = {x: 6, width: 20, height: 20};
const threadGap = 6.5;

const maxThreads = 3;
const keptColumns = 40;
// Being left out of a megablock or two is everyday jitter.
const slowMs = 1000;
const slowHeights = 2;

const middle = part => headHeight + (part + 0.5) * rowHeight;

export class Board {
  held = false;
  #network;
  #rows;
  #first; // the height at the track's origin
  #last;

  constructor(network) {
    this.#network = network;
    this.#rows = network.applications.map(name => html('li', html('span.name', {title: name}, name), html('span.reading')));
    byId('rows').append(...this.#rows);
    byId('columns').setAttribute('height', headHeight + rowHeight * this.#rows.length);
  }

  showRows(status, megablocks) {
    const {perSecond} = lately(megablocks);
    this.#rows.forEach((row, part) => {
      const [tone, word, detail] = this.#trouble(status, part, megablocks.at(-1)) ?? [];
      const load = perSecond(m => m.singles[part] + m.legs[part]);
      row.className = tone ?? '';
      fill(row.lastChild, tone ? [html('strong', word), detail && html('small', ` ${detail}`)] : load !== null && [rate(load), html('small', ' /s')]);
    });
  }

  // trouble returns the worst that can be said of an application, if anything.
  #trouble(status, part, newest) {
    const app = status.applications[part];
    const said = kind => status.disagreements?.some(d => d.application === app.name && d.kind === kind);
    const slow = heights => heights > Math.max(slowHeights, slowMs / this.#network.intervalMs);
    const lag = Number(status.height ?? 0) - Number(app.height ?? 0);
    if (said('KIND_DISPUTE')) return ['bad', 'disputed'];
    if (said('KIND_DISSENT')) return ['bad', 'dissent'];
    if (said('KIND_SPLIT')) return ['bad', 'split'];
    if (app.state === 'STATE_OMITTED') return null;
    if (!app.connected) return ['bad', 'down', 'here'];
    if (slow(newest?.behind[part] ?? 0)) return ['warn', 'slow', `${number(app.backlog ?? 0)} waiting`];
    if (newest && slow(lag)) return ['warn', 'late', `by ${number(lag)} here`];
    return null;
  }

  // showColumns adds the new columns and leaves the rest, so that a click or a
  // tooltip is not lost to a redraw.
  showColumns(megablocks) {
    const track = byId('track');
    const shown = megablocks.slice(-keptColumns);
    if (shown.length === 0) return;
    const continues = this.#last + 1 >= shown[0].height;
    if (!continues) {
      track.replaceChildren();
      [this.#first, this.#last] = [shown[0].height, shown[0].height - 1];
    }
    // Shades are relative to a busy cell, and not to the burst after a stall.
    const counts = shown.flatMap(m => m.singles).filter(n => n > 0).sort((a, b) => a - b);
    const full = counts[Math.floor(0.98 * counts.length)] ?? 1;
    track.append(...shown.filter(m => m.height > this.#last).map(m => this.#column(m, full)));
    while (track.childElementCount > keptColumns) track.firstChild.remove();
    this.#last = shown.at(-1).height;
    track.classList.toggle('gliding', continues);
    track.style.transform = `translateX(${(this.#first - this.#last - 1) * columnWidth}px)`;
  }

  #column(m, full) {
    const label = String(m.height);
    const threads = m.links.slice(0, maxThreads).sort((a, b) => String(a.parts).localeCompare(String(b.parts)));
    return svg('g', {transform: `translate(${(m.height - this.#first) * columnWidth})`},
      svg('a.column', {href: `#/height/${m.height}`, 'aria-label': `Height ${m.height}`},
        svg('rect.glow', {width: columnWidth, height: middle(this.#rows.length - 0.5), rx: 6},
          svg('title', `Height ${number(m.height)}: ${plural(transactions(m), 'transaction')}`)),
        svg('text', {x: cell.x, y: 16}, label.length > 5 ? `…${label.slice(-4)}` : label),
        m.singles.map((_, part) => this.#cell(m, part, full)),
        threads.map((link, i) => this.#thread(link, cell.x + cell.width + (i + 1) * threadGap, sum(m.links.map(l => l.bundles))))));
  }

  #cell(m, part, full) {
    const [singles, waiting] = [m.singles[part], m.behind[part] > 0];
    const kind = waiting ? 'waiting' : singles > 0 ? 'singles' : 'empty';
    return svg(`rect.${kind}`, {
      x: cell.x, y: middle(part) - cell.height / 2, width: cell.width, height: cell.height, rx: 4,
      'fill-opacity': kind === 'singles' ? 0.16 + 0.74 * Math.min(1, singles / full) ** 0.8 : 1,
    }, svg('title', `${this.#network.applications[part]} at ${number(m.height)}: ${plural(singles, 'single')}, ${plural(m.legs[part], 'leg')}`,
      waiting && `; work has waited for ${plural(m.behind[part], 'height')}`));
  }

  #thread(link, x, total) {
    const names = link.parts.map(part => this.#network.applications[part]).join(', ');
    return svg(`g.thread.${2 * link.aborted > link.bundles ? 'aborted' : ''}`,
      svg('title', `${plural(link.bundles, 'bundle')} across ${names}; ${number(link.aborted)} aborted`),
      svg('line', {x1: x, x2: x, y1: middle(link.parts[0]), y2: middle(link.parts.at(-1)), 'stroke-width': 1 + link.bundles / total}),
      link.parts.map(part => svg('circle', {cx: x, cy: middle(part), r: 2.2})));
  }
}
