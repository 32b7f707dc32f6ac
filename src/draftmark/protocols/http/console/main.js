import { MAX_ERROR, describeCheck, describeWideAnswer } from "./cells.js";
import { renderChart } from "./chart.js";
import { addToHistory, clearEditor, fillEditor, mayHavePassword, openLink, readEditor } from "./editor.js";
import { createElement, downloadFile, formatValue, getElement, showText } from "./elements.js";
import { callGateway, endSessions, getToken, hasSignedOut, isQuery, runStatement } from "./gateway.js";
import { refreshHealth } from "./health.js";
import { exportRows, renderRows } from "./result_table.js";

const MAX_GROUP_ID_LENGTH_PER_REQUEST = 300_000; // At six bytes a character, this fits the limit on a query body.
const HEALTH_REFRESH_INTERVAL_MS = 3000, WAITING_DELAY_MS = 700, REPEAT_INTERVAL_MS = 1000;
// The console shows every answer with its bounds and status, whatever the user's settings are.
const ANSWER_OPTIONS = { max_error: MAX_ERROR, max_absolute_error: 0, allow_partial: true, allow_wide: true };

// The last request, its answer, the order and page of its rows, and the result of its exact check.
let current = null;
let runningRequest = null;
let lastWrite = null; // The SQL of the last statement if it was no query, and the time of its end or of its last ignored repetition.
const errors = { query: "", health: "", "sign-in": "" }; // The last one of each page, and of signing in.

const isSignedIn = () => sessionStorage.getItem("token") !== null;

const getPageName = () => (location.hash === "#health" ? "health" : "query");
const renderError = () => showText("error", errors["sign-in"] || errors[getPageName()]);

async function reportErrors(source, action) {
  try {
    await action();
    errors[source] = errors["sign-in"] = "";
  } catch (error) {
    errors[source] = error.name === "AbortError" ? `The request was cancelled.${lastWrite ? " The statement may still take effect." : ""}` : error.message;
    renderButtons();
  }
  renderError();
}

async function runWithButtonsDisabled(action) {
  if (runningRequest) return;
  runningRequest = new AbortController();
  errors.query = errors["sign-in"] = "";
  renderError();
  renderButtons();
  const timer = setTimeout(() => (getElement("waiting").hidden = false), WAITING_DELAY_MS);
  await reportErrors("query", () => action(runningRequest.signal));
  clearTimeout(timer);
  getElement("waiting").hidden = true;
  runningRequest = null;
  renderButtons();
}

function renderButtons() {
  getElement("run").disabled = runningRequest !== null;
  getElement("cancel").disabled = runningRequest === null;
  const editor = readEditor(), isOutdated = current !== null && current.request.sql !== editor.sql;
  const hasOtherSettings = current?.answer.columns.length && (current.request.mode !== editor.mode || current.request.confidence !== Number(editor.confidence));
  const earlierSql = isOutdated && !mayHavePassword(current.request.sql) ? `: ${current.request.sql.slice(0, 1000)}` : ".";
  showText("outdated", isOutdated ? `The result below is that of an earlier query${earlierSql}` : hasOtherSettings ? "The result below is that of earlier settings." : "");
  getElement("export").disabled = isOutdated;
  for (const id of ["refine", "run-exactly"]) getElement(id).disabled = runningRequest !== null || isOutdated;
  getElement("check").disabled = runningRequest !== null || isOutdated || !current?.answer.group_ids || current.request.mode === "exact";
  getElement("sign-in").hidden = isSignedIn();
  getElement("sign-out").hidden = !isSignedIn();
}

const readTimeoutMs = () => Number(readEditor().timeout_ms) || undefined;

