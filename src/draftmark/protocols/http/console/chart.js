// The chart of one measure: lines with bands if a key is a time, and otherwise bars with whiskers.
// A point is {time, label, estimate, low, high, exact, mayBeEmpty, hasNoValue}. A group that may be empty is drawn hollow.
// One in which the exact check found no value is left out of its line.

import { formatKey, isNumber, isTimeText, mayBeEmpty } from "./cells.js";
import { formatValue, getElement, showText } from "./elements.js";

const COLORS = ["#2a6fdb", "#1b8a4b", "#b8439e", "#c9a100", "#00a0b0", "#c62828", "#7a5cd6", "#8a5a2b", "#6d8b00", "#607d8b"];
const EXACT_COLOR = "#e8710a", TEXT_COLOR = "#777f8b";
const VISIBLE_BAR_COUNT = 50, MAX_BAR_COUNT = 5000, MAX_LINE_POINT_COUNT = 20_000;

let chart = null;
addEventListener("resize", () => chart?.resize());

const findRange = (values) => values.reduce(([min, max], value) => [Math.min(min, value), Math.max(max, value)], [Infinity, -Infinity]);

function listPoints({ answer, keyIndices, rowOrder, check }, index, timeIndex) {
  return rowOrder.flatMap((rowIndex) => {
    const row = answer.rows[rowIndex], exact = check?.exactRows[rowIndex]?.[index];
    if (!isNumber(row[index]) || row[timeIndex] === null) return [];
    return {
      time: row[timeIndex],
      label: keyIndices.filter((keyIndex) => keyIndex !== timeIndex).map((keyIndex) => formatKey(row, keyIndex)).join(" / "),
      estimate: Number(row[index]), low: Number(row[index + 1] ?? -Infinity), high: Number(row[index + 2] ?? Infinity),
      exact: isNumber(exact) ? Number(exact) : undefined, mayBeEmpty: mayBeEmpty(answer, row), hasNoValue: check !== null && !isNumber(exact),
    };
  });
}

// The axis covers the exact values and the estimates of the groups that have rows, and
// the other values up to a margin around those.
function findAxisRange(points, includesZero) {
  const certainPoints = points.filter((point) => !point.mayBeEmpty), zero = includesZero ? [0] : [];
  const estimates = (certainPoints.length > 1 ? certainPoints : points).map(({ estimate }) => estimate);
  const [min, max] = findRange([...estimates, ...points.flatMap(({ exact }) => exact ?? []), ...zero]);
  const margin = Math.max((max - min) / 2, Math.abs(max) / 10) || 1;
  const [low, high] = findRange([...points.flatMap((point) => [point.low, point.high, point.estimate, point.exact ?? point.estimate]), ...zero]);
  return [Math.max(low, min - margin), Math.min(high, max + margin)];
}

const getTime = ({ time }) => Date.parse(time.includes("T") && !time.endsWith("Z") ? `${time}Z` : time);

// Points that are further apart have a bucket without a value between them. Months and days differ in length.
// The gateway knows the bucket's width, unless the key is a column or is computed in an outer GROUP BY.
function findMaxGapMs({ rows, time_bucket_us }, timeIndex) {
  if (time_bucket_us) return 1.5 * Number(time_bucket_us) / 1000;
  const times = [...new Set(rows.map((row) => row[timeIndex]))].filter(Boolean).map((time) => getTime({ time })).sort((left, right) => left - right);
  return 1.5 * findRange(times.slice(1).map((time, index) => time - times[index]))[0];
}

