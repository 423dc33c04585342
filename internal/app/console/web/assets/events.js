// The event log.
import {brief, card, choice, date, el, fill, get, href, key, whole} from './kit.js';

const colours = new Map(Object.entries({split: 'orange', move: 'blue', merge: 'green', fence: 'red', recovery: 'red', storage: 'orange'}));

/** @param {LoggedEvent} e @param {(ms: number) => string} when */
export const eventItem = (e, when) => el('li',
  el('div.head', el('span.tag.' + (colours.get(e.kind) ?? 'faint'), e.kind), el('strong', e.what), el('span.faint.facts', e.facts),
    el('time.faint', `${e.node} · ${when(e.time / 1000)}`)),
  e.why && el('div.why', e.why),
  e.table && el('a.faint.where', {href: href('tablets', {table: e.table, key: e.keys?.[0]})},
    e.table, e.keys && [' ', key(brief(e.keys[0]), '(first)'), ' to ', key(brief(e.keys[1]), '(last)')]));

/** @param {Params} params @returns {Page} */
export function events(params) {
  const kinds = el('div'), list = el('ol.events.roomy'), onward = el('span');
  return {
    view: [kinds, card([el('h2', 'Events, newest first'), onward], list)],
    async refresh() {
      const {events, more, counts} = await get('events', params);
      fill(kinds, choice('events', {kind: params.kind}, 'kind', [['', 'all'], ...Object.entries(counts).map(([kind, n]) => [kind, `${kind} ${whole(n)}`])]));
      fill(list, events?.map(e => eventItem(e, date)));
      fill(onward, more && el('a', {href: href('events', {...params, before: events?.at(-1)?.time})}, 'older'));
    },
  };
}
