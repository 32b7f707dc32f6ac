import { createGroupNotes, createMeasureCell, describeCheck, formatAllDigits, isNumber, mayBeEmpty, preserveDigits } from "./cells.js";
import { createChart } from "./chart.js";
import { createElement, createTable, formatValue } from "./elements.js";

const MAX_DISPLAYED_ROW_COUNT = 500;
const MAX_GROUP_ID_LENGTH_PER_REQUEST = 300_000; // At six bytes a character, this fits the limit on a query body.
const HEALTH_REFRESH_INTERVAL_MS = 5000;
const getElement = (id) => document.getElementById(id);

// The last request, its answer, and the result of its exact check.
let current = null;

async function callGateway(path, body) {
  const token = new TextEncoder().encode(getElement("token").value.trim());
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${String.fromCharCode(...token)}`, "Content-Type": "application/json" },
    body: body && JSON.stringify(body),
  });
  const result = JSON.parse(await response.text(), preserveDigits);
  if (!response.ok) throw new Error(result.error.message);
  return result;
}

function showText(id, text) {
  getElement(id).textContent = text;
  getElement(id).hidden = !text;
}

async function reportErrors(action) {
  try {
    await action();
    showText("error", "");
  } catch (error) {
    showText("error", error.message);
  }
}

async function runWithButtonsDisabled(action) {
  if (getElement("run").disabled) return;
  getElement("run").disabled = getElement("check").disabled = true;
  await reportErrors(action);
  getElement("run").disabled = false;
  getElement("check").disabled = !current?.measureIndices.length || current.request.mode === "exact";
}

async function runQuery() {
  const request = { sql: getElement("sql").value, mode: getElement("mode").value, confidence: Number(getElement("confidence").value) };
  current = null;
  renderAnswer();
  const startTime = performance.now();
  const answer = await callGateway("/v1/query", { ...request, include_group_ids: true });
  const bounds = new Set(answer.bound_indices);
  const valueIndices = [...answer.columns.keys()].filter((index) => !bounds.has(index) && index !== answer.may_be_empty_index);
  const measureIndices = valueIndices.filter((index) => bounds.has(index + 1));
  const keyIndices = valueIndices.filter((index) => !bounds.has(index + 1));
  current = { request, answer, valueIndices, measureIndices, keyIndices, check: null, elapsedMs: performance.now() - startTime };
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
async function checkExactly() {
  const { request, answer } = current, rowsById = new Map();
  async function fetchExactRows(fields) {
    const exact = await callGateway("/v1/query",
      { sql: request.sql, mode: "exact", as_of: answer.watermark, lagging_shards: answer.lagging_shards, now: answer.now, ...fields });
    if (exact.retained_since !== answer.retained_since) throw new Error("Rows have expired since this answer. Run the query again.");
    exact.rows.forEach((row, index) => rowsById.set(exact.group_ids[index], row));
  }
  await fetchExactRows({ include_group_ids: true });
  const excludedIds = new Set(answer.group_ids.filter((groupId) => !rowsById.has(groupId)));
  const addedCount = rowsById.size - (answer.rows.length - excludedIds.size);
  for (const groupIds of splitGroupIds(excludedIds)) await fetchExactRows({ group_ids: groupIds });
  current.check = { exactRows: answer.group_ids.map((groupId) => rowsById.get(groupId) ?? null), excludedIds, addedCount };
  renderAnswer();
}

function describeIncompleteAnswer({ status, watermark, lagging_shards }) {
  if (status === "stale") return `STALE: rows acknowledged after ${watermark} are missing, possibly more than 30 seconds of them.`;
  if (status === "partial") return `PARTIAL: rows are missing from ${Object.keys(lagging_shards).join(", ")}.`;
  return "";
}

function renderAnswer() {
  for (const id of ["warning", "summary", "verdict"]) showText(id, "");
  getElement("result").replaceChildren();
  renderChart();
  if (!current) return;
  const { answer, valueIndices, measureIndices, check, elapsedMs } = current;
  if (!answer.columns.length) return showText("summary", `${answer.command} succeeded.`);
  showText("warning", describeIncompleteAnswer(answer));
  showText("summary", [
    `${formatValue(answer.rows.length)} rows` + (answer.rows.length > MAX_DISPLAYED_ROW_COUNT ? ` (first ${MAX_DISPLAYED_ROW_COUNT} shown)` : ""),
    `${elapsedMs.toFixed(0)} ms`, answer.status, `watermark ${answer.watermark}`, `${formatValue(100 * answer.confidence)}% confidence`,
    `${formatValue(answer.rows_scanned)} rows scanned`, answer.max_error_met ? "within 2%" : "values or the choice of rows may be off by over 2%",
    ...(answer.retained_since ? [`retained since ${answer.retained_since}`] : []),
  ].join(" · "));
  if (check) showText("verdict", describeCheck(answer, measureIndices, check));
  const rows = answer.rows.slice(0, MAX_DISPLAYED_ROW_COUNT);
  const notes = rows.map((row, rowIndex) => createGroupNotes(answer, row, check?.exactRows[rowIndex], check?.excludedIds.has(answer.group_ids[rowIndex])));
  const hasNotes = notes.some((nodes) => nodes.length);
  getElement("result").append(createTable(
    [...valueIndices.map((index) => answer.columns[index]), ...(hasNotes ? [""] : [])],
    rows.map((row, rowIndex) => [
      ...valueIndices.map((index) => (measureIndices.includes(index) ? createMeasureCell(row, index, check?.exactRows[rowIndex]) : formatAllDigits(row, index))),
      ...(hasNotes ? [notes[rowIndex]] : []),
    ]),
    valueIndices.map((index) => rows.some((row) => isNumber(row[index])))));
}

function renderChart() {
  const index = Number(getElement("measure").value);
  const rows = current?.keyIndices.length && current.measureIndices.length ? current.answer.rows : [];
  const points = rows.flatMap((row, rowIndex) => {
    if (!row.slice(index, index + 3).every(isNumber)) return [];
    const keys = current.keyIndices.map((keyIndex) => row[keyIndex]), exact = current.check?.exactRows[rowIndex]?.[index];
    const [estimate, low, high] = row.slice(index, index + 3).map(Number);
    const key = keys.length === 1 ? keys[0] : current.keyIndices.map((keyIndex) => formatAllDigits(row, keyIndex)).join(" / ");
    return { key, estimate, low, high, exact: isNumber(exact) ? Number(exact) : undefined, mayBeEmpty: mayBeEmpty(current.answer, row) };
  });
  getElement("measure-label").hidden = points.length < 2;
  getElement("chart").replaceChildren(...(points.length < 2 ? [] : [createChart(points)]));
}

async function renderTables() {
  const { tables } = await callGateway("/v1/tables");
  getElement("tables").replaceChildren(...tables.map(({ name, columns }) =>
    createElement("details", {}, createElement("summary", {}, name), columns.map((column) => `${column.name} ${column.type}`).join(", "))));
}

const formatPercent = (share) => (share === null || Number.isNaN(share) ? "n/a" : `${(100 * share).toFixed(1)}%`);

async function renderHealth() {
  const status = await callGateway("/v1/status"), tables = Object.entries(status.tables);
  const createCard = (label, value, isHealthy = true) =>
    createElement("div", { class: "card" }, createElement("strong", { class: isHealthy ? "" : "missed" }, formatValue(value)), label);
  const lag = status.watermark_lag_seconds;
  getElement("health-page").replaceChildren(
    createElement("div", { class: "cards" },
      createCard("answers", status.ready ? status.status : "refused", status.ready && status.status === "complete"),
      createCard("watermark lag", lag === null ? "unknown" : `${lag.toFixed(1)} s`, lag !== null && lag < 30),
      createCard("nodes", status.node_count), createCard("shards", status.shard_count),
      createCard("under-replicated shards", status.under_replicated_shard_count, !status.under_replicated_shard_count)),
    createElement("h2", {}, "Tables"),
    createTable(["Table", "Rows", "Raw bytes", "Model bytes", "Model / raw"],
      tables.map(([name, table]) => [name, table.row_count, table.raw_bytes, table.model_bytes, formatPercent(table.model_bytes / table.raw_bytes)]),
      [false, true, true, true, true]),
    createElement("h2", {}, "Measured coverage"),
    createElement("p", { class: "muted" }, "This gateway checks a sample of its model answers against exact scans."),
    createTable(["Table", "Query class", "Audits", "Cells", "Coverage", "Widening"],
      tables.flatMap(([name, table]) => Object.entries(table.coverage).map(([queryClass, report]) =>
        [name, queryClass, report.audit_count, report.cell_count, formatPercent(report.coverage), `${formatValue(report.widening)}x`])),
      [false, false, true, true, true, true]));
}

function renderPage() {
  const page = location.hash === "#health" ? "health" : "query";
  for (const name of ["query", "health"]) {
    getElement(`${name}-page`).hidden = name !== page;
    getElement(`${name}-link`).setAttribute("aria-current", name === page);
  }
  if (getElement("token").value) reportErrors(page === "health" ? renderHealth : renderTables);
}

getElement("token").value = sessionStorage.getItem("token") ?? "";
getElement("token").addEventListener("change", ({ target }) => {
  sessionStorage.setItem("token", target.value);
  renderPage();
});
getElement("run").addEventListener("click", () => runWithButtonsDisabled(runQuery));
getElement("check").addEventListener("click", () => runWithButtonsDisabled(checkExactly));
getElement("measure").addEventListener("change", renderChart);
getElement("sql").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) runWithButtonsDisabled(runQuery);
});
addEventListener("hashchange", renderPage);
setInterval(() => location.hash === "#health" && renderPage(), HEALTH_REFRESH_INTERVAL_MS);
renderPage();
