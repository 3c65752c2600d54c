import { clearCanvas, decodeCountries, drawBase, drawDensity, drawMarkers, roundDown } from "./layers.js";
import { fetchJson, sleep, Source } from "./source.js";
import { View } from "./view.js";

const BEHIND_LAG_MS = 2_000;
/** An answer arrives at least about every second. */
const MAX_SILENCE_MS = 3_000;
const QUERY_DELAY_MS = 120;
const MAX_SELECTION_PIXELS = 16;
const MAX_SCALE_PIXELS = 120;
const MAX_FIT_ZOOM = 14;

const getElement = (id) => document.getElementById(id);
const createElement = (tag, properties) => Object.assign(document.createElement(tag), properties);

let rings = [];
let selected = null;
let isBaseOutdated = true;
let isFrameRequested = false;
let queryTimer;

const view = new View(() => {
  isBaseOutdated = true;
  requestFrame();
  scheduleQuery();
});
const source = new Source(null, () => {
  updatePanel();
  requestFrame();
});

function formatDuration(durationMs) {
  const units = [[86_400_000, "d"], [3_600_000, "h"], [60_000, "min"], [1_000, "s"]];
  const [unitMs, name] = units.find(([length]) => durationMs >= length) ?? units.at(-1);
  return `${(durationMs / unitMs).toFixed(1)} ${name}`;
}

const getFilters = () => [...new FormData(getElement("filters"))].filter(([, text]) => text !== "");

function scheduleQuery() {
  clearTimeout(queryTimer);
  queryTimer = setTimeout(() => {
    history.replaceState(null, "", view.formatFragment());
    if (source.path) source.followViewport(view.box, getFilters());
  }, QUERY_DELAY_MS);
}

function requestFrame() {
  if (!isFrameRequested) requestAnimationFrame(drawFrame);
  isFrameRequested = true;
}

function drawFrame() {
  isFrameRequested = false;
  if (isBaseOutdated) {
    isBaseOutdated = false;
    drawBase(clearCanvas(getElement("base")), view, rings);
    const meters = roundDown(MAX_SCALE_PIXELS * view.metersPerPixel);
    getElement("scale").textContent = meters < 1_000 ? `${meters} m` : `${meters / 1_000} km`;
    getElement("scale").style.width = `${meters / view.metersPerPixel}px`;
  }
  const context = clearCanvas(getElement("keys"));
  if (source.density) drawDensity(context, view, source.density);
  if (drawMarkers(context, view, source.markers, selected, performance.now())) requestFrame();
}

function showStatus(className, textContent, hint) {
  Object.assign(getElement("status"), { className, textContent });
  getElement("hint").textContent = hint;
}

function showError(error) {
  if (error.status === 503) showStatus("warning", "Loading", error.message);
  else if (error.status) showStatus("critical", "Refused", error.message);
  else showStatus("critical", "Disconnected", "The indexer does not answer. This page keeps trying.");
}

function updatePanel() {
  const silenceMs = performance.now() - source.receivedMs;
  const lagMs = source.lagMs + (silenceMs > MAX_SILENCE_MS ? silenceMs : 0);
  if (source.error) {
    showError(source.error);
  } else if (source.count !== null && lagMs >= BEHIND_LAG_MS) {
    showStatus("warning", `${formatDuration(lagMs)} behind`, "Some positions are out of date.");
  } else if (source.count !== null) {
    showStatus("ok", `Live · ${lagMs} ms`, source.density ? "Zoom in to see each one." : "Click one for its details.");
  }
  getElement("count").textContent = source.count?.toLocaleString() ?? "–";
  updateDetails();
}

function updateDetails() {
  const details = getElement("details");
  details.hidden = ![...source.markers.values()].includes(selected);
  // New text would end the user's selection.
  if (details.hidden || getSelection().containsNode(details, true)) return;
  const { entry } = selected;
  const rows = [
    ["Latitude", entry.lat],
    ["Longitude", entry.lon],
    ["Last report", `${formatDuration(selected.getAgeMs(performance.now()))} ago`],
    ...Object.entries(entry.fields).map(([name, value]) => [name, typeof value === "string" ? value : JSON.stringify(value)]),
  ];
  details.querySelector("h2").textContent = entry.key ?? `${entry.key_base64} (base64)`;
  const cells = rows.flatMap(([name, value]) => [createElement("dt", { textContent: name }), createElement("dd", { textContent: value })]);
  details.querySelector("dl").replaceChildren(...cells);
}

function selectNearest(column, row) {
  let minPixels = MAX_SELECTION_PIXELS;
  selected = null;
  for (const marker of source.markers.values()) {
    const [x, y] = marker.getPosition(performance.now());
    const pixels = Math.hypot(view.toColumn(x) - column, view.toRow(y) - row);
    if (pixels < minPixels) [selected, minPixels] = [marker, pixels];
  }
  source.onUpdate();
}

async function showAllKeys() {
  view.fitBox((await source.findExtent(getFilters())) ?? [-170, -60, 170, 75], MAX_FIT_ZOOM);
}

async function retryUntilSuccess(action) {
  for (;;) {
    try {
      return await action();
    } catch (error) {
      showError(error);
      // Another request without a password would open the browser's login dialog again.
      if (error.status === 401) return new Promise(() => {});
      await sleep(1_000);
    }
  }
}

view.attachControls(getElement("keys"), selectNearest);
getElement("zoom-in").onclick = () => view.zoomBy(1);
getElement("zoom-out").onclick = () => view.zoomBy(-1);
getElement("fit").onclick = () => showAllKeys().catch(showError);
getElement("filters").oninput = scheduleQuery;
getElement("filters").onsubmit = (event) => event.preventDefault();
window.onresize = view.onChange;
window.onhashchange = () => view.applyFragment(location.hash);
setInterval(updatePanel, 1_000);

const hasFragment = view.applyFragment(location.hash);
rings = decodeCountries(await retryUntilSuccess(() => fetchJson("map/countries-50m.json")));
isBaseOutdated = true;
requestFrame();

const [index] = (await retryUntilSuccess(() => fetchJson("v1/indexes"))).indexes;
getElement("name").textContent = index.name;
document.title = `${index.name} · Weir map`;
for (const name of index.fields) {
  const label = getElement("filters").appendChild(createElement("label"));
  label.append(createElement("span", { textContent: name }), createElement("input", { name, placeholder: "any", autocomplete: "off" }));
}
source.path = `v1/indexes/${index.name}`;
if (hasFragment) scheduleQuery();
else await retryUntilSuccess(showAllKeys);
