import {ApiError, getJson} from '../api.js';
import {exportKeys} from '../components/activities.js';
import {renderLagChart, renderPositionBar} from '../components/charts.js';
import {PAGE_SIZE, formatViewShard, renderFigures, renderFindingLink, renderHostLink, renderKeyLink, renderPager, renderStatus, renderTable} from '../components/elements.js';
import {renderFindingsTable} from '../components/findings-table.js';
import {formatCount, formatNumber, formatPosition, formatRange, formatSeconds, formatTime, listCauseColumns} from '../components/format.js';
import {describeReason, renderReasonDetail} from '../components/reasons.js';
import {html, nothing} from '../lit/lit-html.js';

const STEADY_LAG_TREND = 0.05;

export const viewShardPage = {
  getTitle: ({parameters}) => formatViewShard(parameters) || 'View-shard',
  notFoundText: 'There is no such view-shard.',
  loadData: async ({view, table, shard, offset}) => {
    if (!view || !shard) {
      throw new ApiError(400, 'the address names no view and shard');
    }
    const path = `status/${encodeURIComponent(view)}/${encodeURIComponent(shard)}`;
    const [verdict, history] = await Promise.all([getJson(path, {table}), getJson(`${path}/lag`, {table})]);
    // Without a quorum this list is refused. The verdict then says so, and has the known findings.
    const findings = verdict.findings.length && verdict.reason !== 'no_quorum'
      ? await getJson('findings', {view, table, shard, offset, order: 'size', limit: PAGE_SIZE, partial: true})
      : null;
    return {verdict, history, findings};
  },
  renderData: ({verdict, history, findings}, context) => {
    const isCurrent = verdict.evidence_current && !context.isOutdated;
    const qualifier = isCurrent ? '' : ' (last known)';
    return html`
      <section id="verdict">
        <p>${renderStatus(verdict.status, context.isOutdated)} ${context.isOutdated ? `It was ${verdict.status}.` : describeVerdict(verdict)}</p>
        ${verdict.scope_from_position ? html`<p>Only the keys that were written from position ${formatNumber(verdict.scope_from_position)} on are covered.</p>` : nothing}
        ${verdict.throttle ? html`<p>An operator has ${verdict.throttle.mode} the audit. ${verdict.throttle.note}</p>` : nothing}
        ${renderReasonDetail(verdict.reason, verdict.reason_detail)}
        ${!isCurrent && verdict.source ? html`<h2>Last known figures${context.isOutdated ? '' : `, ${formatSeconds(verdict.age_seconds)} old`}</h2>` : nothing}
        <div class=${isCurrent ? '' : 'last-known'}>${renderFigures(listFigures(verdict))}</div>
      </section>
      ${verdict.findings.length ? renderFindings(verdict, findings, context) : nothing}
      ${renderGroups(`Overdue records${qualifier}`, verdict.overdue_records, html`
        <p><button @click=${() => exportKeys({view: verdict.view, table: verdict.table, shard: verdict.shard, overdue: true})}>Export overdue keys</button></p>`)}
      ${renderGroups(`Unconfirmed gaps${qualifier}`, verdict.unconfirmed_gaps, renderLateEntries(verdict.late_entries))}
      ${renderGroups(`Undecidable keys${qualifier}`, verdict.undecidable_keys, nothing)}
      <section>
        <h2>Log positions${qualifier}</h2>
        ${verdict.source ? renderPositionBar(verdict, isCurrent) : 'No result has arrived yet.'}
      </section>
      <section>
        <h2>Applier lag${context.isOutdated ? qualifier : ''}</h2>
        ${renderLagChart(history.applier_lag_seconds, history.interval_seconds)}
      </section>`;
  },
};

