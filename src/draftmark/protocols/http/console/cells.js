// The cells of an answer, and their comparison with exact values. `index` is that of an estimate; its bounds follow it.
// `exactRow` is undefined before the exact check, and null for a group that the check found empty.

import { createElement, formatValue } from "./elements.js";

// Models and scans add floats in different orders.
const ROUNDING_TOLERANCE = 1e-9;

export const MAX_ERROR = 0.02;
const MAX_NAMED_GROUP_COUNT = 20;
const FLOAT_FORMAT = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 12, maximumFractionDigits: 0, roundingPriority: "morePrecision" });

// By row, the JSON text of its numbers: a double does not keep all digits of a NUMERIC.
const numberTexts = new WeakMap();

// The reviver of JSON.parse.
export function preserveDigits(key, value, context) {
  if (typeof value !== "number" || !context) return value;
  if (/^-?\d+$/.test(context.source)) return Number.isSafeInteger(value) ? value : BigInt(context.source);
  if (!numberTexts.has(this)) numberTexts.set(this, {});
  numberTexts.get(this)[key] = context.source;
  return value;
}

export const formatPlainText = (row, index) => numberTexts.get(row)?.[index] ?? String(row[index]);
export const formatAllDigits = (row, index) =>
  numberTexts.get(row)?.[index]?.replace(/\d+/, (digits) => formatValue(BigInt(digits))) ?? formatValue(row[index]);
const formatRounded = (row, index, roundingMode) => formatValue(row[index], numberTexts.get(row)?.[index], roundingMode);

// Quotes a text that could be taken for NULL, for no value or for several keys. A number of four digits may be a year.
export function formatKey(row, index) {
  const value = row[index];
  if (typeof value === "string") return /^(NULL|\s*|".*"|.* \/ .*)$/s.test(value) ? JSON.stringify(value) : value;
  return isNumber(value) && value < 10_000 && value > 0 ? formatPlainText(row, index) : formatAllDigits(row, index);
}

export const isNumber = (value) => typeof value === "number" || typeof value === "bigint";
export const mayBeEmpty = (answer, row) => row[answer.may_be_empty_index] === true;

// Timestamps compare as text once their "Z" is removed, which would sort after a fraction of a second.
const removeZone = (value) => (isTimeText(value) ? value.replace(/Z$/, "") : value);
export const isTimeText = (value) => typeof value === "string" && /^\d{4}-\d\d-\d\d(T[\d:.]+Z?)?$/.test(value) && !Number.isNaN(Date.parse(value));
const isAtMost = (left, right) => removeZone(left) <= removeZone(right);

// The NUMERIC values of a column have one scale, so their digits decide between two that round to the same double.
export function compareCells(leftRow, rightRow, index) {
  const [left, right] = [leftRow[index], rightRow[index]];
  if (left !== right || typeof left !== "number") return isAtMost(right, left) - isAtMost(left, right);
  const [leftText, rightText] = [leftRow, rightRow].map((row) => formatPlainText(row, index));
  return Math.sign(left) * (leftText.length - rightText.length || (leftText > rightText) - (leftText < rightText));
}

const createNote = (className, text) => createElement("div", { class: className }, text);

// Returns undefined if the exact value is NULL but a bound or the estimate is not: an interval describes a value.
function isCovered(row, index, exact) {
  if (exact === null) return row.slice(index, index + 3).every((value) => value === null) || undefined;
  const [low, high] = [row[index + 1], row[index + 2]];
  const isClose = (bound) => [bound, exact].some((value) => typeof value === "number" && !Number.isSafeInteger(value))
    && Math.abs(Number(bound) - Number(exact)) <= ROUNDING_TOLERANCE * Math.abs(Number(exact));
  return (low === null || isAtMost(low, exact) || isClose(low)) && (high === null || isAtMost(exact, high) || isClose(high));
}

// A null bound beside an estimate is an unbounded end.
function describeInterval(row, index) {
  const [estimate, low, high] = row.slice(index, index + 3);
  if (low === estimate && high === estimate) return "";
  const [lowText, highText] = [formatRounded(row, index + 1, "floor"), formatRounded(row, index + 2, "ceil")];
  if (low === null) return high === null ? "unbounded" : `at most ${highText}`;
  return high === null ? `at least ${lowText}` : `${lowText} to ${highText}`;
}

