const REQUEST_TIMEOUT_MS = 10_000;
const NUMBER_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** Requests `path` and returns the reply's `status` and JSON `body`. */
export async function fetchJson(path, { user, password }) {
  const credentials = btoa(String.fromCharCode(...new TextEncoder().encode(`${user || "default"}:${password}`)));
  const response = await fetch(path, {
    headers: password ? { Authorization: `Basic ${credentials}` } : {},
    // Suppresses the browser's own prompt, whose cache holds only one of the two passwords.
    credentials: "omit",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  return { status: response.status, body: await response.json() };
}

export const getElement = (id) => document.getElementById(id);

/** Strings in `children` become text nodes, so they are never parsed as markup. */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

export function createTable(headings, rows) {
  const createCell = (tagName, cell, index) => {
    const element = createElement(tagName, "", cell);
    element.dataset.heading = headings[index];
    return element;
  };
  const createRow = (tagName, cells) => createElement("tr", "", ...cells.map((cell, index) => createCell(tagName, cell, index)));
  return createElement("table", "", createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

export const formatNumber = (value) => NUMBER_FORMAT.format(value);
export const formatMillis = (value) => `${value < 100 ? value.toFixed(1) : Math.round(value)} ms`;

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${formatNumber(byteCount / 1000 ** exponent)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
