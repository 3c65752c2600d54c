// Draws the countries, the density of keys, and single keys.
import { projectLatitude, projectLongitude, toLatitude } from "./view.js";

const COLORS = { water: "#080d17", land: "#131c2e", border: "#2c3b57", grid: "#94a3b814", label: "#64748b", silent: "#64748b" };
const PALETTE = ["#5eead4", "#60a5fa", "#fbbf24", "#f472b6", "#a3e635", "#c4b5fd", "#fb923c", "#67e8f9"];
const DENSITY_STOPS = [[29, 108, 160], [34, 184, 207], [134, 239, 172], [253, 224, 71], [255, 251, 235]];
/** The borders are only accurate to a few kilometers. */
const MAX_BORDER_ZOOM = 9.5;
const MIN_GRID_PIXELS = 160;
const SILENT_AGE_MS = 60_000;

/** Returns a context for the whole window, in CSS pixels. */
export function clearCanvas(canvas) {
  const [width, height] = [innerWidth, innerHeight].map((pixels) => Math.round(pixels * devicePixelRatio));
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  const context = canvas.getContext("2d");
  context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
  context.clearRect(0, 0, innerWidth, innerHeight);
  return context;
}

/** Returns the rings of all countries in a TopoJSON file, with their projected points and extent. */
export function decodeCountries({ arcs, transform: { scale, translate }, objects }) {
  const lines = arcs.map((deltas) => {
    let [column, row] = [0, 0];
    return deltas.map(([dx, dy]) => [
      projectLongitude((column += dx) * scale[0] + translate[0]),
      projectLatitude((row += dy) * scale[1] + translate[1]),
    ]);
  });
  const rings = objects.countries.geometries.flatMap((country) => (country.type === "Polygon" ? country.arcs : country.arcs.flat()));
  return rings.map((indexes) => {
    const points = indexes.flatMap((index) => (index < 0 ? [...lines[~index]].reverse() : lines[index]));
    // A ring that crosses the antimeridian continues in the next copy of the world.
    let previousX = points[0][0];
    const xs = points.map(([x]) => (previousX = x - Math.round(x - previousX)));
    const ys = points.map(([, y]) => y);
    return { xs, ys, left: Math.min(...xs), right: Math.max(...xs), top: Math.min(...ys), bottom: Math.max(...ys) };
  });
}

export function drawBase(context, view, rings) {
  const showsBorders = view.zoom <= MAX_BORDER_ZOOM;
  context.fillStyle = showsBorders ? COLORS.water : COLORS.land;
  context.fillRect(0, 0, innerWidth, innerHeight);
  if (showsBorders) drawCountries(context, view, rings);
  drawGraticule(context, view);
}

function drawCountries(context, view, rings) {
  const { left, right, top, bottom } = view.edges;
  const scale = view.scale;
  Object.assign(context, { fillStyle: COLORS.land, strokeStyle: COLORS.border, lineWidth: 0.7 });
  for (const ring of rings.filter((each) => each.bottom >= top && each.top <= bottom)) {
    for (let copy = Math.ceil(left - ring.right); copy + ring.left <= right; copy++) {
      context.beginPath();
      ring.xs.forEach((x, index) => context.lineTo((x + copy - left) * scale, (ring.ys[index] - top) * scale));
      context.fill();
      context.stroke();
    }
  }
}

/** Returns the highest of 1, 2, 5, 10, 20... times a power of ten that is at most the number. */
export function roundDown(number) {
  const power = 10 ** Math.floor(Math.log10(number));
  return power * ([5, 2].find((factor) => factor * power <= number) ?? 1);
}