// Whether a cell misses MAX_ERROR. A value other than a number does so with any width.
export function isWide(row, index) {
  const [estimate, low, high] = row.slice(index, index + 3);
  if (low === estimate && high === estimate) return false;
  return ![estimate, low, high].every(isNumber) || (Number(high) - Number(low)) / 2 > MAX_ERROR * Math.abs(Number(estimate));
}

// Returns "" for an answer that meets MAX_ERROR.
export function describeWideAnswer(answer, measureIndices) {
  if (answer.max_error_met) return "";
  const wideCount = answer.rows.reduce((count, row) => count + measureIndices.filter((index) => isWide(row, index)).length, 0);
  const emptyCount = answer.rows.filter((row) => mayBeEmpty(answer, row)).length, valueCount = answer.rows.length * measureIndices.length;
  const subject = valueCount === 1 ? "The value" : `${formatValue(wideCount)} of ${formatValue(valueCount)} values`;
  const parts = [
    wideCount && `${subject}, marked ≈, may be off by over ${100 * MAX_ERROR}%.`,
    emptyCount && `Groups that may have no rows: ${formatValue(emptyCount)}.`,
  ].filter(Boolean);
  return `Imprecise answer. ${parts.join(" ") || "The estimates do not decide which rows or values belong in it."}`;
}

// The last digits of a float total are rounding errors. Those before the decimal point are always shown.
function formatExact(row, index, isFloat) {
  return isFloat && typeof row[index] === "number" ? FLOAT_FORMAT.format(row[index]) : formatAllDigits(row, index);
}

export function createMeasureCell(row, index, exactRow, isFloat) {
  const interval = describeInterval(row, index), title = formatAllDigits(row, index);
  const nodes = [createElement("span", { title, class: isWide(row, index) ? "wide" : "" }, interval ? formatRounded(row, index) : formatExact(row, index, isFloat))];
  if (interval) nodes.push(createNote("muted", interval));
  if (exactRow) {
    const className = { true: "covered", false: "missed", undefined: "muted" }[isCovered(row, index, exactRow[index])];
    const isRounded = interval && !Number.isInteger(exactRow[index]), digits = formatAllDigits(exactRow, index);
    nodes.push(createElement("div", { class: className, title: digits }, `exact ${isRounded ? formatRounded(exactRow, index) : formatExact(exactRow, index, isFloat)}`));
  }
  return nodes;
}

export function createGroupNotes(answer, row, exactRow, isExcluded) {
  const nodes = mayBeEmpty(answer, row) ? [createNote("muted", "may be empty")] : [];
  if (exactRow === null) nodes.push(createNote(mayBeEmpty(answer, row) ? "covered" : "missed", "has no rows"));
  else if (isExcluded) nodes.push(createNote("missed", "not in the exact result"));
  return nodes;
}

function listGroups(rows, keyIndices) {
  const names = rows.slice(0, MAX_NAMED_GROUP_COUNT).map((row) => keyIndices.map((index) => formatKey(row, index)).join(" / "));
  return keyIndices.length ? ` (${[...names, ...(rows.length > names.length ? ["…"] : [])].join(", ")})` : "";
}

export function describeCheck({ answer, measureIndices, keyIndices, check: { exactRows, excludedIds, addedRows } }) {
  const outcomes = answer.rows
    .flatMap((row, rowIndex) => (exactRows[rowIndex] ? measureIndices.map((index) => isCovered(row, index, exactRows[rowIndex][index])) : []));
  const countOutcomes = (expected) => outcomes.filter((outcome) => outcome === expected).length;
  const checkedCount = outcomes.length - countOutcomes(undefined);
  const emptyRows = answer.rows.filter((_, rowIndex) => exactRows[rowIndex] === null);
  const counts = [
    ["Estimates whose exact value is NULL", countOutcomes(undefined)],
    ["Listed groups without rows", emptyRows.length],
    ["Of those, not marked as possibly empty", emptyRows.filter((row) => !mayBeEmpty(answer, row)).length],
    ["Listed groups that the exact result leaves out", excludedIds.size - emptyRows.length],
    ["Groups that only the exact result lists", addedRows.length, listGroups(addedRows, keyIndices)],
  ];
  return [
    checkedCount ? `${formatValue(countOutcomes(true))} of ${formatValue(checkedCount)} intervals hold the exact value at this watermark.` : "There is no value to check.",
    ...counts.filter(([, count]) => count).map(([label, count, names = ""]) => `${label}: ${formatValue(count)}${names}.`),
  ].join(" ");
}
