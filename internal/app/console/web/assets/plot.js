// The page of one device: a chart of each numeric column under a prefix, and its newest rows.
import {card, choice, colour, count, date, el, fill, form, get, href, input, key, select, surface, table} from './kit.js';
import {isCatalog, noTables, tableChoice} from './tables.js';

const spans = [['hour', 'hour'], ['', 'day'], ['week', 'week'], ['month', 'month'], ['year', 'year']];
const encodings = ['int8', 'uint8', ...['int16', 'int32', 'int64', 'uint16', 'uint32', 'uint64', 'float32', 'float64'].flatMap(name => [name + 'be', name + 'le'])];
const colours = ['blue', 'green', 'orange'];
const left = 56, above = 8, below = 22;

/** @param {number} n */
const figure = n => Math.abs(n) >= 1e9 ? n.toExponential(2) : String(+n.toPrecision(7));

/** @param {Params} params @param {{table_names: string[]}} cluster */
export function plot(params, cluster) {
  const names = cluster.table_names.filter(name => !isCatalog(name));
  if (!names.length) return noTables;
  params.table ??= names[0];
  const result = el('div.stack');
  /** @type {Promise<void> | undefined} A plot is read once, and stays as it is. */
  let reading;

  async function read() {
    const plotted = await get('plot', params), {from, to, lines, unshown, rows} = plotted;
    const link = (/** @type {number} */ end, /** @type {string} */ label) => el('a', {href: href('plot', {...params, to: end || ''})}, label);
    result.replaceChildren(...el('div',
      params.prefix && el('div.title', el('h2', rows.length || params.to ? `${date(from)} to ${date(to)}` : ''),
        from > 0 && link(from, 'earlier'), params.to && [link(2 * to - from, 'later'), link(0, 'newest')], choice('plot', params, 'span', spans)),
      !lines.length && el('p.faint', whyNoLines(params, rows)),
      el('div.plots', lines.map((line, i) => chart(line, plotted, colours[i % colours.length]))),
      unshown && el('p.faint', 'Name a column to plot it: ', unshown.map(column => [key(column), ' '])),
      rows.length > 0 && card([el('h2', 'Newest rows'), el('a', {href: href('rows', {table: params.table, prefix: params.prefix})}, 'all')], rowTable(rows)),
    ).childNodes);
  }
  return {
    view: [form('plot', tableChoice(params, names), input('prefix', params, 'a device’s prefix'), el('button', 'Plot'),
      el('span.binary', el('span.faint', 'Numbers are'), select('encoding', params.encoding, [['', 'text'], ...encodings.map(name => [name, name])]),
        input('offset', params, 'at byte 0'), input('column', params, 'of every column')),
      el('input', {type: 'hidden', name: 'span', value: params.span ?? ''})), result],
    refresh: () => reading ??= read(),
  };
}

/** @param {Params} params @param {Row[]} rows */
function whyNoLines({prefix}, rows) {
  if (!prefix) return 'Type the beginning that one device’s keys share.';
  return rows.length ? 'No column of these rows holds numbers. If they are binary, say how they are written.' : 'No row has this prefix, in this time or before.';
}

/** A line for each row, and a column for each of theirs. @param {Row[]} rows */
function rowTable(rows) {
  const mostColumns = 20, columns = [...new Set(rows.flatMap(row => row.cells.map(cell => cell.column)))].sort();
  return [table([
    {name: 'Key', show: row => key(row.key)},
    {name: 'Time', show: row => date(Math.max(...row.cells.map(cell => +cell.timestamp)) / 1000)},
    ...columns.slice(0, mostColumns).map(column => ({name: key(column), show: (/** @type {Row} */ row) => key(row.cells.find(cell => cell.column === column)?.value)})),
  ], rows), (columns.length > mostColumns || rows.some(row => row.more)) && el('p.faint', 'These rows have more columns.')];
}

/**
 * Returns round numbers, evenly spaced, that reach from the least to the most.
 * @param {number} least @param {number} most
 */
function levels(least, most) {
  const rough = most / 4 - least / 4 || Math.abs(most) / 4 || 1, power = 10 ** Math.floor(Math.log10(rough));
  const step = power * ([1, 2, 5].find(multiple => multiple * power >= rough) ?? 10), first = Math.floor(least / step);
  return Array.from({length: Math.min(Math.max(Math.ceil(most / step) - first, 1), 6) + 1}, (_, i) => (first + i) * step);
}

/**
 * Cuts the points where readings are missing: at a gap of several times the usual one.
 * @param {Point[]} points
 */
