// The map: a tile for each region, and in it a cell for each rack, which fills as its hosts advance. The cells are
// drawn on a canvas, because 3,000 racks are too many elements to update five times a second.

import {h, bar, card} from './dom.js';
import {count, number, percent} from './format.js';

export const phases = {
  healthy: 'Healthy', starting: 'Switching', staged: 'Staged', fetching: 'Fetching', failing: 'Has failed', silent: 'Silent',
};

// split puts each host in one phase. The fleet's counts overlap (a healthy host also holds the build), so each phase
// gets only the hosts that no earlier phase has taken.
export function split(c) {
  if (!c) return [];
  const failing = Math.min(c.faltered, c.hosts);
  let placed = failing;
  const upTo = n => {
    const more = Math.max(0, Math.min(n, c.hosts) - placed);
    placed += more;
    return more;
  };
  const healthy = upTo(c.healthy + Math.min(failing, c.hosts - c.healthy));
  const starting = upTo(Math.max(c.serving, Math.min(c.assigned, c.holding)));
  const staged = upTo(c.holding), fetching = upTo(c.present), silent = upTo(c.hosts);
  return Object.entries({healthy, starting, staged, fetching, failing, silent});
}

const describe = counts =>
  split(counts).filter(([, n]) => n).map(([phase, n]) => `${number(n)} ${phase === 'failing' ? 'with failures' : phases[phase].toLowerCase()}`).join(', ');

let regions = [];
let cursor = null; // the rack under the pointer or the keys, as {region, index}
let grid = {columns: 1, pitch: 1};

export function mapCard(status) {
  regions = status.regions;
  const racks = regions.reduce((sum, r) => sum + r.racks.length, 0);
  const pointed = regions[cursor?.region]?.racks[cursor.index];
  return card('Regions and racks', `${count(regions.length, 'region')}, ${count(racks, 'rack')}`,
    h('div.regions', {style: `--across: ${Math.min(regions.length, 3)}`}, regions.map((r, i) => h('div.region',
      h('h3', r.region, h('small', `${number(r.counts.healthy)} of ${number(r.counts.hosts)} healthy`)),
      h('canvas', {
        tabindex: 0, role: 'application', 'data-region': i,
        'aria-label': `${r.region}: ${describe(r.counts)}. Arrows choose a rack, and Enter lists its hosts.`,
      }),
      sizeOf(status) > 0 && h('div.fetched', bar([['staged', +(r.flow?.doneBytes ?? 0)]], sizeOf(status) * r.counts.hosts),
        `${percent(Math.min(1, (r.flow?.doneBytes ?? 0) / sizeOf(status) / r.counts.hosts), 1)} fetched`)))),
    h('p.pointed', {id: 'pointed', 'aria-live': 'polite'}, pointed
      ? [h('b', `${regions[cursor.region].region} / ${pointed.rack || 'no rack'}`), `: ${describe(pointed.counts)}`]
      : regions.length ? 'Each cell is a rack. Point at one, or choose it to list its hosts.'
        : 'No host matches this service.'));
}

// sizeOf is the size of the build that the counts are about, or 0 if the status does not say.
export const sizeOf = status =>
  +([status.rollout?.release, status.rollout?.previous].find(r => r?.build === status.build)?.sizeBytes ?? 0);

export function drawMap() {
  const canvases = [...document.querySelectorAll('canvas[data-region]')];
  if (!canvases.length) return;
  const style = getComputedStyle(canvases[0]), width = canvases[0].clientWidth, scale = devicePixelRatio;
  const colours = Object.fromEntries([...Object.keys(phases), 'text'].map(name => [name, style.getPropertyValue(`--${name}`)]));
  // One size of cell for all regions: the largest at which the biggest region still fits its share of the screen.
  const most = Math.max(1, ...regions.map(r => r.racks.length)), room = regions.length > 6 ? 120 : 160;
  let columns = Math.ceil(width / 64);
  while (width / columns >= 8 && Math.ceil(most / columns) * width / columns > room) columns++;
  const pitch = Math.floor(width / columns), gap = pitch > 24 ? 6 : pitch > 12 ? 2 : 1, side = pitch - gap;
  grid = {columns, pitch};

  canvases.forEach((canvas, r) => {
    const height = Math.ceil(regions[r].racks.length / columns) * pitch;
    [canvas.width, canvas.height, canvas.style.height] = [width * scale, height * scale, `${height}px`];
    const pen = canvas.getContext('2d');
    pen.scale(scale, scale);
    regions[r].racks.forEach((rack, i) => {
      const x = i % columns * pitch, y = Math.floor(i / columns) * pitch;
      drawRack(pen, colours, rack.counts, x, y, side);
      if (cursor?.region === r && cursor.index === i) {
        [pen.strokeStyle, pen.lineWidth] = [colours.text, 2];
        pen.strokeRect(x + 1, y + 1, side - 2, side - 2);
      }
    });
  });
}

function drawRack(pen, colours, counts, x, y, side) {
  const across = Math.ceil(Math.sqrt(counts.hosts)), dot = Math.floor(side / across);
  let filled = 0;
  for (const [phase, n] of split(counts)) {
    pen.fillStyle = colours[phase];
    if (dot >= 6) {
      // There is room for a dot for each host.
      for (let i = filled; i < filled + n; i++) {
        pen.fillRect(x + i % across * dot, y + Math.floor(i / across) * dot, dot - 1, dot - 1);
      }
    } else if (n) {
      // A single failing or silent host must be visible even in a large rack.
      const top = side * (1 - (filled + n) / counts.hosts), least = phase === 'failing' || phase === 'silent' ? side / 3 : 0;
      pen.fillRect(x, y + top, side, Math.max(side * n / counts.hosts, least));
    }
    filled += n;
  }
}

// listenToMap lets the pointer and the keys choose a rack. It calls changed when they move, and open on a click or Enter.
export function listenToMap(root, changed, open) {
  const on = (type, handle) => root.addEventListener(type, e => {
    if (e.target.dataset?.region) handle(e, +e.target.dataset.region);
  });
  const move = (region, index) => {
    const next = regions[region]?.racks[index] ? {region, index} : null;
    if (next?.region === cursor?.region && next?.index === cursor?.index) return;
    cursor = next;
    changed();
  };
  const choose = () => cursor && open(regions[cursor.region].region, regions[cursor.region].racks[cursor.index].rack);
  const point = (e, region) => {
    const column = Math.floor(e.offsetX / grid.pitch);
    move(region, column < grid.columns ? Math.floor(e.offsetY / grid.pitch) * grid.columns + column : -1);
  };
  on('mousemove', point);
  on('click', (e, region) => { point(e, region); choose(); });
  on('mouseout', () => move());
  on('focusin', (_, region) => cursor?.region === region || move(region, 0));
  on('keydown', (e, region) => {
    const step = {ArrowLeft: -1, ArrowRight: 1, ArrowUp: -grid.columns, ArrowDown: grid.columns}[e.key];
    if (!step && e.key !== 'Enter') return;
    e.preventDefault();
    if (!step) return choose();
    const index = (cursor?.region === region ? cursor.index : 0) + step;
    if (regions[region].racks[index]) move(region, index);
    else root.querySelector(`canvas[data-region="${region + Math.sign(step)}"]`)?.focus();
  });
}
