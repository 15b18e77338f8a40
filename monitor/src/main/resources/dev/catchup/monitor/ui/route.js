// The URL's fragment names the page and holds its filters, so every screen can be linked.

import {formatQuery} from './api.js';

export function parseRoute() {
  const [, path, query] = location.hash.match(/^#?\/*([^?]*?)\/*(?:\?(.*))?$/);
  return {path, parameters: Object.fromEntries(new URLSearchParams(query))};
}

export function formatUrl(path, parameters = {}) {
  return `#/${path}${formatQuery(parameters)}`;
}

/** Returns the URL of the present page with some parameters changed. */
export function formatChangedUrl(changes) {
  const {path, parameters} = parseRoute();
  return formatUrl(path, {...parameters, ...changes});
}
