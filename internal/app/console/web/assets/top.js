// The page of the busiest tables, tablets and callers.
import {brief, bytes, card, el, fill, get, href, key, meter, table, whole} from './kit.js';

/** @template {Busy} Item @param {string} title @param {Item[] | null} items @param {...Column<Item>} more */
function ranking(title, items, ...more) {
  if (!items) return card(el('h2', title), el('span.faint', 'Nothing was read or written.'));
  /** @type {Column<Item>[]} */
  const columns = [
    {name: 'Table', show: b => b.table}, ...more,
    {name: 'Load', number: true, show: b => [whole(b.load), meter(b.load, items[0].load)]},
    {name: 'Writes/s', number: true, show: b => whole(b.writes_per_s)},
    {name: 'Reads/s', number: true, show: b => whole(b.reads_per_s)},
    {name: 'Read/s', number: true, show: b => bytes(b.read_bytes_per_s)},
  ];
  return card(el('h2', title), el('div.long', table(columns, items)));
}

/** @returns {Page} */
export function top() {
  const lists = el('div.stack');
  return {
    view: [lists],
    async refresh() {
      const {seconds, tables, tablets, callers} = await get('top');
      fill(lists,
        ranking(`Tables, in the last ${whole(seconds)} s`, tables),
        ranking('Callers', callers, {name: 'Token', show: c => c.token}, {name: 'Host', show: c => c.host}),
        ranking('Tablets', tablets,
          {name: 'Keys', show: t => el('a', {href: href('tablets', {table: t.table, key: t.start_key})},
            key(brief(t.start_key), '(first)'), ' to ', key(brief(t.end_key), '(last)'))},
          {name: 'Server', show: t => t.server}));
    },
  };
}