function stretches(points) {
  const gaps = points.slice(1).map(([time], i) => time - points[i][0]), usual = Float64Array.from(gaps).sort()[gaps.length >> 1];
  const starts = points.flatMap((_, i) => !i || gaps[i - 1] > 3 * usual ? [i] : []);
  return starts.map((start, i) => points.slice(start, starts[i + 1]));
}

/**
 * Draws the means as a line, in a band from the minimums to the maximums. It reads out the last bucket, or the one pointed at.
 * @param {Line} line @param {Plotted} plotted @param {string} hue
 */
function chart({column, points, not_numbers: notNumbers}, {from, to, bucket}, hue) {
  const title = [el('h2', key(column)), notNumbers > 0 && el('span.tag.orange', `${count(notNumbers, 'cell')} with no number`)];
  if (!points.length) return card(title, el('p.faint', 'It has no number in this time.'));
  const least = Math.min(...points.map(p => p[2])), most = Math.max(...points.map(p => p[4])), marks = levels(least, most);
  const readings = count(points.reduce((n, p) => n + p[1], 0), 'reading'), reading = el('span.reading');
  const canvas = el('canvas', {role: 'img', ariaLabel: `${column}: ${readings} from ${figure(least)} to ${figure(most)}`});

  function paint(pointed = Infinity) {
    const {pen, width, height} = surface(canvas), low = marks[0], high = marks[marks.length - 1];
    const x = (/** @type {number} */ time) => left + (width - left) * (time + bucket / 2 - from) / (to - from);
    const y = (/** @type {number} */ value) => above + (height - above - below) * (high - value) / (high - low);
    for (const mark of marks) {
      Object.assign(pen, {fillStyle: colour('line')}).fillRect(left, Math.round(y(mark)), width, 1);
      Object.assign(pen, {fillStyle: colour('faint'), textAlign: 'right'}).fillText(figure(mark), left - 6, y(mark));
    }
    for (const [time, label] of timeMarks(from, to, (width - left) / 90)) {
      if (x(time) < width - 30) Object.assign(pen, {textAlign: 'center'}).fillText(label, x(time - bucket / 2), height - 7);
    }
    Object.assign(pen, {strokeStyle: colour(hue), fillStyle: colour(hue) + '38', lineWidth: 1.5, lineJoin: 'round'});
    for (const stretch of stretches(points)) {
      const [[start, , min, mean, max]] = stretch;
      pen.beginPath();
      for (const p of stretch) pen.lineTo(x(p[0]), y(p[4]));
      for (const p of stretch.toReversed()) pen.lineTo(x(p[0]), y(p[2]));
      if (stretch.length === 1) pen.rect(x(start) - 1, y(max), 2, y(min) - y(max));
      pen.fill();
      pen.beginPath();
      if (stretch.length === 1) pen.arc(x(start), y(mean), 1.5, 0, 2 * Math.PI);
      else for (const p of stretch) pen.lineTo(x(p[0]), y(p[3]));
      pen.stroke();
    }
    const [time, , min, mean, max] = points.reduce((best, p) => Math.abs(x(p[0]) - pointed) <= Math.abs(x(best[0]) - pointed) ? p : best);
    if (pointed < Infinity) Object.assign(pen, {fillStyle: colour('faint')}).fillRect(x(time), above, 1, height - above - below);
    fill(reading, el('small', date(time)), el('span.' + hue, figure(mean)), el('small', `${figure(min)} to ${figure(max)}`));
  }
  canvas.onpointermove = canvas.onpointerdown = event => paint(event.offsetX);
  canvas.onpointerleave = () => paint();
  new ResizeObserver(() => paint()).observe(canvas);
  return card([title, reading], canvas);
}

/**
 * Returns round local times between two others, with their labels, as far as there is room.
 * @param {number} from @param {number} to @param {number} room @returns {[number, string][]}
 */
function timeMarks(from, to, room) {
  const minute = 60e3, day = 1440 * minute, zone = new Date(to).getTimezoneOffset() * minute;
  const step = [5, 10, 15, 30, 60, 180, 360, 720].map(n => n * minute).concat([1, 2, 7, 14, 30, 60].map(n => n * day)).find(n => (to - from) / n <= room) ?? 120 * day;
  const first = Math.ceil((from - zone) / step) * step + zone;
  return Array.from({length: Math.ceil((to - first) / step)}, (_, i) => first + i * step)
    .map(time => [time, step < day && to - from <= day ? date(time).slice(11, 16) : date(time).slice(0, 10)]);
}
