// Elements and text. Every string becomes a text node, so keys and notes are never markup.

const SVG_TAGS = new Set(['svg', 'rect', 'line', 'path', 'text']);
const NOTICE_MILLIS = 10000;

let noticeTimer;

/** Creates an element; an attribute named onNAME is a listener, and a false child is omitted. */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS('http://www.w3.org/2000/svg', tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) {
      element.addEventListener(name.slice(2), value);
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat().filter((child) => child || child === 0));
  return element;
}

export function createStatusLabel(status) {
  return createElement('span', {class: `status ${status}`}, status);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement('tr', {}, cells.map((cell) => createElement(tag, {}, cell)));
  return createElement('table', {}, createRow('th', headings), rows.map((cells) => createRow('td', cells)));
}

export function getViewShardUrl({view, shard}) {
  return `#/view-shard?${new URLSearchParams({view, shard})}`;
}

export function createViewShardLink(viewShard) {
  return createElement('a', {href: getViewShardUrl(viewShard)}, `${viewShard.view} ${viewShard.shard}`);
}

export function showNotice(text) {
  const notice = document.getElementById('notice');
  notice.textContent = text;
  notice.hidden = false;
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => (notice.hidden = true), NOTICE_MILLIS);
}

export function formatNumber(value) {
  return value?.toLocaleString('en-US') ?? 'unknown';
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? '' : 's'}`;
}

export function formatSeconds(seconds) {
  if (seconds === null || seconds === undefined) {
    return 'unknown';
  }
  if (seconds < 120) {
    return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  }
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export function formatTime(isoTime) {
  return `${isoTime.slice(0, 10)} ${isoTime.slice(11, 19)} UTC`;
}
