import { createElement, formatBytes, formatDuration, formatMillis, formatNumber, getElement } from "./common.js";

const MIN_WINDOW_MS = 60_000;
const MAX_WINDOW_MS = 600_000;
/** Samples further apart are not connected by a line. */
const MAX_GAP_MS = 15_000;
const HINT_TREND_MS = 20_000;
const PLOT = { left: 66, top: 10, bottom: 88, height: 106 };

/** `series` maps a field of a sample to its label. */
const CHARTS = [
  { title: "Requests per second", formatValue: formatNumber, series: { writeRate: "writes", readRate: "reads" } },
  { title: "Write p99", formatValue: formatMillis, series: { maxP99: "worst node", medianP99: "median node" } },
  { title: "Failed requests per second", formatValue: formatNumber, series: { failureRate: "unavailable or overloaded" } },
  { title: "Background work per second", formatValue: formatBytes, series: { backgroundUsed: "used", backgroundLimit: "limit" } },
  { title: "Local write latency", formatValue: formatMillis, series: { maxLatency: "worst node", medianLatency: "median node" } },
  { title: "Hint backlog", formatValue: formatNumber, series: { hintCount: "keys" }, getNote: estimateHintFinish },
];

/** Oldest first. A null field has no value at that time. */
let samples = [];
let previousFailureCounts = new Map();

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const getQuantile = (values, fraction) => values.toSorted((a, b) => a - b)[Math.round((values.length - 1) * fraction)] ?? null;

export function recordSample(nodes) {
  const timeMs = Date.now();
  const reports = nodes.map((node) => node.report).filter(Boolean);
  const listValues = (field) => reports.map((report) => report.activity[field]);
  const p99s = reports.filter(({ activity }) => activity.writes_per_second > 0).map(({ activity }) => activity.write_p99_ms);
  // A node without a sample reports a latency of 0.
  const latencies = listValues("local_write_latency_ms").filter((latency) => latency > 0);
  // Differences are per node, so a node that restarts or stops answering adds no spike.
  const failureCounts = new Map(reports.map((report) => [report.name, report.activity.failed_request_count]));
  const newFailureCount = sumValues([...failureCounts].map(([name, count]) => Math.max(0, count - (previousFailureCounts.get(name) ?? count))));
  previousFailureCounts = failureCounts;
  samples.push({
    timeMs,
    reporterNames: reports.map((report) => report.name).join(),
    writeRate: sumValues(listValues("writes_per_second")),
    readRate: sumValues(listValues("reads_per_second")),
    maxP99: getQuantile(p99s, 1),
    medianP99: getQuantile(p99s, 0.5),
    failureRate: samples.length > 0 ? (newFailureCount * 1000) / (timeMs - samples.at(-1).timeMs) : null,
    backgroundUsed: sumValues(listValues("background_used_bytes_per_second")),
    backgroundLimit: sumValues(listValues("background_limit_bytes_per_second")),
    maxLatency: getQuantile(latencies, 1),
    medianLatency: getQuantile(latencies, 0.5),
    hintCount: sumValues(reports.map((report) => report.hint_key_count)),
  });
  samples = samples.filter((sample) => timeMs - sample.timeMs <= MAX_WINDOW_MS);
}

/** Extrapolates the net rate. The hints of a node that stops answering do not count as delivered. */
function estimateHintFinish() {
  const last = samples.at(-1);
  const first = samples.find((sample) => last.timeMs - sample.timeMs <= HINT_TREND_MS && sample.reporterNames === last.reporterNames);
  if (last.hintCount === 0 || first === last) return "";
  const drainRate = ((first.hintCount - last.hintCount) * 1000) / (last.timeMs - first.timeMs);
  if (drainRate > 0) return `empty in about ${formatDuration(last.hintCount / drainRate)}`;
  return drainRate < 0 ? `growing by ${formatNumber(-drainRate)}/s` : "not draining";
}

function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function getAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(1, value)));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => magnitude * factor >= value);
}

function createPlot({ title, formatValue, series }, width) {
  const fields = Object.keys(series);
  const endMs = samples.at(-1).timeMs;
  const windowMs = Math.max(MIN_WINDOW_MS, endMs - samples[0].timeMs);
  const maximum = getAxisMaximum(Math.max(...samples.flatMap((sample) => fields.map((field) => sample[field]))));
  const getX = (timeMs) => width - 2 - ((endMs - timeMs) / windowMs) * (width - 2 - PLOT.left);
  const getY = (value) => PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top);
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const createPath = (field, seriesIndex) => {
    const commands = samples.map((sample, index) => {
      if (sample[field] === null) return "";
      const previous = samples[index - 1];
      const isConnected = previous && previous[field] !== null && sample.timeMs - previous.timeMs <= MAX_GAP_MS;
      return `${isConnected ? "L" : "M"}${getX(sample.timeMs)} ${getY(sample[field])}h0`;
    });
    return createSvgElement("path", { class: `series-${seriesIndex}`, d: commands.join("") });
  };
  return createSvgElement(
    "svg",
    { height: PLOT.height, role: "img", "aria-label": title },
    ...[0, maximum / 2, maximum].flatMap((value) => [
      createSvgElement("line", { x1: PLOT.left, x2: width, y1: getY(value), y2: getY(value) }),
      createLabel(PLOT.left - 6, getY(value) + 4, "end", formatValue(value)),
    ]),
    createLabel(PLOT.left, PLOT.height - 4, "start", `${formatDuration(windowMs / 1000)} ago`),
    createLabel(width, PLOT.height - 4, "end", "now"),
    ...fields.map(createPath).reverse(),
  );
}

function createFigure({ title, formatValue, series, getNote }) {
  const entries = Object.entries(series).map(([field, label], index) => {
    const value = samples.at(-1)[field];
    return createElement("span", `series-${index}`, createElement("strong", "", value === null ? "–" : formatValue(value)), ` ${label}`);
  });
  const legend = createElement("div", "legend secondary", ...entries, getNote?.() ?? "");
  return createElement("figure", "", createElement("figcaption", "", title), legend);
}

export function renderCharts() {
  const figures = CHARTS.map(createFigure);
  getElement("charts").replaceChildren(...figures);
  const width = figures[0].firstChild.clientWidth;
  figures.forEach((figure, index) => figure.append(createPlot(CHARTS[index], width)));
}