function createLineSeries(points, color, clamp, maxGapMs) {
  const sorted = points.filter(({ hasNoValue }) => !hasNoValue).sort((left, right) => getTime(left) - getTime(right)), name = points[0].label;
  const hasGapBefore = (index) => index > 0 && index < sorted.length && getTime(sorted[index]) - getTime(sorted[index - 1]) > maxGapMs;
  const isolated = sorted.filter((_, index) => (index === 0 || hasGapBefore(index)) && (index === sorted.length - 1 || hasGapBefore(index + 1)));
  const createSeries = (id, members, getValue, options) => ({
    id: `${id} ${name}`, name, color, ...options,
    data: members.flatMap((point, index) => [
      ...(options.type === "line" && hasGapBefore(index) ? [[getTime(point) - maxGapMs / 2, null]] : []),
      { value: [getTime(point), getValue(point)], point },
    ]),
  });
  const band = { type: "line", stack: `band ${name}`, stackStrategy: "all", symbol: "none", lineStyle: { width: 0 } };
  return [
    createSeries("low", sorted, ({ low }) => clamp(low), band),
    createSeries("band", sorted, ({ low, high }) => clamp(high) - clamp(low), { ...band, areaStyle: { opacity: 0.2 } }),
    createSeries("line", sorted, ({ estimate }) => estimate, { type: "line", symbol: "circle", showSymbol: false }),
    {
      id: `whisker ${name}`, name, color, type: "line", symbol: "none", silent: true, lineStyle: { width: 2, opacity: 0.35 },
      data: isolated.flatMap((point) => [clamp(point.low), clamp(point.high), null].map((value) => [getTime(point), value])),
    },
    createSeries("isolated", isolated, ({ estimate }) => estimate, { type: "scatter", symbolSize: 4 }),
    createSeries("may-be-empty", points.filter((point) => point.mayBeEmpty || point.hasNoValue), ({ estimate }) => estimate, { type: "scatter", symbol: "emptyCircle", symbolSize: 7 }),
    createSeries("exact", sorted.filter(({ exact }) => exact !== undefined), ({ exact }) => exact, { type: "scatter", symbolSize: 5, color: EXACT_COLOR }),
  ];
}

function createLineOptions(lines, timeName, clamp, maxGapMs) {
  const { time, label } = lines[0][0], zone = time.endsWith("Z") ? " (UTC)" : " (UTC, unless the query converts it)";
  const date = "{yyyy}-{MM}-{dd}", minute = `{HH}:{mm}\n${date}`;
  return {
    legend: { show: lines.length > 1 || label !== "", type: "scroll", top: 0, icon: "roundRect", textStyle: { color: TEXT_COLOR } },
    xAxis: {
      type: "time", name: timeName + (time.includes("T") ? zone : ""), nameLocation: "middle", nameGap: 46,
      axisLabel: { color: TEXT_COLOR, hideOverlap: true, lineHeight: 16, formatter: { year: date, month: date, day: date, hour: minute, minute, second: `{HH}:{mm}:{ss}\n${date}` } },
    },
    series: lines.flatMap((points, index) => createLineSeries(points, COLORS[index], clamp, maxGapMs)),
  };
}

function createBarOptions(points, clamp) {
  const hollow = { color: "transparent", borderColor: COLORS[0] };
  const isCrowded = points.length * findRange(points.map(({ label }) => label.length))[1] > 120;
  return {
    xAxis: {
      type: "category", data: points.map(({ label }) => label),
      axisLabel: { color: TEXT_COLOR, rotate: isCrowded ? 50 : 0, interval: points.length <= VISIBLE_BAR_COUNT ? 0 : "auto", width: 240, overflow: "truncate" },
    },
    dataZoom: points.length > VISIBLE_BAR_COUNT ? [{ type: "slider", startValue: 0, endValue: VISIBLE_BAR_COUNT - 1, bottom: 8, height: 18, brushSelect: false }] : [],
    series: [
      { id: "bar", type: "bar", barMaxWidth: 60, color: `${COLORS[0]}99`, data: points.map((point) => ({ value: point.estimate, point, itemStyle: point.mayBeEmpty ? hollow : {} })) },
      { id: "whisker", type: "line", color: TEXT_COLOR, symbol: "none", data: points.flatMap(({ low, high }, index) => [[index, clamp(low)], [index, clamp(high)], [index, null]]) },
      { id: "exact", type: "scatter", symbolSize: 5, color: EXACT_COLOR, z: 5, data: points.map(({ exact }) => exact ?? null) },
    ],
  };
}

