// Shows the page that the URL names, refreshes it, and turns it to unknown if the monitor is lost.

import {setToken} from './api.js';
import {createElement, createStatusLabel, formatSeconds} from './dom.js';
import {findingsPage} from './findings-page.js';
import {hostsPage, viewsPage} from './heat-map-page.js';
import {incidentsPage} from './incidents-page.js';
import {recordPage} from './record-page.js';
import {viewShardPage} from './view-shard-page.js';

const REFRESH_MILLIS = 2000;
const MAX_DATA_AGE_MILLIS = 6500;

// A page has loadData(parameters), renderData(data) and optionally renderUnknown(lastData).
const PAGES = new Map([
  ['/', viewsPage],
  ['/hosts', hostsPage],
  ['/incidents', incidentsPage],
  ['/findings', findingsPage],
  ['/record', recordPage],
  ['/view-shard', viewShardPage],
]);

const main = document.querySelector('main');
const connectionBanner = document.getElementById('connection');
const tokenForm = document.getElementById('token');
let visit;

function openPage() {
  const url = new URL(location.hash.slice(1) || '/', location.origin);
  for (const link of document.querySelectorAll('nav a')) {
    link.ariaCurrent = link.hash === `#${url.pathname}` ? 'page' : null;
  }
  main.replaceChildren();
  visit = {page: PAGES.get(url.pathname) ?? viewsPage, parameters: url.searchParams, dataTime: performance.now()};
  refreshPage(visit);
}

async function refreshPage(current) {
  const requestTime = performance.now();
  const outcome = await current.page.loadData(current.parameters).then((data) => ({data}), (error) => ({error}));
  if (current !== visit) {
    return;
  }
  const statusCode = outcome.error?.statusCode;
  tokenForm.hidden = statusCode !== 401;
  if (!outcome.error) {
    Object.assign(current, {data: outcome.data, dataTime: requestTime, cause: null});
    showSections(current.page.renderData(outcome.data));
  } else if (statusCode < 500) {
    Object.assign(current, {data: null, dataTime: requestTime, cause: null});
    showSections([createElement('section', {}, outcome.error.message)]);
  } else {
    showUnknown(statusCode ? outcome.error.message : 'the monitor does not answer');
  }
  updateBanner();
  setTimeout(() => current === visit && refreshPage(current), REFRESH_MILLIS);
}

function showUnknown(cause) {
  visit.cause = cause;
  showSections(
    visit.data && visit.page.renderUnknown
      ? visit.page.renderUnknown(visit.data)
      : [createElement('section', {}, createStatusLabel('UNKNOWN'), ' Nothing on this page can be shown to be current.')]);
}

/** Also catches a request that hangs, and a page whose timers were suspended. */
function updateBanner() {
  const ageMillis = performance.now() - visit.dataTime;
  if (!visit.cause && ageMillis > MAX_DATA_AGE_MILLIS) {
    showUnknown('the monitor does not answer');
  }
  connectionBanner.hidden = !visit.cause;
  connectionBanner.textContent = `UNKNOWN: ${visit.cause}. No current data for ${formatSeconds(ageMillis / 1000)}.`;
}

/** Keeps unchanged sections, so that a refresh takes away neither focus nor selection. */
function showSections(sections) {
  sections.forEach((section, index) => {
    const shown = main.children[index];
    if (!shown) {
      main.append(section);
    } else if (!shown.isEqualNode(section)) {
      shown.replaceWith(section);
    }
  });
  [...main.children].slice(sections.length).forEach((section) => section.remove());
}

document.getElementById('search').addEventListener('submit', (event) => {
  event.preventDefault();
  location.hash = `#/record?${new URLSearchParams({query: event.target.query.value.trim()})}`;
});
tokenForm.addEventListener('submit', (event) => {
  event.preventDefault();
  setToken(tokenForm.token.value.trim());
  openPage();
});
addEventListener('hashchange', openPage);
document.addEventListener('visibilitychange', updateBanner);
openPage();
setInterval(updateBanner, 500);
