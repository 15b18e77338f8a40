// Calls to the monitor that served the page.

const TIMEOUT_MILLIS = 4000;
const TOKEN_KEY = 'catchup-token';

export class ApiError extends Error {
  constructor(statusCode, message) {
    super(message);
    this.statusCode = statusCode;
  }
}

export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export async function getJson(path) {
  return (await sendRequest(path, {signal: AbortSignal.timeout(TIMEOUT_MILLIS)})).json();
}

export async function postJson(path, body) {
  const headers = {'Content-Type': 'application/json'};
  return (await sendRequest(path, {method: 'POST', headers, body: JSON.stringify(body)})).json();
}

/** Saves a response as a file. A plain link could not carry the token. */
export async function downloadFile(path, fileName) {
  const link = document.createElement('a');
  link.href = URL.createObjectURL(await (await sendRequest(path, {})).blob());
  link.download = fileName;
  link.click();
  URL.revokeObjectURL(link.href);
}

async function sendRequest(path, options) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const headers = {...options.headers, ...(token && {Authorization: `Bearer ${token}`})};
  const response = await fetch(`../api/v1/${path}`, {...options, headers, cache: 'no-store'});
  if (!response.ok) {
    const body = await response.json().catch(() => ({}));
    throw new ApiError(response.status, body.error ?? `HTTP status ${response.status}`);
  }
  return response;
}
