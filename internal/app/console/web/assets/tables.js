// The two pages that go through a table in key order: its tablets, and its rows.
import {bytes, card, choice, count, date, el, fill, form, get, hex, href, input, key, select, table, whole} from './kit.js';

export const noTables = {view: [el('p.faint', 'There are no tables yet. Make one with tern table create.')], refresh() {}};
/** @param {string} name */
export const isCatalog = name => name.startsWith('(');
/** @param {Params} params @param {string[]} names */
export const tableChoice = (params, names) => select('table', params.table, names.map(name => [name, name]));

/** @param {Params} params @param {Cluster} cluster @returns {Page} */
export function tablets(params, {table_names: names}) {
  params.table ??= names.find(name => !isCatalog(name)) ?? names[0];
  const list = el('div'), files = el('div'), onward = el('span');
  return {
    view: [form('tablets', tableChoice(params, names), input('key', params, 'go to the tablet of a key'), el('button', 'Go')),
      el('div.wide-narrow.top', card([el('h2', 'Tablets'), onward], list), files)],
    async refresh() {
      const {tablets} = await get('tablets', params), {end} = tablets[tablets.length - 1];
      const chosen = tablets.find(t => t.start === params.show) ?? tablets[0];
      /** @type {(show: (c: Condition) => Part) => (t: Tablet) => Part} */
      const live = show => t => t.condition && show(t.condition);
      fill(list, table([
        {name: 'From', show: t => el(t === chosen ? 'a.chosen' : 'a', {href: href('tablets', {...params, show: t.start})}, key(t.start, '(first)'))},
        {name: 'Server', show: t => t.server},
        {name: 'State', show: state},
        {name: 'Load/s', number: true, show: live(c => whole(c.load))},
        {name: 'Stored', number: true, show: t => bytes(t.bytes)},
        {name: 'Buffered', number: true, show: live(c => bytes(c.buffer_bytes))},
        {name: 'Files', number: true, show: t => t.slices?.length ?? 0},
        {name: 'Debt', number: true, show: live(c => bytes(c.debt_bytes))},
      ], tablets));
      fill(onward, end && el('a', {href: href('tablets', {table: params.table, key: end})}, 'next'));
      fill(files, fileCard(params.table, chosen));
    },
  };
}

/** @param {Tablet} tablet */
function state({condition: c}) {
  if (!c) return el('span.tag.red', 'not served');
  return c.throttled ? el('span.tag.orange', 'slowed') : c.merging ? el('span.tag.blue', 'merging') : el('span.tag.green', 'served');
}

/** @param {string} name @param {Tablet} tablet */
function fileCard(name, {start, end, slices, condition: c}) {
  return card([el('h2', 'Files of one tablet'), !isCatalog(name) && el('a', {href: href('rows', {table: name, start, end})}, 'its rows')],
    el('p', 'From ', key(start, 'the first key'), el('br'), 'to ', key(end, 'the last')),
    c && slices && el('p.faint', `A read touches at most ${count(c.most_files, 'file')}. `, c.debt_bytes ? `${bytes(c.debt_bytes)} are due to be merged.` : 'No merge is due.'),
    !slices && el('p.faint', 'It has none yet.'),
    slices && table([
      {name: 'File, newest first', show: s => [el('code', s.file), el('div.faint', date(s.written / 1000))]},
      {name: 'Its part', number: true, show: s => bytes(s.bytes)},
      {name: 'Cells, at most', number: true, show: s => [whole(s.cells), s.deletes > 0 && el('div.faint', count(s.deletes, 'delete'))]},
    ], slices.toReversed()));
}

/** @param {Params} params @param {{table_names: string[]}} cluster */
export function rows(params, cluster) {
  const names = cluster.table_names.filter(name => !isCatalog(name));
  if (!names.length) return noTables;
  params.table ??= names[0];
  const result = el('div'), shown = params.as === 'hex' ? hex : String;
  /** @type {Promise<void> | undefined} */
  let reading; // Rows are read once, and stay as they are.

  async function read() {
    const {rows, next} = await get('rows', params);
    const cells = rows.flatMap(row => row.cells.map((cell, i) => ({...cell, key: i ? '' : row.key, more: row.more && i === row.cells.length - 1})));
    fill(result, card([el('h2', count(rows.length, 'row')), choice('rows', params, 'as', [['', 'text'], ['hex', 'hex']]),
      params.prefix && el('a', {href: href('plot', {table: params.table, prefix: params.prefix})}, 'plot'),
      next && el('a', {href: href('rows', {...params, start: next})}, 'next')],
      rows.length > 0 && table([
        {name: 'Key', show: c => key(shown(c.key))},
        {name: 'Column', show: c => [key(c.column), c.more && el('div.faint', 'tern get shows any more')]},
        {name: 'Timestamp', show: c => el('time', {title: `${c.timestamp} µs`}, date(+c.timestamp / 1000))},
        {name: 'Value', show: c => key(shown(c.value), '(empty)')},
        {name: 'Size', number: true, show: c => bytes(c.bytes)},
      ], cells)));
  }
  return {
    view: [form('rows', tableChoice(params, names), input('prefix', params, 'prefix'), input('start', params, 'from'), input('end', params, 'to before'),
      el('button', 'Read'), el('span.faint', 'Write \\xNN for any byte.')), result],
    refresh: () => reading ??= read(),
  };
}
