// Shows the page that the address names, and keeps it fresh.
//
// A page is a function of the address's parameters and the cluster's overview. It returns
// {view, refresh}: its elements, made once for each list of tables, and what brings them up to date with each new overview.
import {count, get, href} from './kit.js';
import {overview} from './overview.js';
import {top} from './top.js';
import {nodes} from './nodes.js';
import {isCatalog, rows, tablets} from './tables.js';
import {plot} from './plot.js';
import {events} from './events.js';

const pages = new Map(Object.entries({overview, top, nodes, tablets, rows, plot, events}));
const demo = {table: 'demo', prefix: 'truck-00001#'}; // A cluster that has only what `tern demo` writes opens on this plot.
const $ = (/** @type {string} */ selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

let current = {}; // The visit that may touch the page.

async function visit() {
  const [name, query] = location.hash.slice(1).split(/\?(.*)/s);
  const params = Object.fromEntries(new URLSearchParams(query));
  const make = pages.get(name) ?? overview;
  for (const link of $('nav').querySelectorAll('a')) link.classList.toggle('chosen', link.hash === '#' + make.name);

  const self = current = {};
  for (let page, tables, pause = 1000; self === current; await rest(pause)) {
    try {
      const cluster = await get('overview', {scale: params.scale ?? ''}).catch(error => {
        showVerdict('bad', 'No word from the leader');
        throw error;
      });
      if (self !== current) return;
      if (!location.hash && String(cluster.table_names.filter(table => !isCatalog(table))) === demo.table) return location.replace(href('plot', demo));
      for (const list of /** @type {const} */ (['masters', 'servers', 'stores', 'notes', 'needs', 'recoveries'])) cluster[list] ??= [];
      pause = cluster.pause_ms;
      showHealth(cluster);
      if (!page || tables !== String(cluster.table_names)) $('main').replaceChildren(...(page = make({...params}, cluster)).view);
      tables = String(cluster.table_names);
      await page.refresh(cluster);
      if (self === current) showError('');
    } catch (thrown) {
      const error = /** @type {Error & {status?: number}} */ (thrown);
      if (self === current && error.status === 403) return browse(make === plot ? plot : rows, params).catch(error => showError(error.message));
      if (self === current) showError(error.message);
    }
  }
}

// browse is all that there is for a token that is not an admin's: the rows and plots of its own tables.
/** @param {typeof rows | typeof plot} make @param {Params} params */
async function browse(make, params) {
  for (const part of ['#verdict', ...['overview', 'top', 'nodes', 'tablets', 'events'].map(page => `nav [href="#${page}"]`)]) $(part).style.display = 'none';
  const names = await get('tables');
  if (!names.length) throw new Error('This token may read no table, and the rest of the console is for admins.');
  const page = make(params, {table_names: names});
  $('main').replaceChildren(...page.view);
  await page.refresh();
  showError('');
}

// rest also waits while nobody can see the page.
/** @param {number} ms */
const rest = ms => new Promise(resolve => setTimeout(() => requestAnimationFrame(resolve), ms));

/** @param {Cluster} cluster */
function showHealth({leader, needs, notes, unserved_tablets: unserved}) {
  $('#leader').textContent = `${leader} leads`;
  if (needs.length) showVerdict('bad', `${count(needs.length, 'thing')} for a person to do`);
  else if (unserved) showVerdict('busy', `${count(unserved, 'tablet')} on the way to a server`);
  else if (notes.length) showVerdict('busy', 'Seeing to itself');
  else showVerdict('good', 'All is well');
}

/** @param {string} className @param {string} textContent */
const showVerdict = (className, textContent) => Object.assign($('#verdict'), {className, textContent});

/** @param {string} textContent */
function showError(textContent) {
  Object.assign($('#error'), {textContent, hidden: !textContent});
  $('main').classList.toggle('stale', Boolean(textContent));
}

addEventListener('hashchange', visit);
visit();
