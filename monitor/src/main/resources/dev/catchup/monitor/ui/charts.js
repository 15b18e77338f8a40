import {createElement, formatNumber, formatSeconds} from './dom.js';

const WIDTH = 1000;
const BAR_TOP = 22;
const BAR_HEIGHT = 26;
const CHART_LEFT = 50;
const CHART_HEIGHT = 110;
const CHART_SAMPLE_COUNT = 60;

/** Shows the end of the log, from just before the first position that needs attention. */
export function createPositionBar(verdict) {
  const {verified_position: verified, watermark, source: {position: head}} = verdict;
  const gaps = [...verdict.findings, ...verdict.unconfirmed_gaps];
  const positions = [verified ?? head, watermark ?? head, head, ...gaps.map((gap) => gap.from_position)];
  const last = Math.max(...positions, 1);
  const first = Math.max(-1, Math.min(...positions) - Math.ceil(Math.max(10, (last - Math.min(...positions)) / 4)));
  const getX = (position) => 2 + ((WIDTH - 4) * (position - first)) / (last - first);
  const createRange = (className, from, to, overhang) => createElement('rect', {
    class: className,
    x: getX(from),
    y: BAR_TOP - overhang,
    width: Math.max(3, getX(to) - getX(from)),
    height: BAR_HEIGHT + 2 * overhang,
  });
  const bottom = BAR_TOP + BAR_HEIGHT;
  return createElement('svg', {'viewBox': `0 0 ${WIDTH} 100`, 'role': 'img', 'aria-label': 'Log positions'},
    verified !== null && createRange('verified', first, verified, 0),
    createRange('track', first, head, 0),
    verdict.findings.map((gap) => createRange('finding', gap.from_position - 1, gap.to_position, 3)),
    verdict.unconfirmed_gaps.map((gap) => createRange('gap', gap.from_position - 1, gap.to_position, 3)),
    createMarker('head', head, getX, BAR_TOP, 10),
    createMarker('watermark', watermark, getX, bottom, bottom + 16),
    createMarker('verified', verified, getX, bottom, bottom + 32),
    createElement('text', {x: 0, y: 97},
      `From position ${formatNumber(Math.max(0, first))}. Shaded: verified. Solid: findings. Dashed: unconfirmed gaps.`));
}

function createMarker(name, position, getX, fromY, textY) {
  if (position === null) {
    return [];
  }
  const x = getX(position);
  const isRight = x > WIDTH / 2;
  return [
    createElement('line', {class: 'marker', x1: x, x2: x, y1: fromY, y2: textY - 4}),
    createElement('text', {'x': x + (isRight ? -5 : 5), 'y': textY, 'text-anchor': isRight ? 'end' : 'start'},
      `${name} ${formatNumber(position)}`),
  ];
}

/** The line has a break wherever the lag was unknown. */
export function createLagChart({lag_seconds: samples, interval_seconds: intervalSeconds}) {
  const maxSeconds = Math.max(5, ...samples);
  const getY = (seconds) => 8 + CHART_HEIGHT * (1 - seconds / maxSeconds);
  const getX = (index) => WIDTH - 2 - ((WIDTH - 2 - CHART_LEFT) * (samples.length - 1 - index)) / (CHART_SAMPLE_COUNT - 1);
  const path = samples.map((seconds, index) => {
    const point = `${getX(index)},${getY(seconds)}`;
    return seconds === null ? '' : `${(samples[index - 1] ?? null) === null ? `M${point}` : ''}L${point}`;
  });
  return createElement('svg', {'viewBox': `0 0 ${WIDTH} ${CHART_HEIGHT + 28}`, 'role': 'img', 'aria-label': 'Lag over time'},
    [0, maxSeconds / 2, maxSeconds].flatMap((seconds) => [
      createElement('line', {class: 'axis', x1: CHART_LEFT, x2: WIDTH, y1: getY(seconds), y2: getY(seconds)}),
      createElement('text', {'x': CHART_LEFT - 6, 'y': getY(seconds) + 4, 'text-anchor': 'end'}, formatSeconds(seconds)),
    ]),
    createElement('path', {class: 'lag', d: path.join('')}),
    createElement('text', {x: CHART_LEFT, y: CHART_HEIGHT + 24}, `${formatSeconds(CHART_SAMPLE_COUNT * intervalSeconds)} ago`),
    createElement('text', {'x': WIDTH, 'y': CHART_HEIGHT + 24, 'text-anchor': 'end'}, 'now'));
}
