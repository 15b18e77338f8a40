import {downloadFile, getJson, postJson} from './api.js';
import {createElement, createTable, createViewShardLink, formatCount, formatNumber, formatTime, showNotice} from './dom.js';

const MAX_ROW_COUNT = 200;

export const findingsPage = {
  loadData: async (parameters) => {
    const state = parameters.get('state') === 'closed' ? 'closed' : 'open';
    return {state, ...(await getJson(`findings?state=${state}&limit=${MAX_ROW_COUNT}&partial=true`))};
  },
  renderData: ({state, findings, problem, total_count: totalCount}) => {
    const otherState = state === 'open' ? 'closed' : 'open';
    return [
      createElement('h1', {}, formatCount(totalCount, `${problem ? 'known ' : ''}${state} finding`), ' ',
        createElement('small', {}, createElement('a', {href: `#/findings?state=${otherState}`}, `show ${otherState}`))),
      ...(problem ? [createElement('section', {}, `The list is incomplete: ${problem}.`)] : []),
      ...(problem && !findings.length ? [] : [createFindingsSection(findings, totalCount, {})]),
    ];
  },
};

/** Lists findings; exportFilter selects all the open ones among them in the export endpoint. */
export function createFindingsSection(findings, totalCount, exportFilter) {
  if (!findings.length) {
    return createElement('section', {}, 'No findings.');
  }
  const headings = ['Finding', 'View-shard', 'Kind', 'Positions', 'Records', 'First key', 'First seen', ''];
  return createElement('section', {},
    createElement('p', {},
      findings[0].state === 'open' && [createExportButton('Export all keys', exportFilter), ' '],
      totalCount > findings.length && `Showing ${findings.length} of ${formatNumber(totalCount)}.`),
    createTable(headings, findings.map(listCells)));
}

function listCells(finding) {
  const {from_position: from, to_position: to, first_key: key} = finding;
  return [
    finding.id,
    createViewShardLink(finding),
    finding.kind,
    from === to ? formatNumber(from) : `${formatNumber(from)} to ${formatNumber(to)}`,
    formatNumber(finding.record_count) + (finding.growing ? ', growing' : ''),
    key === null ? 'unknown' : createElement('a', {href: `#/record?${new URLSearchParams({key})}`}, key),
    formatTime(finding.first_seen),
    finding.state === 'open' ? listActions(finding) : `${finding.resolution} at ${formatTime(finding.closed_at)}`,
  ];
}

function listActions(finding) {
  return [
    createButton('Recheck', async () => {
      showNotice(`Rechecking ${finding.id}\u2026`);
      showNotice((await postJson(`findings/${finding.id}/recheck`, {})).message);
    }),
    createButton('Acknowledge', async () => {
      const note = prompt(`Note for ${finding.id}`);
      if (note) {
        await postJson(`findings/${finding.id}/ack`, {note});
      }
    }),
    createExportButton('Export', {id: finding.id}),
    finding.acknowledgement && createElement('p', {class: 'muted'}, `Acknowledged: ${finding.acknowledgement.note}`),
  ];
}

function createExportButton(label, filter) {
  return createButton(label, () => downloadFile(`findings/export?${new URLSearchParams(filter)}`, 'keys.jsonl'));
}

function createButton(label, action) {
  return createElement('button', {onclick: () => action().catch((error) => showNotice(error.message))}, label);
}
