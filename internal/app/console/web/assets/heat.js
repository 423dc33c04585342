// The heat map. Time runs to the right and keys run down. A patch is a tablet, or in a large
// cluster many, and is as bright as its busiest. Beside the last column are the tablets' servers.
import {brief, byName, clock, colour, count, el, fill, href, short, surface, whole} from './kit.js';

const left = 150, right = 16, bottom = 20, fewestColumns = 30, labelHeight = 34, fewServers = 12;
const shades = [[22, 28, 48], [52, 36, 108], [130, 42, 128], [212, 72, 92], [248, 148, 56], [252, 240, 164]];

// shade turns a share from 0 to 1 into a colour.
/** @param {number} share */
function shade(share) {
  const at = share * (shades.length - 1), i = Math.min(Math.floor(at), shades.length - 2);
  return `rgb(${shades[i].map((from, c) => from + (shades[i + 1][c] - from) * (at - i))})`;
}

// A server keeps its hue while the console is open. The first few are as unlike as can be.
const hues = new Map(), nextHue = () => [255, 25, 145, 95, 320, 200][hues.size] ?? 137.5 * hues.size;
/** @param {string} server */
const tint = (server, share = 1) => `oklch(${0.26 + 0.52 * share} ${0.03 + 0.14 * share} ${hues.get(server)})`;

/** @param {boolean} byServer */
export function heatMap(byServer) {
  const canvas = el('canvas'), tip = el('div.tip', {hidden: true}), legend = el('div.legend');
  /** @type {(event: MouseEvent) => Pointed | null} */
  let find = () => null; // What is at a point of the canvas.

  /** @param {Heat} heat @param {string[]} members */
  function draw({times, rows, servers, columns}, members) {
    const {pen, width, height} = surface(canvas);
    if (!rows) return;
    for (const name of [...members.toSorted(byName), ...servers]) if (!hues.has(name)) hues.set(name, nextHue());
    // Loads are drawn by their logarithm, from far enough down that the usual tablet shows.
    const loads = Float64Array.from(columns.flat(), p => p[3]).sort(), most = Math.max(loads.at(-1) ?? 0, 100);
    const least = Math.min(most / 1000, Math.max(loads[loads.length >> 1], 1));
    /** @param {number} load */
    const share = load => Math.log1p(load / least) / Math.log1p(most / least);
    // The busier a row has been, the more room it gets.
    const weights = rows.map(() => 1), tops = [0];
    for (const [row, n, , load] of columns.flat()) for (let r = row; r < row + n; r++) weights[r] = Math.max(weights[r], 3 * share(load) ** 2);
    for (const weight of weights) tops.push(tops[tops.length - 1] + weight);
    const wide = (width - left - right) / Math.max(columns.length, fewestColumns);
    const x = (/** @type {number} */ i) => Math.round(width - right - (columns.length - i) * wide);
    const y = (/** @type {number} */ row) => Math.round((height - bottom) * tops[row] / tops[rows.length]);

    columns.forEach((patches, i) => {
      for (const [row, n, , load, server] of patches) {
        const room = y(row + n) - y(row), tall = room >= 5 ? room - 1 : room;
        pen.fillStyle = byServer ? tint(servers[server], share(load)) : shade(share(load));
        pen.fillRect(x(i), y(row), x(i + 1) - x(i), tall);
        if (i === columns.length - 1) Object.assign(pen, {fillStyle: tint(servers[server])}).fillRect(width - right + 5, y(row), right, tall);
      }
    });
    Object.assign(pen, {fillStyle: colour('faint'), textAlign: 'center'});
    for (let i = columns.length - 1 - Math.floor(30 / wide); i >= 0; i -= Math.ceil(110 / wide)) pen.fillText(clock(times[i]), x(i + 0.5), height - 7);
    labelRows(pen, rows, y);

    /** @param {string} background */
    const swatch = background => { const node = el('i'); node.style.background = background; return node; };
    fill(legend,
      !byServer && el('span', 'a tablet’s load a second: 0', swatch(`linear-gradient(90deg, ${shades.map(s => `rgb(${s})`)})`), short(most)),
      byServer && el('span', 'the brighter, the busier'),
      servers.length <= fewServers && el('span.servers', servers.toSorted(byName).map(name => el('span', swatch(tint(name)), name))));

    find = ({offsetX, offsetY}) => {
      const i = Math.floor(columns.length - Math.max(width - right - offsetX, 1) / wide);
      const patch = columns[i]?.find(([row, n]) => y(row) <= offsetY && offsetY < y(row + n));
      if (!patch) return null;
      const [row, n, tablets, load, server] = patch;
      return {time: times[i], from: rows[row], to: rows[row + n], tablets, load, server: servers[server]};
    };
  }

  canvas.onpointerleave = () => { tip.hidden = true; };
  canvas.onpointermove = event => {
    const at = find(event);
    tip.hidden = !at;
    if (!at) return;
    fill(tip, el('strong', `${whole(at.load)} a second on ${at.server}`),
      el('div.faint', `${clock(at.time)} · ${at.tablets > 1 ? 'the busiest of about ' : ''}${count(at.tablets, 'tablet')} of ${at.from.table}`),
      el('div', 'from ', el('code', brief(at.from.key) || '(first)')),
      el('div', 'to ', el('code', at.to?.table === at.from.table ? brief(at.to.key) : '(last)')));
    Object.assign(tip.style, {left: `${Math.min(event.offsetX + 14, canvas.clientWidth - tip.offsetWidth)}px`, top: `${event.offsetY + 16}px`});
  };
  canvas.onclick = event => {
    const at = find(event);
    if (at) location.hash = href('tablets', at.from);
  };
  return {view: el('div.heat', canvas, tip, legend), draw};
}

// labelRows names each table where it begins, and keys in between, as far as there is room.
/** @param {CanvasRenderingContext2D} pen @param {HeatRow[]} rows @param {(row: number) => number} y */
function labelRows(pen, rows, y) {
  let last = -Infinity, named = '';
  pen.textAlign = 'right';
  rows.forEach(({table, key}, row) => {
    const fresh = table !== named, at = Math.max(y(row), 6);
    if (at - last < (fresh ? 13 : labelHeight)) return;
    // Keys that are too long lose the beginning that they share with the row before, and then their ends.
    let text = fresh ? table : brief(key);
    const tooLong = () => pen.measureText(text).width > left - 12;
    const shared = fresh ? 0 : [...text].findIndex((letter, i) => letter !== brief(rows[row - 1].key)[i]);
    if (tooLong() && shared > 8) text = '…' + text.slice(shared - 6);
    while (tooLong()) text = text.slice(0, -2) + '…';
    Object.assign(pen, {fillStyle: colour(fresh ? 'text' : 'faint')}).fillText(text, left - 8, at);
    [last, named] = [at, table];
  });
}
