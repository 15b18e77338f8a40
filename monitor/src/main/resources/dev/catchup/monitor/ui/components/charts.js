// The drawings stretch with the screen. Their labels are ordinary text, and so keep their size.

import {html, nothing, svg} from '../lit/lit-html.js';
import {formatNumber, formatPosition, formatSeconds} from './format.js';

const SAMPLE_COUNT = 60;
const MIN_RANGE_PERCENT = 0.5;

/** Shows the end of the log, from just before the first position that needs attention. */
export function renderPositionBar(verdict, isCurrent) {
  const {verified_position: verified, watermark, source: {position: head}} = verdict;
  const gaps = [...verdict.findings, ...verdict.unconfirmed_gaps, ...verdict.overdue_records];
  const positions = [verified ?? head, watermark ?? head, head, ...gaps.map((gap) => gap.from_position)];
  const lowest = positions.reduce((a, b) => Math.min(a, b));
  const last = positions.reduce((a, b) => Math.max(a, b), 0);
  const first = Math.max(-1, lowest - Math.ceil(Math.max(10, (last - lowest) / 4)));
  const getPercent = (position) => 0.5 + (99 * (position - first)) / (last - first);
  const renderRange = (className, from, to) => svg`
    <rect class=${className} x="${getPercent(from)}%" width="${Math.max(MIN_RANGE_PERCENT, getPercent(to) - getPercent(from))}%"
          y="22" height="26"></rect>`;
  const renderMarker = (name, position, fromY, textY) => {
    const percent = getPercent(position);
    return position === null ? nothing : svg`
      <line class="marker" x1="${percent}%" x2="${percent}%" y1=${fromY} y2=${textY - 4}></line>
      <text x="${percent}%" dx=${percent > 50 ? -5 : 5} y=${textY} text-anchor=${percent > 50 ? 'end' : 'start'}>${name} ${formatPosition(position)}</text>`;
  };
  return html`
    <svg height="88" role="img" aria-label="Log positions">
      ${verified === null || verified < 0 ? nothing : renderRange(isCurrent ? 'verified' : 'last-verified', first, verified)}
      ${renderRange('track', first, head)}
      ${verdict.findings.map((gap) => renderRange('finding', gap.from_position - 1, gap.to_position))}
      ${[...verdict.unconfirmed_gaps, ...verdict.overdue_records].map((gap) => renderRange('gap', gap.from_position - 1, gap.to_position))}
      ${renderMarker('head', head, 22, 13)}
      ${renderMarker('verified', verified, 48, 82)}
      ${renderMarker('watermark', watermark, 48, 65)}
    </svg>
    <p class="muted">From position ${formatNumber(Math.max(0, first))}. Shaded: verified. Solid: findings. Dashed: unconfirmed or overdue.</p>`;
}

/** The line has a break wherever the lag was unknown. */
export function renderLagChart(samples, intervalSeconds) {
  const maxSeconds = Math.max(5, ...samples);
  const path = samples.map((seconds, index) => {
    const point = `${SAMPLE_COUNT - samples.length + index},${100 * (1 - seconds / maxSeconds)}`;
    return seconds === null ? '' : `${(samples[index - 1] ?? null) === null ? `M${point}` : ''}L${point}`;
  });
  return html`
    <div class="chart">
      <div class="y-labels">${[maxSeconds, maxSeconds / 2, 0].map((seconds) => html`<span>${formatSeconds(seconds)}</span>`)}</div>
      <svg height="120" viewBox="0 0 ${SAMPLE_COUNT - 1} 100" preserveAspectRatio="none" role="img" aria-label="Lag over time">
        <path class="axis" d="M0,0H${SAMPLE_COUNT - 1}M0,50H${SAMPLE_COUNT - 1}M0,100H${SAMPLE_COUNT - 1}"></path>
        <path class="lag" d=${path.join('')}></path>
      </svg>
      <div class="x-labels"><span>${formatSeconds(SAMPLE_COUNT * intervalSeconds)} ago</span><span>now</span></div>
    </div>`;
}