function describePoints(items) {
  const points = new Set(items.flatMap(({ data }) => data?.point ?? []).map(({ time, label, estimate, low, high }) =>
    `${[time, label].filter(Boolean).join(" ")}: ${formatValue(estimate)}` + (low === high ? "" : ` (${formatValue(low, null, "floor")} to ${formatValue(high, null, "ceil")})`)));
  return [...points].join("\n").replaceAll("{", "{\u2060"); // Otherwise {name|text} is markup.
}

// `index` is that of the measure's column. `result` may be null.
export function renderChart(result, index) {
  chart?.dispose();
  const rows = result?.answer.rows;
  const timeIndex = result?.keyIndices.find((key) =>
    rows.every((row) => row[key] === null || isTimeText(row[key])) && rows.some((row) => row[key] !== rows[0][key]));
  const allPoints = result?.keyIndices.length && result.measureIndices.length ? listPoints(result, index, timeIndex) : [];
  getElement("figure").hidden = allPoints.length < 2;
  chart = allPoints.length < 2 ? null : echarts.init(getElement("chart"), null, { renderer: "svg" });
  if (!chart) return;

  const isLine = timeIndex !== undefined, addMagnitudes = (line) => line.reduce((total, { estimate }) => total + Math.abs(estimate), 0);
  const allLines = isLine ? [...Map.groupBy(allPoints, ({ label }) => label).values()] : [];
  const lines = allLines.toSorted((left, right) => addMagnitudes(right) - addMagnitudes(left))
    .slice(0, COLORS.length).map((line) => line.slice(0, MAX_LINE_POINT_COUNT));
  const points = isLine ? lines.flat() : allPoints.slice(0, MAX_BAR_COUNT);
  const [minEstimate, maxEstimate] = findRange(points.map(({ estimate }) => estimate));
  const includesZero = !isLine || (minEstimate >= 0 && 2 * minEstimate <= maxEstimate);
  const [min, max] = findAxisRange(points, includesZero), clamp = (value) => Math.min(Math.max(value, min), max);
  const isCutBelow = points.some(({ low }) => low < min), isCutAbove = points.some(({ high }) => high > max);
  const cutCount = points.filter(({ low, high }) => low < min || high > max).length;
  showText("chart-note", [
    lines.length < allLines.length && `The largest ${lines.length} of ${formatValue(allLines.length)} series.`,
    points.length < rows.length && `${formatValue(points.length)} of ${formatValue(rows.length)} rows are drawn.`,
    !isLine && points.length > VISIBLE_BAR_COUNT && `Drag the slider to see all ${formatValue(points.length)} bars.`,
    cutCount && `Intervals that extend beyond the axis: ${formatValue(cutCount)}.`,
  ].filter(Boolean).join(" "));
  chart.setOption({
    animation: false, useUTC: true, textStyle: { color: TEXT_COLOR },
    grid: { left: 60, right: 40, top: 36, bottom: 64, outerBounds: { left: 0, right: 0, top: 0, bottom: isLine ? 0 : 34 } },
    tooltip: { trigger: "axis", renderMode: "richText", confine: true, formatter: describePoints }, // The default mode parses HTML.
    yAxis: {
      scale: !includesZero, min: isCutBelow ? min : null, max: isCutAbove ? max : null, splitLine: { lineStyle: { color: "#8884" } },
      axisLabel: {
        color: TEXT_COLOR, showMinLabel: !isCutBelow, showMaxLabel: !isCutAbove,
        formatter: (value) => value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 15 }),
      },
    },
    ...(isLine ? createLineOptions(lines, result.answer.columns[timeIndex], clamp, findMaxGapMs(result.answer, timeIndex)) : createBarOptions(points, clamp)),
  });
}