function describeVerdict(verdict) {
  const recordCount = verdict.findings.reduce((sum, finding) => sum + finding.record_count, 0);
  switch (verdict.status) {
    case 'CAUGHT_UP':
      return verdict.source.position < 0 ? 'The source and the copy are both empty.' : `Every record is correct through position ${formatNumber(verdict.verified_position)}.`;
    case 'LAGGING':
      return `Behind by ${formatSeconds(verdict.lag_seconds)}; nothing is lost. ${describeTrend(verdict)}`;
    case 'MISSING':
      return `Skipped or damaged: ${formatCount(recordCount, 'record is', 'records are')} wrong or absent. Waiting will not help.`;
    default:
      return `${describeReason(verdict.reason, [verdict.view], [verdict.host])} This has lasted ${formatSeconds(verdict.reason_age_seconds)}.`;
  }
}

function renderLateEntries(entries) {
  if (!entries) {
    return nothing;
  }
  const outcome = entries.count === 0
    ? 'no entry of this view arrived late'
    : `the slowest of this view's ${formatNumber(entries.count)} late entries took ${formatSeconds(entries.max_seconds)}`;
  return html`<p>In the last ${formatSeconds(entries.period_seconds)}, ${outcome}.</p>`;
}

function describeTrend({lag_trend: trend, catch_up_seconds: catchUpSeconds}) {
  if (trend === undefined) {
    return '';
  }
  if (catchUpSeconds !== null) {
    return `The lag is shrinking; it should catch up in about ${formatSeconds(catchUpSeconds)}.`;
  }
  return trend > STEADY_LAG_TREND ? 'The lag is growing.' : 'The lag is steady.';
}

/** With a gap, lag_seconds is the age of the oldest write that the copy lacks, however far the applier is. */
function listFigures(verdict) {
  const hasGaps = verdict.findings.length + verdict.unconfirmed_gaps.length + verdict.overdue_records.length > 0;
  return {
    'Host': renderHostLink(verdict.host),
    'Applier lag': formatSeconds(verdict.applier_lag_seconds),
    ...(hasGaps
      ? {'Oldest gap': verdict.lag_seconds === null ? 'unknown' : `${formatSeconds(verdict.lag_seconds)} old`}
      : {'Entries behind': formatNumber(verdict.lag_entries)}),
    'Verified to': formatPosition(verdict.verified_position),
    'Watermark': formatPosition(verdict.watermark),
    'Source head': formatPosition(verdict.source?.position),
    'Evidence age': formatSeconds(verdict.age_seconds),
    'Storage check age': formatSeconds(verdict.storage_checked_age_seconds),
    ...('pages_checked' in verdict && {
      'Pages': formatCheck(verdict.pages_checked, verdict.unchecked_detail),
      'Indexes': formatCheck(verdict.indexes_checked, verdict.unchecked_detail),
    }),
    ...('source_scrub_period_seconds' in verdict && {
      'Source scrub period': formatSeconds(verdict.source_scrub_period_seconds),
      'Source last re-read': verdict.source_scrubbed_at ? formatTime(verdict.source_scrubbed_at) : 'not yet',
    }),
  };
}

function formatCheck(isChecked, detail) {
  return isChecked ? 'checked' : html`<span title=${detail}>not checked</span>`;
}

function renderFindings({view, table, shard, findings: knownFindings}, list, {parameters, cluster}) {
  return html`
    <section>
      <h2>${formatCount(knownFindings.length, 'open finding')}</h2>
      ${list ? html`
        <p><button @click=${() => exportKeys({view, table, shard})}>Export all keys</button></p>
        ${renderPager(parameters, list.total_count)}
        ${renderFindingsTable(list.findings, cluster)}`
      : html`<p class="links">${knownFindings.slice(0, PAGE_SIZE).map(({id}) => renderFindingLink(id))}</p>`}
    </section>`;
}

function renderGroups(title, groups, buttons) {
  return groups.length ? html`
    <section>
      <h2>${title}</h2>
      ${buttons}
      ${renderTable([
        ['First key', (group) => renderKeyLink(group.first_key), 'text'],
        ['Kind', (group) => group.kind],
        ['Records', (group) => formatNumber(group.record_count)],
        ['Positions', formatRange],
        ...listCauseColumns(groups),
        ['Age', (group) => formatSeconds(group.age_seconds)],
      ], groups, (group) => `${group.from_position} ${group.first_key}`)}
    </section>` : nothing;
}
