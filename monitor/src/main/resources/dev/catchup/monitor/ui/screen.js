// Draws the page without disturbing the user. lit-html changes only the nodes whose values differ,
// and makes every value a text node, so keys and notes are never markup.

import {render} from './lit/lit-html.js';

/** A pointer that is held for longer must not keep old data on the screen. */
const MAX_CLICK_MILLIS = 2000;

let createTemplate;
let pointerDownTime = -Infinity;

export function startDrawing(newCreateTemplate) {
  createTemplate = newCreateTemplate;
  addEventListener('pointerdown', () => (pointerDownTime = performance.now()), true);
  for (const type of ['pointerup', 'pointercancel']) {
    addEventListener(type, () => setTimeout(() => {
      pointerDownTime = -Infinity;
      drawScreen();
    }), true);
  }
}

/** Does nothing during a click, whose target could otherwise move away under the pointer. */
export function drawScreen() {
  if (performance.now() - pointerDownTime > MAX_CLICK_MILLIS) {
    const restoreFocus = captureFocus();
    const restoreSelection = captureSelection();
    render(createTemplate(), document.body);
    restoreFocus();
    restoreSelection();
  }
}

/** An element loses the focus when its row moves. */
function captureFocus() {
  const element = document.activeElement;
  return () => element !== document.activeElement && element?.isConnected && element.focus({preventScroll: true});
}

/** A selection collapses when its text changes or its row moves. */
function captureSelection() {
  const selection = getSelection();
  const {isCollapsed, anchorNode, anchorOffset, focusNode, focusOffset} = selection;
  const clampOffset = (node, offset) => Math.min(offset, node.length ?? node.childNodes.length);
  return () => {
    const isUnchanged = selection.anchorNode === anchorNode && selection.anchorOffset === anchorOffset &&
        selection.focusNode === focusNode && selection.focusOffset === focusOffset;
    if (!isCollapsed && !isUnchanged && anchorNode.isConnected && focusNode.isConnected) {
      selection.setBaseAndExtent(anchorNode, clampOffset(anchorNode, anchorOffset), focusNode, clampOffset(focusNode, focusOffset));
    }
  };
}
