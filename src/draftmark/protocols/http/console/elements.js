// DOM construction. Values become text nodes only; nothing in the console parses a string as HTML.

export const getElement = (id) => document.getElementById(id);

export function showText(id, text) {
  getElement(id).textContent = text;
  getElement(id).hidden = !text;
}

export function createElement(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// A cell is a value or an array of nodes. `isNumeric` holds one boolean per column.
export function createTable(headers, rows, isNumeric) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell, index) =>
      createElement(tag, { class: isNumeric[index] ? "number" : "" }, ...(Array.isArray(cell) ? cell : [formatValue(cell)]))));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", headers)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", row))));
}

// `text` is the number with all its digits, if it has a fraction.
export function formatValue(value, text, roundingMode = "halfExpand") {
  if (value === null) return "NULL";
  if (typeof value === "bigint" || (Number.isInteger(value) && !text)) return value.toLocaleString("en-US");
  if (typeof value !== "number") return String(value);
  const digits = Math.abs(value) < 100 ? { maximumSignificantDigits: 5 } : { maximumFractionDigits: 2 };
  return new Intl.NumberFormat("en-US", { ...digits, roundingMode }).format(text ?? value);
}

export function downloadFile(blob, name) {
  const url = URL.createObjectURL(blob);
  createElement("a", { href: url, download: name }).click();
  URL.revokeObjectURL(url);
}
