import {getJson} from './api.js';
import {STATUSES, createCellGrid, drawCells} from './cell-grid.js';
import {createElement, createViewShardLink, formatCount, formatNumber} from './dom.js';

const PAGE_MARGIN = 2 * (24 + 17);
const HOST_MARGIN = 2 * 9;
const MAX_LINK_COUNT = 8;

export const viewsPage = createPage((cells, cellSize) =>
  [...Map.groupBy(cells, (cell) => cell.view)].map(([view, viewCells]) =>
    createGroup(view, viewCells, cellSize, document.body.clientWidth - PAGE_MARGIN, MAX_LINK_COUNT)));

export const hostsPage = createPage((cells, cellSize) => {
  const hosts = [...Map.groupBy(cells, (cell) => cell.host)]
    .map(([host, hostCells]) => ({host, hostCells, counts: countStatuses(hostCells)}))
    .sort((a, b) => compareSeverity(a.counts, b.counts) || a.host.localeCompare(b.host, 'en', {numeric: true}));
  const width = Math.min(
    document.body.clientWidth - PAGE_MARGIN,
    Math.max(110, Math.ceil(Math.sqrt(cells.length / hosts.length)) * cellSize));
  const grid = createElement('div', {class: 'hosts'},
    hosts.map(({host, hostCells}) => createGroup(host, hostCells, cellSize, width, 0)));
  grid.style.setProperty('--group-width', `${width + HOST_MARGIN}px`);
  return [grid];
});

function createPage(createGroups) {
  const renderCells = (data, cells) => [
    createElement('h1', {}, data.cluster, ' ',
      createElement('small', {}, `${formatCount(cells.length, 'view-shard')}, according to ${data.monitor}`)),
    createTotals(cells),
    ...createGroups(cells, cells.length > 5000 ? 6 : 15),
  ];
  return {
    loadData: () => getJson('heat-map'),
    renderData: (data) => renderCells(data, listCells(data)),
    renderUnknown: (data) => renderCells(data, listCells(data).map((cell) => ({...cell, code: 'U'}))),
  };
}

function listCells(data) {
  return data.views.flatMap((view) => view.shards.map((shard, index) => ({
    code: view.statuses[index],
    view: view.name,
    shard,
    host: data.hosts[view.hosts[index]] || '(no host)',
  })));
}

function countStatuses(cells) {
  const counts = {M: 0, U: 0, L: 0, C: 0};
  cells.forEach((cell) => counts[cell.code]++);
  return counts;
}

function compareSeverity(a, b) {
  return b.M - a.M || b.U - a.U || b.L - a.L;
}

/** The totals are the legend too. */
function createTotals(cells) {
  return createElement('div', {class: 'totals'}, Object.entries(countStatuses(cells)).map(([code, count]) =>
    createElement('section', {'class': count ? STATUSES[code] : 'zero', 'data-status': STATUSES[code]},
      drawCells([code], 18, 1), createElement('strong', {}, formatNumber(count)), STATUSES[code])));
}

/** Links the worst cells, because a single one is hard to hit among thousands. */
function createGroup(name, cells, cellSize, width, maxLinkCount) {
  const problems = Object.entries(countStatuses(cells))
    .filter(([code, count]) => code !== 'C' && count > 0)
    .map(([code, count]) => `${formatNumber(count)} ${STATUSES[code].toLowerCase()}`);
  const worstCells = [...'MUL'].flatMap((code) => cells.filter((cell) => cell.code === code).slice(0, maxLinkCount));
  return createElement('section', {},
    createElement('h2', {}, name, ' ', createElement('small', {class: 'links'},
      problems.join(', ') || 'all caught up', ' \u2003', worstCells.slice(0, maxLinkCount).map(createViewShardLink))),
    createCellGrid(cells, cellSize, width));
}
