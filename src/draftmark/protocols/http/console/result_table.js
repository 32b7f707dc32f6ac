// The rows of an answer: sorting, paging and export.

import { compareCells, createGroupNotes, createMeasureCell, formatKey, formatPlainText, isNumber } from "./cells.js";
import { createElement, createTable, downloadFile, formatValue, getElement } from "./elements.js";

const PAGE_ROW_COUNT = 500;
const ANSWER_FIELDS = ["confidence", "watermark", "status", "max_error_met"];

// Toggles the direction if the rows are already sorted by column `index`. NULLs come last.
function sortRows(result, index) {
  const { rows } = result.answer, sign = result.sort?.index === index ? -result.sort.sign : 1;
  const compare = (left, right) =>
    (left[index] === null || right[index] === null ? (left[index] === null) - (right[index] === null) : sign * compareCells(left, right, index));
  result.rowOrder.sort((left, right) => compare(rows[left], rows[right]));
  Object.assign(result, { sort: { index, sign }, pageIndex: 0 });
}

export function renderRows(result, onSort) {
  const { answer, valueIndices, measureIndices, check, rowOrder, sort } = result;
  const start = result.pageIndex * PAGE_ROW_COUNT, rowIndices = rowOrder.slice(start, start + PAGE_ROW_COUNT), end = start + rowIndices.length;
  const notes = rowIndices.map((rowIndex) =>
    createGroupNotes(answer, answer.rows[rowIndex], check?.exactRows[rowIndex], check?.excludedIds.has(answer.group_ids[rowIndex])));
  const hasNotes = notes.some((nodes) => nodes.length);
  const createHeader = (index) => {
    const button = createElement("button", {}, answer.columns[index]);
    button.addEventListener("click", () => {
      sortRows(result, index);
      onSort();
    });
    return [button];
  };
  const createCell = (rowIndex, index) => (measureIndices.includes(index)
    ? createMeasureCell(answer.rows[rowIndex], index, check?.exactRows[rowIndex], answer.float_indices?.includes(index))
    : formatKey(answer.rows[rowIndex], index));
  const table = createTable(
    [...valueIndices.map(createHeader), ...(hasNotes ? [""] : [])],
    rowIndices.map((rowIndex, offset) => [...valueIndices.map((index) => createCell(rowIndex, index)), ...(hasNotes ? [notes[offset]] : [])]),
    valueIndices.map((index) => rowIndices.some((rowIndex) => isNumber(answer.rows[rowIndex][index]))));
  if (sort) table.rows[0].cells[valueIndices.indexOf(sort.index)].ariaSort = sort.sign > 0 ? "ascending" : "descending";
  getElement("result").replaceChildren(table);
  getElement("page-range").textContent = `Rows ${formatValue(start + 1)} to ${formatValue(end)} of ${formatValue(rowOrder.length)}`;
  getElement("previous-page").disabled = start === 0;
  getElement("next-page").disabled = end === rowOrder.length;
}

// A text that a spreadsheet would take for a formula gets a leading apostrophe.
function formatCsvField(row, index) {
  const value = row[index];
  if (typeof value !== "string") return value === null ? "" : formatPlainText(row, index);
  return `"${/^\s*[-=+@]|^[\t\r]/.test(value) ? "'" : ""}${value.replaceAll('"', '""')}"`;
}

// After a check, each row also has its exact values, which are NULL for a group without rows.
export function exportRows({ answer, rowOrder, measureIndices, check }) {
  const formatRow = (row) => row.map((_, index) => formatCsvField(row, index));
  const exactNames = check ? [...measureIndices.map((index) => `${answer.columns[index]}_exact`), "has_rows"] : [];
  const formatExactRow = (row) => [...measureIndices.map((index) => (row ? formatCsvField(row, index) : "")), row !== null];
  const suffix = formatRow(ANSWER_FIELDS.map((name) => answer[name]));
  const names = [...exactNames, ...ANSWER_FIELDS].map((name) => (answer.columns.includes(name) ? `answer_${name}` : name));
  const lines = [
    formatRow([...answer.columns, ...names]),
    ...rowOrder.map((rowIndex) => [...formatRow(answer.rows[rowIndex]), ...(check ? formatExactRow(check.exactRows[rowIndex]) : []), ...suffix]),
  ].map((fields) => fields.join(","));
  downloadFile(new Blob([`${lines.join("\r\n")}\r\n`], { type: "text/csv" }), "result.csv");
}
