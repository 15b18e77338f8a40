import {getJson} from './api.js';
import {createElement, createStatusLabel, createViewShardLink, formatCount, formatNumber, formatTime} from './dom.js';

const MAX_NAME_COUNT = 5;

export const incidentsPage = {
  loadData: () => getJson('incidents'),
  renderData: ({incidents}) => [
    createElement('h1', {}, formatCount(incidents.length, 'incident')),
    ...(incidents.length ? incidents.map(createIncident) : [createElement('section', {}, 'Every view-shard has caught up.')]),
  ],
};

function createIncident(incident) {
  const unlistedCount = incident.view_shard_count - incident.first_view_shards.length;
  return createElement('section', {},
    createElement('h2', {}, createStatusLabel(incident.status), ' ', describeIncident(incident)),
    createElement('p', {class: 'muted'},
      `Since ${formatTime(incident.onset)}, in ${formatNames(incident.views, 'view')} on ${formatNames(incident.hosts, 'host')}`),
    incident.reason_detail && createElement('p', {}, incident.reason_detail),
    createElement('p', {class: 'links'},
      incident.first_view_shards.flatMap((viewShard) => [createViewShardLink(viewShard), ' ']),
      unlistedCount > 0 && `and ${formatNumber(unlistedCount)} more`));
}

function describeIncident(incident) {
  const viewShards = formatCount(incident.view_shard_count, 'view-shard');
  return {
    MISSING: `${formatCount(incident.record_count, 'wrong or absent record')} in ${viewShards}`,
    UNKNOWN: `${viewShards} cannot be verified: ${incident.reason}`,
    LAGGING: `${viewShards} behind the source`,
  }[incident.status];
}

function formatNames(names, noun) {
  return names.length > MAX_NAME_COUNT || !names.length ? formatCount(names.length, noun) : names.join(', ');
}
