import {getJson} from './api.js';
import {createElement, createStatusLabel, createTable, createViewShardLink, formatNumber, formatSeconds} from './dom.js';

export const recordPage = {
  loadData: async (parameters) => {
    const query = parameters.get('key') ?? parameters.get('query') ?? '';
    const [, shard, position] = (!parameters.has('key') && query.match(/^(\d+)@(\d[\d,]*)$/)) || [];
    const selection = shard ? {shard, position: position.replaceAll(',', '')} : {key: query};
    return {query, ...(await getJson(`explain?${new URLSearchParams(selection)}`))};
  },
  renderData: ({query, status, records}) => [
    createElement('h1', {}, query, ' ', createStatusLabel(status)),
    ...records.map(createRecord),
  ],
};

function createRecord(record) {
  const rows = record.views.map((view) => [
    record.shard === null ? view.view : createViewShardLink({view: view.view, shard: record.shard}),
    createStatusLabel(view.status),
    view.message,
    view.host,
    formatSeconds(view.age_seconds),
  ]);
  return createElement('section', {},
    record.position !== null && createElement('h2', {}, `Shard ${record.shard}, position ${formatNumber(record.position)}`),
    createElement('p', {}, record.message),
    createTable(['View', 'Status', 'Answer', 'Host', 'Evidence age'], rows));
}
