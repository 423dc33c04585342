// What all pages use: elements, words for numbers, and the way to the master.

// el('td.number', {title: 'x'}, 'text', child) makes an element. Strings only ever become text.
/** @template {string} Name @param {Name} name @param {...(Part | Record<string, unknown>)} parts @returns {Made<Name>} */
export function el(name, ...parts) {
  const [tag, ...classes] = name.split('.');
  const node = document.createElement(tag);
  node.classList.add(...classes);
  if (parts[0]?.constructor === Object) Object.assign(node, parts.shift());
  node.append(.../** @type {(Node | string)[]} */ (/** @type {unknown[]} */ (parts).flat(Infinity).filter(part => part || part === 0)));
  return /** @type {Made<Name>} */ (node);
}

// fill makes a node show the parts. It touches only what differs, so that a refresh leaves
// selections and scrolling alone.
/** @param {Node} node @param {...Part} parts */
export function fill(node, ...parts) {
  const fresh = el('div', parts).childNodes;
  while (node.childNodes.length > fresh.length) node.lastChild?.remove();
  [...fresh].forEach((child, i) => {
    const old = node.childNodes[i];
    if (!old) node.appendChild(child);
    else if (!old.cloneNode().isEqualNode(child.cloneNode())) old.replaceWith(child);
    else if (!old.isEqualNode(child)) fill(old, ...child.childNodes);
  });
}

/** @template Item @param {Column<Item>[]} columns @param {Item[]} items */
export function table(columns, items) {
  /** @param {string} tag @param {Column<Item>} column */
  const cell = (tag, column) => tag + (column.number ? '.number' : '');
  return el('table',
    el('thead', el('tr', columns.map(c => el(cell('th', c), c.name)))),
    el('tbody', items.map(item => el('tr', columns.map(c => el(cell('td', c), c.show(item)))))));
}

/** @param {Part} title @param {...Part} parts */
export const card = (title, ...parts) => el('section.card', el('div.title', title), ...parts);
/** @param {string | undefined} text */
export const key = (text, open = '') => text ? el('code', text) : el('span.faint', open);

// hex turns text with \xNN in it into two digits a byte.
/** @param {string} text */
export const hex = text => text.replace(/\\x(..)|[^…]/gu, (letter, digits) =>
  digits ?? [...new TextEncoder().encode(letter)].map(byte => byte.toString(16).padStart(2, '0')).join(''));

// brief is for where room is short: a binary key is shown in hex, less the zeros at its end.
export const brief = (text = '') => text.includes('\\x') ? '0x' + hex(text).replace(/(?<=..)(00)+$/, '') : text;

/** @param {number} value @param {number} max */
export const meter = (value, max) => el('progress', {value, max: max || 1});

// The address after the # holds all of the console's state, so any view can be linked to.
/** @param {string} page @param {Record<string, string | number | undefined>} params */
export function href(page, params = {}) {
  const query = String(new URLSearchParams(Object.entries(params).flatMap(([name, value]) => value ? [[name, String(value)]] : [])));
  return '#' + page + (query && '?' + query);
}

// choice is a row of links that each set one parameter. Its options are [value, label].
/** @param {string} page @param {Params} params @param {string} name @param {string[][]} options */
export const choice = (page, params, name, options) => el('span.choice', options.map(([value, label]) =>
  el((params[name] ?? '') === value ? 'a.chosen' : 'a', {href: href(page, {...params, [name]: value})}, label)));

/** @param {string} name @param {string} chosen @param {string[][]} options */
export const select = (name, chosen, options) =>
  el('select', {name, ariaLabel: name}, options.map(([value, label]) => el('option', {value, selected: value === chosen}, label)));

// form goes to a page with what has been typed into its fields.
/** @param {string} page @param {...Part} fields */
export function form(page, ...fields) {
  /** @param {Event} event */
  const submit = event => {
    event.preventDefault();
    location.hash = href(page, /** @type {Params} */ (Object.fromEntries(new FormData(node))));
  };
  const node = el('form', {onsubmit: submit}, fields);
  node.onchange = event => event.target instanceof HTMLSelectElement && submit(event);
  return node;
}

/** @param {string} name @param {Params} params @param {string} placeholder */
export const input = (name, params, placeholder) =>
  el('input', {name, value: params[name] ?? '', placeholder, ariaLabel: placeholder, spellcheck: false, autocomplete: 'off'});

/** @template {keyof Answers} What @param {What} what @param {Params} params @returns {Promise<Answers[What]>} */
export async function get(what, params = {}) {
  // Not relative to the page's address, which may have a password in it.
  const url = new URL(`api/${what}?${new URLSearchParams(params)}`, location.origin + location.pathname);
  const response = await fetch(url, {signal: AbortSignal.timeout(10_000)}).catch(() => {
    throw new Error('This master does not answer. Any other serves the console too.');
  });
  if (!response.ok) throw Object.assign(new Error(await response.text()), {status: response.status});
  return response.json();
}

const compact = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});
/** @param {number} n */
export const short = n => compact.format(Math.round(n));
/** @param {number} n */
export const whole = n => Math.round(n).toLocaleString('en');
/** @param {number} n @param {string} noun */
export const count = (n, noun) => `${whole(n)} ${noun}${n === 1 ? '' : 's'}`;
/** @param {number} s */
export const seconds = s => !s ? '–' : s >= 1 ? `${+s.toPrecision(2)} s` : `${+(s * 1000).toPrecision(2)} ms`;
/** @param {number} ms */
export const clock = ms => new Date(ms).toLocaleTimeString('en-GB');
/** @param {number} ms */
export const date = ms => new Date(ms).toLocaleString('sv'); // Sweden writes 2027-01-15 08:00:00.
/** @template {string} Field @param {Record<Field, number>[]} items @param {Field} field */
export const sum = (items, field) => items.reduce((total, item) => total + item[field], 0);
export const byName = new Intl.Collator('en', {numeric: true}).compare;

/** @param {number} n */
export function bytes(n) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 5), scaled = n / 1024 ** power;
  return `${+scaled.toFixed(scaled < 10 ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'][power]}`;
}

// surface returns a canvas's pen, cleared, sharp on any screen, and its size on the page.
/** @param {HTMLCanvasElement} canvas */
export function surface(canvas) {
  const {clientWidth: width, clientHeight: height} = canvas;
  Object.assign(canvas, {width: width * devicePixelRatio, height: height * devicePixelRatio});
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
  pen.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(pen, {font: `11px ${getComputedStyle(canvas).fontFamily}`, textBaseline: 'middle'});
  return {pen, width, height};
}

/** @param {string} name */
export const colour = name => getComputedStyle(document.body).getPropertyValue('--' + name);