async function runQuery(signal) {
  const query = readEditor(), request = { ...query, ...ANSWER_OPTIONS, confidence: Number(query.confidence), timeout_ms: readTimeoutMs() };
  const measureName = getElement("measure").selectedOptions[0]?.text;
  addToHistory(query);
  current = null;
  renderAnswer();
  if (isSignedIn()) renderTables().catch(() => {}); // An estimate needs no coordinator, but this list does.
  else await signIn(signal);
  const startTime = performance.now();
  lastWrite = isQuery(query.sql) ? null : { sql: query.sql };
  const answer = await runStatement({ ...request, include_group_ids: true }, signal);
  if (answer.file) return downloadFile(answer.file, answer.file.type.startsWith("text/csv") ? "result.csv" : "result.txt");
  if (lastWrite) lastWrite.time = performance.now();
  if (lastWrite && mayHavePassword(query.sql) && /^(CREATE|ALTER) ROLE/.test(answer.command) && readEditor().sql === query.sql) fillEditor({ sql: "" });
  const bounds = new Set(answer.bound_indices);
  const valueIndices = [...answer.columns.keys()].filter((index) => !bounds.has(index) && index !== answer.may_be_empty_index);
  const measureIndices = valueIndices.filter((index) => bounds.has(index + 1));
  const keyIndices = valueIndices.filter((index) => !bounds.has(index + 1));
  current = { request, answer, valueIndices, measureIndices, keyIndices, rowOrder: [...answer.rows.keys()], pageIndex: 0, check: null, elapsedMs: performance.now() - startTime };
  getElement("measure").replaceChildren(...measureIndices.map((index) => new Option(answer.columns[index], index, false, answer.columns[index] === measureName)));
  renderAnswer();
  if (!answer.columns.length) await renderTables();
}

// A double click or a held key must not repeat a write.
function handleRun(event) {
  const isRepeatedWrite = lastWrite?.sql === readEditor().sql && performance.now() - lastWrite.time < REPEAT_INTERVAL_MS;
  if (isRepeatedWrite) lastWrite.time = performance.now();
  else if (!event.repeat) runWithButtonsDisabled(runQuery);
}

function runAgain(fields) {
  fillEditor(fields);
  runWithButtonsDisabled(runQuery);
}

function splitGroupIds(groupIds) {
  const batches = [];
  let batchLength = Infinity;
  for (const groupId of groupIds) {
    batchLength += groupId.length + 1;
    if (batchLength > MAX_GROUP_ID_LENGTH_PER_REQUEST) {
      batches.push([]);
      batchLength = groupId.length + 1;
    }
    batches.at(-1).push(groupId);
  }
  return batches;
}

// Runs the query on the same rows and clock. Listed groups that its HAVING or LIMIT leaves out are then fetched by id.
async function checkExactly(signal) {
  const { request, answer } = current, rowsById = new Map();
  async function fetchExactRows(fields) {
    const scope = { as_of: answer.watermark, lagging_shards: answer.lagging_shards, now: answer.now, timeout_ms: readTimeoutMs() };
    const exact = await callGateway("/v1/query", { sql: request.sql, mode: "exact", ...ANSWER_OPTIONS, ...scope, ...fields }, signal);
    if (exact.schema_id !== answer.schema_id) throw new Error("A table was replaced since this answer, or its columns have changed. Run the query again.");
    if (exact.retained_since !== answer.retained_since) throw new Error("Rows have expired since this answer. Run the query again.");
    exact.rows.forEach((row, index) => rowsById.set(exact.group_ids[index], row));
  }
  await fetchExactRows({ include_group_ids: true });
  const excludedIds = new Set(answer.group_ids.filter((groupId) => !rowsById.has(groupId)));
  const listedIds = new Set(answer.group_ids), addedRows = [...rowsById].filter(([groupId]) => !listedIds.has(groupId)).map(([, row]) => row);
  for (const groupIds of splitGroupIds(excludedIds)) await fetchExactRows({ group_ids: groupIds });
  current.check = { exactRows: answer.group_ids.map((groupId) => rowsById.get(groupId) ?? null), excludedIds, addedRows };
  renderAnswer();
}

function describeIncompleteAnswer({ status, watermark, lagging_shards }) {
  if (status === "stale") return `STALE: rows acknowledged after ${watermark} are missing, possibly more than 30 seconds of them.`;
  const shards = Object.entries(lagging_shards).map(([name, shardWatermark]) => (shardWatermark ? `${name} after ${shardWatermark}` : name));
  return status === "partial" ? `PARTIAL: rows are missing from ${shards.join(", ")}.` : "";
}

// Cells without width do not make an answer exact: estimates may have chosen its rows.
function describePrecision({ request, answer }) {
  if (answer.command !== "SELECT") return [];
  if (request.mode === "exact") return ["exact"];
  const confidence = `${formatValue(100 * answer.confidence)}% confidence`;
  return answer.max_error_met && answer.rows.length ? [confidence, `values and the choice of rows are within ${100 * MAX_ERROR}%`] : [confidence];
}

