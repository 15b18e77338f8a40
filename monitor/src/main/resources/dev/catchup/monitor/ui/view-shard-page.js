import {getJson} from './api.js';
import {createLagChart, createPositionBar} from './charts.js';
import {createElement, createStatusLabel, formatCount, formatNumber, formatSeconds} from './dom.js';
import {createFindingsSection} from './findings-page.js';

export const viewShardPage = {
  loadData: async (parameters) => {
    const filter = {view: parameters.get('view'), shard: parameters.get('shard')};
    const path = `status/${encodeURIComponent(filter.view)}/${encodeURIComponent(filter.shard)}`;
    const [verdict, history] = await Promise.all([getJson(path), getJson(`${path}/lag`)]);
    // Without a quorum this list is refused; the verdict then says so, and its bar shows the findings.
    const findings = verdict.findings.length && verdict.reason !== 'no_quorum'
      ? await getJson(`findings?${new URLSearchParams({...filter, limit: 200})}`)
      : null;
    return {filter, verdict, history, findings};
  },
  renderData: ({filter, verdict, history, findings}) => [
    createElement('h1', {}, `${verdict.view} ${verdict.shard} `, createStatusLabel(verdict.status)),
    createElement('section', {}, createElement('p', {}, describeVerdict(verdict)), createFigures(verdict)),
    createElement('section', {}, createElement('h2', {}, 'Log positions'),
      verdict.source ? createPositionBar(verdict) : 'No result has arrived yet.'),
    createElement('section', {}, createElement('h2', {}, 'Lag'), createLagChart(history)),
    ...(findings ? [createFindingsSection(findings.findings, findings.total_count, filter)] : []),
  ],
};

function describeVerdict(verdict) {
  const recordCount = verdict.findings.reduce((sum, finding) => sum + finding.record_count, 0);
  const sentence = {
    CAUGHT_UP: `Every record is correct through position ${formatNumber(verdict.verified_position)}.`,
    LAGGING: `Behind by ${formatSeconds(verdict.lag_seconds)}; nothing is lost. ${describeTrend(verdict)}`,
    MISSING: `${formatCount(recordCount, 'record')} wrong or absent below the watermark. Waiting will not help.`,
    UNKNOWN: `Nobody can tell, for ${formatSeconds(verdict.reason_age_seconds)} (${verdict.reason}): ${verdict.reason_detail}.`,
  }[verdict.status];
  return verdict.throttle ? `${sentence} An operator has ${verdict.throttle.mode} the audit.` : sentence;
}

function describeTrend({lag_trend: trend, catch_up_seconds: catchUpSeconds}) {
  if (trend === undefined) {
    return '';
  }
  if (catchUpSeconds !== null) {
    return `It should catch up in about ${formatSeconds(catchUpSeconds)}.`;
  }
  return trend > 0.05 ? 'The lag is growing.' : 'The lag is steady.';
}

function createFigures(verdict) {
  const figures = {
    'Host': verdict.host ?? 'none',
    'Verified to': formatNumber(verdict.verified_position),
    'Watermark': formatNumber(verdict.watermark),
    'Source head': formatNumber(verdict.source?.position),
    'Lag': `${formatSeconds(verdict.lag_seconds)}, ${formatNumber(verdict.lag_entries)} entries`,
    'Evidence age': formatSeconds(verdict.age_seconds),
    'Storage check age': formatSeconds(verdict.storage_checked_age_seconds),
  };
  return createElement('dl', {}, Object.entries(figures).map(([name, value]) =>
    createElement('div', {}, createElement('dt', {}, name), createElement('dd', {}, value))));
}
