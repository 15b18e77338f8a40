// Draws view-shards as cells. Each status has a shape of its own, so colour is never needed.

import {createElement, getViewShardUrl} from './dom.js';

export const STATUSES = {M: 'MISSING', U: 'UNKNOWN', L: 'LAGGING', C: 'CAUGHT_UP'};

const SHAPES = {
  M: (context, x, y, size) => context.rect(x, y, size, size),
  U: (context, x, y, size) => {
    context.rect(x + 1, y + 1, size - 2, size - 2);
    context.rect(x + size - 2, y + 2, 4 - size, size - 4); // Drawn backwards, it leaves a hole.
  },
  L: (context, x, y, size) => {
    context.moveTo(x + size / 2, y + 0.5);
    context.lineTo(x + size - 0.5, y + size - 0.5);
    context.lineTo(x + 0.5, y + size - 0.5);
  },
  C: (context, x, y, size) => context.rect(x + size / 3, y + size / 3, size / 3, size / 3),
};

const colors = new Map();

/** Draws cells of the form {code, view, shard, host} in rows; a click opens the view-shard. */
export function createCellGrid(cells, cellSize, width) {
  const columnCount = Math.max(1, Math.min(cells.length, Math.floor(width / cellSize)));
  const canvas = drawCells(cells.map((cell) => cell.code), cellSize, columnCount);
  const findCell = (event) =>
    cells[Math.floor(event.offsetY / cellSize) * columnCount + Math.floor(event.offsetX / cellSize)];
  canvas.className = 'cells';
  canvas.addEventListener('mousemove', (event) => {
    const cell = findCell(event);
    canvas.title = cell ? `${cell.view} ${cell.shard} on ${cell.host}: ${STATUSES[cell.code]}` : '';
  });
  canvas.addEventListener('click', (event) => {
    if (findCell(event)) {
      location.hash = getViewShardUrl(findCell(event));
    }
  });
  return canvas;
}

export function drawCells(codes, cellSize, columnCount) {
  const [width, height] = [columnCount * cellSize, Math.ceil(codes.length / columnCount) * cellSize];
  // The attribute makes two canvases differ whenever their pixels do.
  const canvas = createElement('canvas', {
    'width': width * devicePixelRatio,
    'height': height * devicePixelRatio,
    'aria-hidden': true,
    'data-statuses': codes.join(''),
  });
  Object.assign(canvas.style, {width: `${width}px`, height: `${height}px`});
  const context = canvas.getContext('2d');
  context.scale(devicePixelRatio, devicePixelRatio);
  codes.forEach((code, index) => {
    context.fillStyle = getColor(STATUSES[code]);
    context.globalAlpha = code === 'C' ? 0.5 : 1;
    context.beginPath();
    SHAPES[code](context, (index % columnCount) * cellSize, Math.floor(index / columnCount) * cellSize, cellSize);
    context.fill();
  });
  return canvas;
}

function getColor(status) {
  if (!colors.has(status)) {
    const sample = document.body.appendChild(createElement('span', {class: status}));
    colors.set(status, getComputedStyle(sample).color);
    sample.remove();
  }
  return colors.get(status);
}