function renderAnswer() {
  for (const id of ["warning", "summary", "verdict"]) showText(id, "");
  getElement("wide").hidden = true;
  getElement("result").replaceChildren();
  getElement("pager").hidden = !current?.answer.rows.length;
  renderChart(current, Number(getElement("measure").value));
  if (!current) return;
  const { answer, measureIndices, check, elapsedMs } = current;
  if (!answer.columns.length) return showText("summary", `${answer.command} succeeded.`);
  showText("warning", describeIncompleteAnswer(answer));
  showText("wide-text", describeWideAnswer(answer, measureIndices));
  getElement("wide").hidden = answer.max_error_met;
  getElement("refine").hidden = current.request.mode === "auto" && current.request.timeout_ms !== undefined;
  showText("summary", [
    `${formatValue(answer.rows.length)} rows`, `${elapsedMs.toFixed(0)} ms`, answer.status, `watermark ${answer.watermark}`,
    `${formatValue(answer.rows_scanned)} rows scanned`, ...describePrecision(current),
    ...(answer.retained_since ? [`retained since ${answer.retained_since}`] : []),
  ].join(" · "));
  if (check) showText("verdict", describeCheck(current));
  renderRows(current, renderAnswer);
}

function turnPage(step) {
  current.pageIndex += step;
  renderRows(current, renderAnswer);
}

async function renderTables(signal) {
  const { tables, views = [] } = await callGateway("/v1/tables", undefined, signal);
  const openNames = [...getElement("tables").querySelectorAll("[open] > summary")].map(({ textContent }) => textContent);
  getElement("tables").replaceChildren(...[...tables, ...views].map(({ name, columns }) =>
    createElement("details", openNames.includes(name) ? { open: "" } : {}, createElement("summary", {}, name), columns.map((column) => `${column.name} ${column.type}`).join(", "))));
}

async function signIn(signal) {
  await renderTables(signal);
  sessionStorage.setItem("token", getToken());
  getElement("token").value = "";
  renderButtons();
}

function signOut() {
  clearEditor();
  endSessions();
  reloadIfSignedOut();
}

function reloadIfSignedOut() {
  if (!hasSignedOut()) return;
  sessionStorage.clear();
  getElement("sql").value = "";
  location.reload();
}

// Whoever signs in next may be another user.
function clearPage() {
  current = lastWrite = null;
  runningRequest?.abort();
  clearEditor();
  renderAnswer();
  for (const id of ["tables", "health-page", "measure"]) getElement(id).replaceChildren();
  renderButtons();
}

async function pollHealth() {
  if (getPageName() === "health" && isSignedIn()) await reportErrors("health", refreshHealth);
  setTimeout(pollHealth, HEALTH_REFRESH_INTERVAL_MS);
}

async function renderPage() {
  openLink();
  renderButtons();
  renderError();
  const page = getPageName();
  for (const name of ["query", "health"]) {
    getElement(`${name}-page`).hidden = name !== page;
    getElement(`${name}-link`).setAttribute("aria-current", name === page);
  }
  if (page === "query") renderAnswer(); // A chart that was drawn on a hidden page has no size.
  if (!getToken()) return;
  if (page === "query" || !isSignedIn()) await reportErrors("sign-in", signIn);
  if (page === "health" && isSignedIn()) await reportErrors("health", refreshHealth);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  if (getToken()) renderPage();
  else reportErrors("sign-in", signIn);
});
getElement("sign-out").addEventListener("click", signOut);
getElement("cancel").addEventListener("click", () => runningRequest.abort());
getElement("previous-page").addEventListener("click", () => turnPage(-1));
getElement("next-page").addEventListener("click", () => turnPage(1));
getElement("export").addEventListener("click", () => exportRows(current));
getElement("run").addEventListener("click", handleRun);
getElement("check").addEventListener("click", () => runWithButtonsDisabled(checkExactly));
getElement("refine").addEventListener("click", () => runAgain({ mode: "auto", timeout_ms: "10000" }));
getElement("run-exactly").addEventListener("click", () => runAgain({ mode: "exact", timeout_ms: "" }));
getElement("measure").addEventListener("change", renderAnswer);
getElement("sql").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) handleRun(event);
});
for (const id of ["sql", "mode", "confidence"]) getElement(id).addEventListener("input", renderButtons);
addEventListener("session-rejected", clearPage);
for (const name of ["storage", "pageshow"]) addEventListener(name, reloadIfSignedOut);
addEventListener("hashchange", renderPage);
setTimeout(pollHealth, HEALTH_REFRESH_INTERVAL_MS);
renderPage();
