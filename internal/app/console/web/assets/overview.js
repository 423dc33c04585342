// The first page: health, totals, rates, the heat map and the latest events.
import {bytes, card, choice, clock, colour, count, el, fill, form, get, href, meter, seconds, select, short, sum, surface, whole} from './kit.js';
import {eventItem} from './events.js';
import {heatMap} from './heat.js';

const fewNotes = 8;

/** @param {Params} params @param {Cluster} cluster @returns {Page} */
export function overview(params, {spans_ms: spans, table_names: tables}) {
  const notes = el('div'), tiles = el('div.tiles'), latest = el('ol.events'), heat = heatMap(params.by === 'server');
  const charts = [
    chart('Cells written a second', short, {writes: 'blue'}),
    chart('Reads a second', short, {reads: 'green'}),
    chart('Time to write', seconds, {write_p99: 'orange', write_p50: 'blue'}),
    chart('Time to read', seconds, {read_p99: 'orange', read_p50: 'green'}),
  ];
  /** @param {number} ms */
  const span = ms => ms < 2 * 3600e3 ? `${Math.round(ms / 60e3)} min` : `${Math.round(ms / 3600e3)} h`;
  const controls = [
    form('overview', select('table', params.table, [['', 'all tables'], ...tables.map(name => [name, name])]),
      ['by', 'scale'].map(name => el('input', {type: 'hidden', name, value: params[name] ?? ''}))),
    choice('overview', params, 'by', [['', 'load'], ['server', 'server']]),
    choice('overview', params, 'scale', spans.map((ms, scale) => [String(scale || ''), span(ms)])),
  ];
  return {
    view: [notes, tiles, el('div.charts', charts.map(c => c.view)), el('div.wide-narrow',
      card([el('h2', 'Load by key range'), controls], heat.view),
      card([el('h2', 'Latest events of each kind'), el('a', {href: href('events')}, 'all')], el('div.scroll', latest)))],
    async refresh(cluster) {
      fill(notes, noteList('bad', 'Needs a person', cluster.needs), underWay(cluster));
      fill(tiles, totals(cluster));
      for (const c of charts) c.draw(cluster.past);
      fill(latest, cluster.latest?.map(e => eventItem(e, clock)));
      heat.draw(await get('heat', params), cluster.servers.map(s => s.name));
    },
  };
}

/** @param {string} mood @param {string} title @param {string[]} notes @param {...Part} bars */
const noteList = (mood, title, notes, ...bars) => (notes.length || bars.length) > 0 && el('section.notice.' + mood, el('h2', title), bars,
  el('ul', notes.slice(0, fewNotes).map(note => el('li', note)), notes.length > fewNotes && el('li', `and ${notes.length - fewNotes} more`)));

/** @param {Cluster} cluster */
function underWay({notes, needs, recoveries, repairs, most_repairs: most}) {
  /** @param {string} text @param {number} done @param {number} total */
  const bar = (text, done, total) => el('label.bar', el('span', text), meter(done, total), `${Math.floor(100 * done / total)}%`);
  const bars = recoveries.slice(0, fewNotes).map(r =>
    bar(`Recovering ${count(r.tablets, 'tablet')} of ${r.server} on ${count(r.workers, 'server')}: ` +
      (r.done < r.total ? 'replaying its log' : 'saving what its log held'), r.done, r.total));
  if (repairs) bars.push(bar(`Repairing ${count(most, 'file')}`, most - repairs, most));
  return noteList('busy', 'Under way', notes.filter(note => !needs.includes(note)), ...bars);
}

/** @param {Cluster} cluster */
function totals({tables, tablets, unserved_tablets: unserved, servers, stores}) {
  /** @param {string} page @param {string} name @param {string} value @param {string} detail */
  const tile = (page, name, value, detail) => el('a.card.tile', {href: href(page)}, el('h2', name), el('strong', value), el('span.faint', detail));
  const used = sum(stores, 'used_bytes'), size = used + sum(stores, 'free_bytes'), throttled = sum(servers, 'throttled_tablets');
  return [
    tile('tablets', 'Tablets', whole(tablets), `in ${count(tables, 'table')}, ${unserved ? whole(unserved) + ' not' : 'all'} served`),
    tile('nodes', 'Table servers', whole(servers.length), `${bytes(sum(servers, 'buffer_bytes'))} buffered`),
    tile('nodes', 'Storage nodes', whole(stores.length), `${whole(stores.filter(s => s.state === 'up').length)} up`),
    tile('nodes', 'Disks', bytes(used), `${Math.round(100 * used / (size || 1))}% of ${bytes(size)}`),
    tile('nodes', 'Log to replay', bytes(sum(servers, 'log_bytes')), 'if every server died'),
    tile('nodes', 'Merging debt', bytes(sum(servers, 'debt_bytes')), throttled ? `${count(throttled, 'tablet')} slowed` : 'no writer is slowed'),
  ];
}

// chart draws some fields of the past, each in a colour. It reads out the latest moment, or the one pointed at.
/** @param {string} title @param {(n: number) => string} format @param {Record<string, string>} fields */
function chart(title, format, fields) {
  const canvas = el('canvas'), reading = el('span.reading'), lines = Object.entries(fields);
  let past = /** @type {Moment[]} */ ([]), pointed = /** @type {number | null} */ (null);
  canvas.onpointermove = event => { pointed = event.offsetX; paint(); };
  canvas.onpointerleave = () => { pointed = null; paint(); };

  function paint() {
    const {pen, width, height} = surface(canvas), margin = 46, last = past.length - 1;
    const top = roundUp(Math.max(...past.flatMap(m => lines.map(([field]) => m[field]))) || (format === seconds ? 0.01 : 10));
    const step = (width - margin) / Math.max(last, 30);
    const x = (/** @type {number} */ i) => width - (last - i) * step, y = (/** @type {number} */ value) => 7 + (height - 14) * (1 - value / top);
    for (const level of [0, top / 2, top]) {
      pen.fillStyle = colour('line');
      pen.fillRect(margin, Math.round(y(level)), width, 1);
      Object.assign(pen, {fillStyle: colour('faint'), textAlign: 'right'}).fillText(level ? format(level) : '0', margin - 6, y(level));
    }
    for (const [field, name] of lines) {
      Object.assign(pen, {strokeStyle: colour(name), fillStyle: colour(name) + '22', lineWidth: 1.5}).beginPath();
      past.forEach((m, i) => pen.lineTo(x(i), y(m[field])));
      pen.stroke();
      pen.lineTo(x(last), y(0));
      pen.lineTo(x(0), y(0));
      pen.fill();
    }
    const at = Math.max(last - Math.round((width - (pointed ?? width)) / step), 0);
    if (pointed !== null) Object.assign(pen, {fillStyle: colour('faint')}).fillRect(x(at), 0, 1, height);
    fill(reading, pointed !== null && el('small', clock(past[at].time)),
      lines.toReversed().map(([field, name]) => el('span.' + name, el('small', field.split('_')[1]), format(past[at][field]))));
  }
  return {view: card([el('h2', title), reading], canvas), draw(/** @type {Moment[]} */ moments) { past = moments; paint(); }};
}

/** @param {number} n */
function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * ([1, 2, 4, 6, 8].find(multiple => multiple * power >= n) ?? 10);
}
