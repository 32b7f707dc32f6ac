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
  if (response.status === 401) sessionStorage.removeItem("token");
  const result = JSON.parse(await readText(response), preserveDigits);
  if (response.ok) return result;
  const advice = result.error.message.includes("timeout_ms") ? " (in the console, that is Timeout)" : "";
  throw new Error(result.error.message + advice);
}

// The id and attempt number of each statement without a response. Running such an INSERT again stores its rows once.
const unansweredAttempts = new Map();
const INSERT_RETRY_COUNT = 3;
const RETRY_DELAY_MS = 1000;

export async function runStatement(request, signal, retryCount = /^\s*insert\b/i.test(request.sql) ? INSERT_RETRY_COUNT : 0) {
  const [requestId, index] = unansweredAttempts.get(request.sql) ?? [crypto.getRandomValues(new Uint32Array(4)).join("-"), 0];
  unansweredAttempts.delete(request.sql);
  try {
    return await callGateway("/v1/query", { ...request, attempt: [requestId, index] }, signal);
  } catch (error) {
    const isConnectionLost = (error.cause ?? error) instanceof TypeError;
    if (isConnectionLost || signal?.aborted) unansweredAttempts.set(request.sql, [requestId, index + 1]);
    if (!isConnectionLost || !retryCount) throw error;
  }
  await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  return runStatement(request, signal, retryCount - 1);
}
