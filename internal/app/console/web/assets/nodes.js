// The page of masters, table servers and storage nodes. A heading sorts by its column.
import {byName, bytes, card, count, el, fill, form, href, input, meter, table, whole} from './kit.js';

const mostShown = 100;

/** @template {string} Field @param {string} name @param {Field} field */
const text = (name, field) => ({name, field, show: (/** @type {Record<Field, string>} */ node) => node[field]});
/** @template {string} Field @param {string} name @param {Field} field @param {(n: number) => Part} format */
const number = (name, field, format = whole) => ({name, field, number: true, show: (/** @type {Record<Field, number>} */ node) => format(node[field])});

/** @param {number} busiest @returns {SortedColumn<Server>[]} */
const serverColumns = busiest => [
  text('Server', 'name'), text('Address', 'addr'), number('Tablets', 'tablets'),
  number('Writes/s', 'writes_per_s', n => [whole(n), meter(n, busiest)]), number('Reads/s', 'reads_per_s'),
  number('Stored', 'stored_bytes', bytes), number('Buffered', 'buffer_bytes', bytes), number('Log', 'log_bytes', bytes),
  number('Debt', 'debt_bytes', bytes), number('Files a read', 'most_files'), number('Slowed tablets', 'throttled_tablets'),
];

/** @type {SortedColumn<Store>[]} */
const storeColumns = [
  text('Storage node', 'name'), text('Address', 'addr'), text('Domain', 'domain'),
  {name: 'State', field: 'state', show: s => el(s.state === 'up' ? 'span.tag.green' : 'span.tag.red', s.state)},
  {name: 'Used', field: 'used_bytes', number: true, show: s => s.up && [bytes(s.used_bytes), meter(s.used_bytes, s.used_bytes + s.free_bytes)]},
  {name: 'Free', field: 'free_bytes', number: true, show: s => s.up && bytes(s.free_bytes)},
];

/** @param {string} leader @returns {SortedColumn<Master>[]} */
const masterColumns = leader => [
  text('Master', 'name'), {name: 'State', field: 'up', show: m => el(m.up ? 'span.tag.green' : 'span.tag.red', m.name === leader ? 'leads' : m.up ? 'up' : 'down')},
];

/** @param {Params} params @returns {Page} */
export function nodes(params) {
  const lists = el('div.stack');

  /** @template {Partial<Store>} Item @param {string} noun @param {SortedColumn<Item>[]} columns @param {Item[]} all */
  function list(noun, columns, all) {
    const by = columns.find(c => c.field === params.sort) ?? columns[0];
    const shown = all.filter(node => [node.name, node.addr, node.domain, node.state].join(' ').includes(params.find ?? ''))
      .sort((a, b) => by.number ? Number(b[by.field]) - Number(a[by.field]) : byName(String(a[by.field]), String(b[by.field])));
    /** @param {SortedColumn<Item>} c */
    const heading = c => el(c === by ? 'a.chosen' : 'a', {href: href('nodes', {...params, sort: c.field})}, c.name);
    return card([el('h2', count(shown.length, noun)), shown.length > mostShown && el('span.faint', `the first ${mostShown}: sort, or find, to see others`)],
      el('div.long', table(columns.map(c => ({...c, name: heading(c)})), shown.slice(0, mostShown))));
  }
  return {
    view: [form('nodes', input('find', params, 'name, address, domain or state'), el('button', 'Find')), lists],
    refresh: ({leader, masters, servers, stores}) => fill(lists,
      list('table server', serverColumns(Math.max(...servers.map(s => s.writes_per_s))), servers), list('storage node', storeColumns, stores),
      masters.length > 0 && list('master', masterColumns(leader), masters)),
  };
}
