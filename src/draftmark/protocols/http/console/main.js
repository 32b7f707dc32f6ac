import { describeCheck } from "./cells.js";
import { renderChart } from "./chart.js";
import { addToHistory, clearEditor, openLink, readEditor } from "./editor.js";
import { createElement, formatValue, getElement, showText } from "./elements.js";
import { callGateway, endSessions, getToken, hasSignedOut } from "./gateway.js";
import { refreshHealth } from "./health.js";
import { exportRows, renderRows } from "./result_table.js";

const MAX_GROUP_ID_LENGTH_PER_REQUEST = 300_000; // At six bytes a character, this fits the limit on a query body.
const HEALTH_REFRESH_INTERVAL_MS = 3000;

// The last request, its answer, the order and page of its rows, and the result of its exact check.
let current = null;
let runningRequest = null;

const isSignedIn = () => sessionStorage.getItem("token") !== null;

async function reportErrors(action) {
  try {
    await action();
    showText("error", "");
  } catch (error) {
    showText("error", error.name === "AbortError" ? "The request was cancelled. A statement other than a query may still take effect." : error.message);
    renderButtons();
  }
}

async function runWithButtonsDisabled(action) {
  if (runningRequest) return;
  runningRequest = new AbortController();
  renderButtons();
  await reportErrors(() => action(runningRequest.signal));
  runningRequest = null;
  renderButtons();
}

function renderButtons() {
  getElement("run").disabled = runningRequest !== null;
  getElement("cancel").disabled = runningRequest === null;
  const isOutdated = current !== null && current.request.sql !== readEditor().sql;
  showText("outdated", isOutdated ? `The result below is that of an earlier query: ${current.request.sql.slice(0, 1000)}` : "");
  getElement("export").disabled = isOutdated;
  getElement("check").disabled = runningRequest !== null || isOutdated || !current?.answer.group_ids || current.request.mode === "exact";
  getElement("sign-in").hidden = isSignedIn();
  getElement("sign-out").hidden = !isSignedIn();
}

async function runQuery(signal) {
  const query = readEditor(), request = { ...query, confidence: Number(query.confidence) };
  if (!isSignedIn()) await signIn(signal);
  addToHistory(query);
  current = null;
  renderAnswer();
  const { tables } = await callGateway("/v1/tables", undefined, signal);
  const startTime = performance.now();
  const answer = await callGateway("/v1/query", { ...request, include_group_ids: true }, signal);
  const bounds = new Set(answer.bound_indices);
  const valueIndices = [...answer.columns.keys()].filter((index) => !bounds.has(index) && index !== answer.may_be_empty_index);
  const measureIndices = valueIndices.filter((index) => bounds.has(index + 1));
  const keyIndices = valueIndices.filter((index) => !bounds.has(index + 1));
  current = { request, answer, tables, valueIndices, measureIndices, keyIndices, rowOrder: [...answer.rows.keys()], pageIndex: 0, check: null, elapsedMs: performance.now() - startTime };
  getElement("measure").replaceChildren(...measureIndices.map((index) => createElement("option", { value: index }, answer.columns[index])));
  renderAnswer();
  if (!answer.columns.length) await renderTables();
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
    const exact = await callGateway("/v1/query",
      { sql: request.sql, mode: "exact", as_of: answer.watermark, lagging_shards: answer.lagging_shards, now: answer.now, ...fields }, signal);
    if (exact.retained_since !== answer.retained_since) throw new Error("Rows have expired since this answer. Run the query again.");
    exact.rows.forEach((row, index) => rowsById.set(exact.group_ids[index], row));
  }
  await fetchExactRows({ include_group_ids: true });
  const excludedIds = new Set(answer.group_ids.filter((groupId) => !rowsById.has(groupId)));
  const addedCount = rowsById.size - (answer.rows.length - excludedIds.size);
  for (const groupIds of splitGroupIds(excludedIds)) await fetchExactRows({ group_ids: groupIds });
  const { tables } = await callGateway("/v1/tables", undefined, signal);
  const tableIds = new Map(tables.map(({ name, table_id }) => [name, table_id]));
  for (const { name, table_id } of current.tables) {
    const isNamed = request.sql.replaceAll('""', '"').toLowerCase().includes(name.toLowerCase());
    if (isNamed && (tableIds.get(name) ?? table_id) !== table_id) throw new Error(`Table "${name}" was replaced since this answer. Run the query again.`);
  }
  current.check = { exactRows: answer.group_ids.map((groupId) => rowsById.get(groupId) ?? null), excludedIds, addedCount };
  renderAnswer();
}

