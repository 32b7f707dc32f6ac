// Charts of points {key, estimate, low, high, exact, mayBeEmpty}: a line with a band for ordered keys, else bars with
// whiskers. A group that may be empty is drawn hollow.

import { createSvgElement, formatValue } from "./elements.js";

const WIDTH = 1050, HEIGHT = 290, LEFT = 70, RIGHT = 1020, TOP = 12, BOTTOM = 260;
const MAX_BAR_COUNT = 60, MAX_LINE_POINT_COUNT = 5000, MAX_LABEL_COUNT = 12;
const TIMESTAMP_PATTERN = /^\d{4}-\d\d-\d\d(T|$)/;

export function createChart(allPoints) {
  const isTime = allPoints.every(({ key }) => TIMESTAMP_PATTERN.test(key));
  const isOrdered = isTime || allPoints.every(({ key }) => typeof key === "number");
  const isLine = isOrdered && allPoints.length <= MAX_LINE_POINT_COUNT;
  const getPosition = ({ key }) => (isTime ? Date.parse(key.slice(0, 19) + (key.length > 10 ? "Z" : "")) : key);
  const points = isLine ? allPoints.toSorted((a, b) => getPosition(a) - getPosition(b)) : allPoints.slice(0, MAX_BAR_COUNT);

  const values = points.flatMap(({ low, high, exact }) => [low, high, exact ?? low]);
  const ticks = computeTicks(Math.min(...values, isLine ? Infinity : 0), Math.max(...values, isLine ? -Infinity : 0));
  const scaleY = createScale(ticks[0], ticks.at(-1), BOTTOM, TOP);
  const scaleX = isLine
    ? createScale(getPosition(points[0]), getPosition(points.at(-1)), LEFT, RIGHT)
    : createScale(-0.5, points.length - 0.5, LEFT, RIGHT);
  const xs = points.map((point, index) => scaleX(isLine ? getPosition(point) : index));

  const chart = createSvgElement("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Estimates with their intervals" });
  for (const tick of ticks) {
    const y = scaleY(tick);
    const label = tick.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 5 });
    chart.append(
      createSvgElement("line", { class: "grid", x1: LEFT, x2: RIGHT, y1: y, y2: y }),
      createSvgElement("text", { x: LEFT - 8, y: y + 4, "text-anchor": "end" }, label));
  }
  chart.append(...(isLine ? createLine(points, xs, scaleY) : createBars(points, xs, scaleY)));
  let labelX = -Infinity;
  points.forEach(({ key, exact }, index) => {
    const x = xs[index];
    if (exact !== undefined) chart.append(createSvgElement("circle", { class: "exact", cx: x, cy: scaleY(exact), r: 2.5 }));
    if (x - labelX < (RIGHT - LEFT) / MAX_LABEL_COUNT - 1) return;
    labelX = x;
    const label = isTime ? key.slice(5, 16).replace("T", " ") : formatValue(key).slice(0, 11);
    chart.append(createSvgElement("text", { x, y: BOTTOM + 20, "text-anchor": "middle" }, label));
  });
  return chart;
}

function createLine(points, xs, scaleY) {
  const listCoordinates = (field) => points.map((point, index) => `${xs[index]},${scaleY(point[field])}`);
  return [
    createSvgElement("polygon", { class: "band", points: [...listCoordinates("high"), ...listCoordinates("low").reverse()].join(" ") }),
    createSvgElement("polyline", { class: "line", points: listCoordinates("estimate").join(" ") }),
    ...points.flatMap(({ estimate, mayBeEmpty }, index) =>
      (mayBeEmpty ? createSvgElement("circle", { class: "may-be-empty", cx: xs[index], cy: scaleY(estimate), r: 3.5 }) : [])),
  ];
}

function createBars(points, xs, scaleY) {
  const width = Math.min(60, (0.7 * (RIGHT - LEFT)) / points.length);
  return points.flatMap(({ key, estimate, low, high, mayBeEmpty }, index) => {
    const x = xs[index], [y, bottom] = [scaleY(estimate), scaleY(0)].sort((a, b) => a - b);
    const title = createSvgElement("title", {}, `${formatValue(key)}: ${formatValue(estimate)} (${formatValue(low)} to ${formatValue(high)})`);
    return [
      createSvgElement("rect", { class: mayBeEmpty ? "bar may-be-empty" : "bar", x: x - width / 2, y, width, height: bottom - y }, title),
      createSvgElement("path", { class: "whisker", d: `M${x - 3} ${scaleY(low)}h6m-3 0V${scaleY(high)}m-3 0h6` }),
    ];
  });
}

function createScale(low, high, start, end) {
  return (value) => start + ((end - start) * (value - low)) / (high - low || 1);
}

// Returns round values that span [low, high].
function computeTicks(low, high) {
  const roughStep = (high - low || Math.abs(high) || 1) / 5;
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = [1, 2, 5, 10].find((factor) => factor * magnitude >= roughStep) * magnitude;
  const first = Math.floor(low / step), last = Math.max(Math.ceil(high / step), first + 1);
  return Array.from({ length: last - first + 1 }, (_, index) => (first + index) * step);
}
