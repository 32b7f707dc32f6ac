// The Health page.

import { createElement, createTable, formatValue, getElement } from "./elements.js";
import { callGateway } from "./gateway.js";

const STATUS_TIMEOUT_MS = 6000;

const createCard = (label, value, isHealthy = true) =>
  createElement("div", { class: "card" }, createElement("strong", { class: isHealthy ? "" : "missed" }, formatValue(value)), label);
const formatPercent = (share) => (share === null || Number.isNaN(share) ? "n/a" : `${(100 * share).toFixed(1)}%`);

function renderStatus(status) {
  const tables = Object.entries(status.tables), upCount = status.nodes.filter(({ state }) => state === "up").length;
  const lag = status.watermark_lag_seconds;
  getElement("health-page").replaceChildren(
    createElement("div", { class: "cards" },
      createCard("answers", status.ready ? status.status : `${status.status}, not ready`, status.ready && status.status === "complete"),
      status.lagging_shard_count
        ? createCard("shards behind the watermark", status.lagging_shard_count, false)
        : createCard("watermark lag", lag === null ? "unknown" : `${lag.toFixed(1)} s`, lag !== null && lag < 30),
      createCard("nodes up", `${upCount} of ${status.nodes.length}`, upCount === status.nodes.length),
      createCard("shards", status.shard_count),
      createCard("under-replicated shards", status.under_replicated_shard_count, !status.under_replicated_shard_count)),
    ...status.problems.map(({ message }) => createElement("p", { class: "banner error" }, message)),
    createElement("h2", {}, "Tables"),
    createTable(["Table", "Rows", "Raw bytes", "Model bytes", "Model / raw"],
      tables.map(([name, table]) => [name, table.row_count, table.raw_bytes, table.model_bytes, formatPercent(table.model_bytes / table.raw_bytes)]),
      [false, true, true, true, true]),
    createElement("h2", {}, "Measured coverage"),
    createElement("p", { class: "muted" }, "This gateway checks a sample of its model answers against exact scans."),
    createTable(["Table", "Query class", "Audits", "Cells", "Coverage", "Widening"],
      tables.flatMap(([name, table]) => Object.entries(table.coverage).map(([queryClass, report]) =>
        [name, queryClass, report.audit_count, report.cell_count, formatPercent(report.coverage), `${formatValue(report.widening)}x`])),
      [false, false, true, true, true, true]),
    createElement("h2", {}, "Nodes"),
    createTable(["Node", "State"], status.nodes.map(({ node_id, state }) => [node_id, state]), [false, false]));
}

// A failed request replaces the page, since its last values may no longer hold.
export async function refreshHealth() {
  try {
    renderStatus(await callGateway("/v1/status", undefined, AbortSignal.timeout(STATUS_TIMEOUT_MS)));
  } catch (error) {
    getElement("health-page").replaceChildren(createCard("state of the cluster", "unknown", false));
    throw error.name === "TimeoutError" ? new Error(`The gateway did not answer within ${STATUS_TIMEOUT_MS / 1000} s.`) : error;
  }
}
