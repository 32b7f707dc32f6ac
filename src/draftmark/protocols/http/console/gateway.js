// Requests to the HTTP interface.

import { preserveDigits } from "./cells.js";
import { getElement } from "./elements.js";

// Each sign-out changes this id, which ends the sessions of the other tabs, including those that are suspended.
const SESSION_KEY = "session-id";
const getSessionId = () => localStorage.getItem(SESSION_KEY) ?? "";
export const hasSignedOut = () => sessionStorage.getItem(SESSION_KEY) !== getSessionId();
export const endSessions = () => localStorage.setItem(SESSION_KEY, Math.random());
if (hasSignedOut()) sessionStorage.clear();
sessionStorage.setItem(SESSION_KEY, getSessionId());

export const getToken = () => sessionStorage.getItem("token") ?? getElement("token").value.trim();

// A query without LIMIT can stream more rows than a page can hold. Cancelling the body ends that query.
const MAX_STREAM_BYTES = 256 << 20;

function readText(response) {
  let sizeBytes = 0;
  const limit = new TransformStream({
    transform(chunk, controller) {
      sizeBytes += chunk.length;
      if (sizeBytes > MAX_STREAM_BYTES) controller.error(new RangeError());
      else controller.enqueue(chunk);
    },
  });
  return new Response(response.body.pipeThrough(limit)).text().catch((error) => {
    if (sizeBytes <= MAX_STREAM_BYTES) throw error;
    throw new Error(`The result exceeds ${MAX_STREAM_BYTES >> 20} MiB. Add a LIMIT, or export it with COPY.`);
  });
}

const PARSED_SLICE_LENGTH = 500_000, ROWS_START = '],"rows":[';

// Parses a long list of rows in slices, between which the page responds.
async function parseBody(text, signal) {
  const rowsIndex = text.length > PARSED_SLICE_LENGTH ? text.indexOf(ROWS_START) : -1;
  if (rowsIndex < 0) return JSON.parse(text, preserveDigits);
  const slices = [], head = text.slice(0, rowsIndex + ROWS_START.length);
  let start = head.length, length = PARSED_SLICE_LENGTH, end;
  while ((end = text.indexOf("],[", start + length) + 1)) {
    try {
      slices.push(JSON.parse(`[${text.slice(start, end)}]`, preserveDigits));
      [start, length] = [end + 1, PARSED_SLICE_LENGTH];
    } catch {
      length *= 2; // The slice ends inside a text.
    }
    await new Promise((resolve) => setTimeout(resolve));
    signal?.throwIfAborted();
  }
  const result = JSON.parse(head + text.slice(start), preserveDigits);
  return { ...result, rows: [...slices, result.rows].flat() };
}

async function createResponseError(response) {
  const { error } = await response.json().catch(() => ({}));
  const message = error?.message ?? `The gateway or a proxy answered with HTTP status ${response.status}.`;
  const advice = message.includes("timeout_ms") ? " (in the console, that is Timeout)" : "";
  return Object.assign(new Error(message + advice), { status: response.status });
}

// The response to COPY is no JSON, and becomes `{ file }`.
export async function callGateway(path, body, signal) {
  if (!getToken()) throw new Error("Sign in with the token from cluster.json, or with name:password.");
  const token = new TextEncoder().encode(getToken());
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${String.fromCharCode(...token)}`, "Content-Type": "application/json" },
    body: body && JSON.stringify(body),
    signal,
  }).catch((error) => {
    throw error instanceof TypeError ? new Error("The gateway cannot be reached. A statement other than a query may still take effect.", { cause: error }) : error;
  });
  const error = response.ok ? null : await createResponseError(response);
  if (response.status === 401 && sessionStorage.getItem("token") !== null) {
    sessionStorage.clear();
    sessionStorage.setItem(SESSION_KEY, getSessionId());
    dispatchEvent(new Event("session-rejected"));
  }
  if (error) throw error;
  return response.headers.has("Draftmark-Watermark") ? { file: await response.blob() } : parseBody(await readText(response), signal);
}

const RETRY_COUNT = 3, RETRY_DELAY_MS = 1000;
const REFUSAL_STATUSES = [429, 503];

// Returns the first word outside comments. Block comments nest.
function getKeyword(sql) {
  const outerToken = /--[^\n\r]*|\/\*|\w+/g, commentDelimiter = /\/\*|\*\//g;
  let depth = 0, index = 0;
  while (true) {
    const pattern = depth ? commentDelimiter : outerToken;
    pattern.lastIndex = index;
    const [token] = pattern.exec(sql) ?? [""];
    index = pattern.lastIndex;
    if (token === "/*") depth++;
    else if (token === "*/") depth--;
    else if (!token.startsWith("--")) return token.toLowerCase();
  }
}

export const isQuery = (sql) => ["select", "with", "values", "explain", "show", "copy"].includes(getKeyword(sql));

const generateId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// A statement can be longer than the storage allows.
function getAttemptKey(sql) {
  let [first, second] = [0, 0];
  for (let index = 0; index < sql.length; index++) {
    first = Math.imul(first ^ sql.charCodeAt(index), 0x01000193);
    second = Math.imul(second ^ (second >>> 15), 0x2c1b3c6d) + sql.charCodeAt(index);
  }
  return `attempt ${sql.length} ${first} ${second}`;
}

// The tab keeps the id and attempt number of an INSERT until its outcome is known, also across a reload. So running it again stores its rows once.
// A run that continues an earlier one has a `rerun_id`, which its automatic retries share. A table with a primary key stores that run's rows again.
export async function runStatement(request, signal, retryCount = RETRY_COUNT, path = null) {
  const isInsert = getKeyword(request.sql) === "insert", key = getAttemptKey(isInsert ? request.sql : "");
  const [requestId, index] = JSON.parse(sessionStorage.getItem(key)) ?? [generateId(), 0];
  path ??= index ? `/v1/query?rerun_id=${generateId()}` : "/v1/query";
  if (isInsert) sessionStorage.setItem(key, JSON.stringify([requestId, index + 1]));
  try {
    const answer = await callGateway(path, { ...request, attempt: [requestId, index] }, signal);
    sessionStorage.removeItem(key);
    return answer;
  } catch (error) {
    if (error.status < 500 && !REFUSAL_STATUSES.includes(error.status)) sessionStorage.removeItem(key);
    const mayRetry = isInsert ? (error.cause ?? error) instanceof TypeError : isQuery(request.sql) && REFUSAL_STATUSES.includes(error.status);
    if (!mayRetry || !retryCount) throw error;
  }
  await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  return runStatement(request, signal, retryCount - 1, path);
}