function describeIncompleteAnswer({ status, watermark, lagging_shards }) {
  if (status === "stale") return `STALE: rows acknowledged after ${watermark} are missing, possibly more than 30 seconds of them.`;
  const shards = Object.entries(lagging_shards).map(([name, shardWatermark]) => (shardWatermark ? `${name} after ${shardWatermark}` : name));
  return status === "partial" ? `PARTIAL: rows are missing from ${shards.join(", ")}.` : "";
}

// Cells without width do not make an answer exact: estimates may have chosen its rows.
function describePrecision({ request, answer }) {
  if (request.mode === "exact") return ["exact"];
  const confidence = `${formatValue(100 * answer.confidence)}% confidence`;
  return [confidence, answer.max_error_met ? "values and the choice of rows are within 2%" : "values or the choice of rows may be off by over 2%"];
}

function renderAnswer() {
  for (const id of ["warning", "summary", "verdict"]) showText(id, "");
  getElement("result").replaceChildren();
  getElement("pager").hidden = !current?.answer.rows.length;
  renderChart(current, Number(getElement("measure").value));
  if (!current) return;
  const { answer, measureIndices, check, elapsedMs } = current;
  if (!answer.columns.length) return showText("summary", `${answer.command} succeeded.`);
  showText("warning", describeIncompleteAnswer(answer));
  showText("summary", [
    `${formatValue(answer.rows.length)} rows`, `${elapsedMs.toFixed(0)} ms`, answer.status, `watermark ${answer.watermark}`,
    `${formatValue(answer.rows_scanned)} rows scanned`, ...describePrecision(current),
    ...(answer.retained_since ? [`retained since ${answer.retained_since}`] : []),
  ].join(" · "));
  if (check) showText("verdict", describeCheck(answer, measureIndices, check));
  renderRows(current, renderAnswer);
}

function turnPage(step) {
  current.pageIndex += step;
  renderRows(current, renderAnswer);
}

async function renderTables(signal) {
  const { tables } = await callGateway("/v1/tables", undefined, signal);
  getElement("tables").replaceChildren(...tables.map(({ name, columns }) =>
    createElement("details", {}, createElement("summary", {}, name), columns.map((column) => `${column.name} ${column.type}`).join(", "))));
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

async function pollHealth() {
  if (location.hash === "#health" && isSignedIn()) await reportErrors(refreshHealth);
  setTimeout(pollHealth, HEALTH_REFRESH_INTERVAL_MS);
}

function renderPage() {
  openLink();
  renderButtons();
  const page = location.hash === "#health" ? "health" : "query";
  for (const name of ["query", "health"]) {
    getElement(`${name}-page`).hidden = name !== page;
    getElement(`${name}-link`).setAttribute("aria-current", name === page);
  }
  if (!getToken()) return;
  reportErrors(async () => {
    if (page === "query" || !isSignedIn()) await signIn();
    if (page === "health") await refreshHealth();
  });
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  if (getToken()) renderPage();
  else reportErrors(signIn);
});
getElement("sign-out").addEventListener("click", signOut);
getElement("cancel").addEventListener("click", () => runningRequest.abort());
getElement("previous-page").addEventListener("click", () => turnPage(-1));
getElement("next-page").addEventListener("click", () => turnPage(1));
getElement("export").addEventListener("click", () => exportRows(current));
getElement("run").addEventListener("click", () => runWithButtonsDisabled(runQuery));
getElement("check").addEventListener("click", () => runWithButtonsDisabled(checkExactly));
getElement("measure").addEventListener("change", renderAnswer);
getElement("sql").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) runWithButtonsDisabled(runQuery);
});
getElement("sql").addEventListener("input", renderButtons);
for (const name of ["storage", "pageshow"]) addEventListener(name, reloadIfSignedOut);
addEventListener("hashchange", renderPage);
setTimeout(pollHealth, HEALTH_REFRESH_INTERVAL_MS);
renderPage();
