// The form that adds a note. A draft outlives a refusal, an outage and a visit to another page.

import {postJson} from '../api.js';
import {live} from '../lit/directives/live.js';
import {html} from '../lit/lit-html.js';
import {drawScreen} from '../screen.js';
import {formatNumber} from './format.js';

const MAX_NOTE_LENGTH = 1000;
const TIMEOUT_MILLIS = 15_000;
const AUTHOR_KEY = 'catchup-author';

const draftsById = new Map();

export function hasDraft(id) {
  return Boolean(draftsById.get(id)?.text);
}

/** Calls onSaved with the finding as it is after the note. */
export function renderNoteForm(id, cluster, onSaved) {
  const draft = draftsById.get(id) ?? draftsById.set(id, {text: '', message: ''}).get(id);
  const length = [...draft.text.trim()].length;
  const editText = ({target}) => {
    Object.assign(draft, {text: target.value, message: ''});
    drawScreen();
  };
  return html`
    <form class="note-form" @submit=${(event) => submitNote(event, id, draft, onSaved)}>
      <label>Note <textarea name="note" rows="3" .value=${live(draft.text)} @input=${editText}></textarea></label>
      <div class="filters">
        <label>Your name
          <input name="author" maxlength="100" autocomplete="name" ?required=${!cluster.token} value=${localStorage.getItem(AUTHOR_KEY) ?? ''}>
        </label>
        <button>Acknowledge</button>
        <small class=${length > MAX_NOTE_LENGTH ? 'MISSING' : ''}>${formatNumber(length)} of ${formatNumber(MAX_NOTE_LENGTH)} characters</small>
      </div>
      <p role="alert">${draft.message}</p>
    </form>`;
}

async function submitNote(event, id, draft, onSaved) {
  event.preventDefault();
  const [note, author] = [draft.text, event.target.author.value];
  localStorage.setItem(AUTHOR_KEY, author);
  try {
    onSaved(await postJson(`findings/${id}/ack`, {note, author}, TIMEOUT_MILLIS));
    Object.assign(draft, {text: draft.text === note ? '' : draft.text, message: 'Saved.'});
  } catch (error) {
    draft.message = `Not saved: ${error.message}.`;
  }
  drawScreen();
}
