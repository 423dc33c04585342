// Shows the page that the address names, and keeps it fresh.
//
// A page is a function of the address's parameters and the cluster's overview. It returns
// {view, refresh}: its elements, made once for each list of tables, and what brings them up to date with each new overview.
import {count, get} from './kit.js';
import {overview} from './overview.js';
import {nodes} from './nodes.js';
import {rows, tablets} from './tables.js';
import {events} from './events.js';

const pages = new Map(Object.entries({overview, nodes, tablets, rows, events}));
const $ = selector => document.querySelector(selector);

let current; // The visit that may touch the page.

async function visit() {
  const [name, query] = location.hash.slice(1).split(/\?(.*)/s);
  const params = Object.fromEntries(new URLSearchParams(query));
  const make = pages.get(name) ?? overview;
  for (const link of document.querySelectorAll('nav a')) link.classList.toggle('chosen', link.hash === '#' + make.name);

  const self = current = {};
  for (let page, tables, pause = 1000; self === current; await rest(pause)) {
    try {
      const cluster = await get('overview', {scale: params.scale ?? ''}).catch(error => {
        showVerdict('bad', 'No word from the leader');
        throw error;
      });
      if (self !== current) return;
      for (const list of ['masters', 'servers', 'stores', 'notes', 'needs', 'recoveries']) cluster[list] ??= [];
      pause = cluster.pause_ms;
      showHealth(cluster);
      if (tables !== String(cluster.table_names)) $('main').replaceChildren(...(page = make({...params}, cluster)).view);
      tables = String(cluster.table_names);
      await page.refresh(cluster);
      if (self === current) showError('');
    } catch (error) {
      if (self === current && error.status === 403) return browse(params).catch(error => showError(error.message));
      if (self === current) showError(error.message);
    }
  }
}

// browse is all that there is for a token that is not an admin's: the rows of its own tables.
async function browse(params) {
  for (const part of ['nav', '#verdict']) $(part).style.display = 'none';
  const names = await get('tables');
  if (!names.length) throw new Error('This token may read no table, and the rest of the console is for admins.');
  const page = rows(params, {table_names: names});
  $('main').replaceChildren(...page.view);
  await page.refresh();
  showError('');
}

// rest also waits while nobody can see the page.
const rest = ms => new Promise(resolve => setTimeout(() => requestAnimationFrame(resolve), ms));

function showHealth({leader, needs, notes, unserved_tablets: unserved}) {
  $('#leader').textContent = `${leader} leads`;
  if (needs.length) showVerdict('bad', `${count(needs.length, 'thing')} for a person to do`);
  else if (unserved) showVerdict('busy', `${count(unserved, 'tablet')} on the way to a server`);
  else if (notes.length) showVerdict('busy', 'Seeing to itself');
  else showVerdict('good', 'All is well');
}

const showVerdict = (className, textContent) => Object.assign($('#verdict'), {className, textContent});

function showError(textContent) {
  Object.assign($('#error'), {textContent, hidden: !textContent});
  $('main').classList.toggle('stale', Boolean(textContent));
}

addEventListener('hashchange', visit);
visit();
