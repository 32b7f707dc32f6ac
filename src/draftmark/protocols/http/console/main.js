import { createChart } from "./chart.js";
import { createElement, createTable, formatValue } from "./elements.js";

const MAX_DISPLAYED_ROW_COUNT = 500;
const HEALTH_REFRESH_INTERVAL_MS = 5000;
const getElement = (id) => document.getElementById(id);

// The last request, its answer, and the rows of its exact check by group key.
let current = null;

async function callGateway(path, body) {
  const token = new TextEncoder().encode(getElement("token").value.trim());
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${String.fromCharCode(...token)}`, "Content-Type": "application/json" },
    body: body && JSON.stringify(body),
  });
  const result = JSON.parse(await response.text(), preserveLargeIntegers);
  if (!response.ok) throw new Error(result.error.message);
  return result;
}

function preserveLargeIntegers(_, value, context) {
  const isLarge = typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source);
  return isLarge ? BigInt(context.source) : value;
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
  const answer = await callGateway("/v1/query", request);
  const bounds = new Set(answer.bound_indices);
  const valueIndices = [...answer.columns.keys()].filter((index) => !bounds.has(index));
  const measureIndices = valueIndices.filter((index) => bounds.has(index + 1));
  const keyIndices = valueIndices.filter((index) => !bounds.has(index + 1) && index !== answer.may_be_empty_index);
  current = { request, answer, valueIndices, measureIndices, keyIndices, exactRows: null, elapsedMs: performance.now() - startTime };
  getElement("measure").replaceChildren(...measureIndices.map((index) => createElement("option", { value: index }, answer.columns[index])));
  renderAnswer();
  if (!answer.columns.length) await renderTables();
}

const getGroupKey = (row) => JSON.stringify(current.keyIndices.map((index) => (row[index] === null ? null : String(row[index]))));
const getExactValue = (row, index) => current.exactRows?.get(getGroupKey(row))?.[index] ?? undefined;

async function checkExactly() {
  const { request, answer } = current;
  const exact = await callGateway("/v1/query", { sql: request.sql, mode: "exact", as_of: answer.watermark, lagging_shards: answer.lagging_shards });
  current.exactRows = new Map(exact.rows.map((row) => [getGroupKey(row), row]));
  renderAnswer();
}

function isCovered(row, index) {
  const exact = Number(getExactValue(row, index)), tolerance = 1e-9 * Math.abs(exact);
  return Number(row[index + 1]) - tolerance <= exact && exact <= Number(row[index + 2]) + tolerance;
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
  const { answer, valueIndices, measureIndices, exactRows, elapsedMs } = current;
  if (!answer.columns.length) return showText("summary", `${answer.command} succeeded.`);
  showText("warning", describeIncompleteAnswer(answer));
  showText("summary", [
    `${formatValue(answer.rows.length)} rows` + (answer.rows.length > MAX_DISPLAYED_ROW_COUNT ? ` (first ${MAX_DISPLAYED_ROW_COUNT} shown)` : ""),
    `${elapsedMs.toFixed(0)} ms`, answer.status, `watermark ${answer.watermark}`, `${formatValue(100 * answer.confidence)}% confidence`,
    `${formatValue(answer.rows_scanned)} rows scanned`, answer.max_error_met ? "within 2%" : "some intervals are wider than 2%",
    ...(answer.retained_since ? [`retained since ${answer.retained_since}`] : []),
  ].join(" · "));
  if (exactRows) {
    const checks = answer.rows.flatMap((row) => measureIndices.filter((index) => getExactValue(row, index) !== undefined).map((index) => isCovered(row, index)));
    const absentCount = answer.rows.filter((row) => !exactRows.has(getGroupKey(row))).length;
    showText("verdict", `${formatValue(checks.filter(Boolean).length)} of ${formatValue(checks.length)} intervals hold the exact value at this watermark.`
      + (absentCount ? ` ${formatValue(absentCount)} listed groups are not in the exact result.` : ""));
  }
  const rows = answer.rows.slice(0, MAX_DISPLAYED_ROW_COUNT);
  getElement("result").append(createTable(
    valueIndices.map((index) => answer.columns[index]),
    rows.map((row) => valueIndices.map((index) => (measureIndices.includes(index) ? createMeasureCell(row, index) : row[index]))),
    valueIndices.map((index) => rows.some((row) => ["number", "bigint"].includes(typeof row[index])))));
}

function createMeasureCell(row, index) {
  const [estimate, low, high] = row.slice(index, index + 3), exact = getExactValue(row, index);
  const nodes = [formatValue(estimate)];
  if (low !== high) nodes.push(createElement("div", { class: "muted" }, `${formatValue(low)} to ${formatValue(high)}`));
  if (exact !== undefined) nodes.push(createElement("div", { class: isCovered(row, index) ? "covered" : "missed" }, `exact ${formatValue(exact)}`));
  return nodes;
}

function renderChart() {
  const index = Number(getElement("measure").value);
  const rows = current?.keyIndices.length && current.measureIndices.length ? current.answer.rows : [];
  const points = rows.filter((row) => row.slice(index, index + 3).every((value) => ["number", "bigint"].includes(typeof value))).map((row) => {
    const keys = current.keyIndices.map((keyIndex) => row[keyIndex]), exact = getExactValue(row, index);
    const [estimate, low, high] = row.slice(index, index + 3).map(Number);
    return { key: keys.length === 1 ? keys[0] : keys.map(formatValue).join(" / "), estimate, low, high, exact: exact === undefined ? exact : Number(exact) };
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