function drawGraticule(context, view) {
  const { left, right, top, bottom } = view.edges;
  const step = Math.min(30, roundDown((2 * MIN_GRID_PIXELS * 360) / view.scale));
  const formatDegrees = (degrees) => `${+degrees.toFixed(5)}°`;
  Object.assign(context, { strokeStyle: COLORS.grid, lineWidth: 1, fillStyle: COLORS.label, font: "10px system-ui, sans-serif" });
  context.beginPath();
  for (let index = Math.ceil((left * 360 - 180) / step); projectLongitude(index * step) < right; index++) {
    const column = (projectLongitude(index * step) - left) * view.scale;
    context.moveTo(column, 0);
    context.lineTo(column, innerHeight);
    context.fillText(formatDegrees(index * step - 360 * Math.round((index * step) / 360)), column + 4, innerHeight - 34);
  }
  for (let index = Math.ceil(Math.max(-85, toLatitude(bottom)) / step); index * step < Math.min(85, toLatitude(top)); index++) {
    const row = view.toRow(projectLatitude(index * step));
    context.moveTo(0, row);
    context.lineTo(innerWidth, row);
    context.fillText(formatDegrees(index * step), 6, row - 4);
  }
  context.stroke();
}

/** Colors a grid of counts on a logarithmic scale. */
export function createDensityImage({ columns, rows, counts }) {
  const pixels = new ImageData(columns, rows);
  const maxLevel = Math.log(counts.reduce((max, count) => Math.max(max, count), 20));
  counts.forEach((count, index) => {
    if (count === 0) return;
    const position = (Math.log(count) / maxLevel) * (DENSITY_STOPS.length - 1);
    const stop = Math.min(Math.floor(position), DENSITY_STOPS.length - 2);
    const color = DENSITY_STOPS[stop].map((low, channel) => low + (DENSITY_STOPS[stop + 1][channel] - low) * (position - stop));
    // The borders stay visible under a sparse area.
    pixels.data.set([...color, 150 + 30 * position], 4 * index);
  });
  const image = new OffscreenCanvas(columns, rows);
  image.getContext("2d").putImageData(pixels, 0, 0);
  return image;
}

/** The image's rows have equal heights in degrees, so each is scaled by itself. */
export function drawDensity(context, view, { image, box: [west, south, east, north] }) {
  const { left, right } = view.edges;
  const [x, width] = [projectLongitude(west), (east - west + (west > east ? 360 : 0)) / 360];
  const getRow = (index) => Math.round(view.toRow(projectLatitude(north - ((north - south) * index) / image.height)));
  context.imageSmoothingEnabled = false;
  for (let copy = Math.ceil(left - x - width); copy + x <= right; copy++) {
    for (let index = 0; index < image.height; index++) {
      const height = Math.max(1, getRow(index + 1) - getRow(index));
      context.drawImage(image, 0, index, image.width, 1, (x + copy - left) * view.scale, getRow(index), width * view.scale, height);
    }
  }
}

/** Equal values get equal colors. */
export function selectColor(value) {
  const hash = [...(JSON.stringify(value) ?? "")].reduce((sum, character) => (31 * sum + character.codePointAt(0)) % 65_521, 0);
  return PALETTE[hash % PALETTE.length];
}

/** A marker that has moved is an arrow, and another is a dot. Returns whether one is still moving. */
export function drawMarkers(context, view, markers, selected, nowMs) {
  const size = markers.size > 2_000 ? 3.5 : markers.size > 300 ? 5 : 7;
  let isMoving = false;
  for (const marker of markers.values()) {
    const [x, y] = marker.getPosition(nowMs);
    const [column, row] = [view.toColumn(x), view.toRow(y)];
    isMoving ||= marker.isMoving(nowMs);
    context.fillStyle = marker.getAgeMs(nowMs) > SILENT_AGE_MS ? COLORS.silent : marker.color;
    context.beginPath();
    if (marker.heading === undefined) {
      context.arc(column, row, 0.6 * size, 0, 2 * Math.PI);
    } else {
      for (const [turn, length] of [[0, 1.2], [2.5, 1], [Math.PI, 0.35], [-2.5, 1]]) {
        context.lineTo(column + size * length * Math.cos(marker.heading + turn), row + size * length * Math.sin(marker.heading + turn));
      }
    }
    context.fill();
    if (marker === selected) {
      Object.assign(context, { strokeStyle: "#f8fafc", lineWidth: 2 });
      context.beginPath();
      context.arc(column, row, size + 7, 0, 2 * Math.PI);
      context.stroke();
    }
  }
  return isMoving;
}
