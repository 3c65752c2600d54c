// Follows one viewport: its density while it has many keys, and an event stream of single keys otherwise.
import { createDensityImage, selectColor } from "./layers.js";
import { projectLatitude, projectLongitude } from "./view.js";

const MAX_MARKER_COUNT = 5_000;
/** Below MAX_MARKER_COUNT, so that a count near the limit does not alternate between both forms. */
const MAX_STREAM_START_COUNT = 4_500;
const CELL_PIXELS = 3;
const MAX_GRID_LENGTH = 512;
const POLL_INTERVAL_MS = 1_000;
const MAX_ANIMATION_MS = 2_000;

export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** A page whose own URL has a password cannot fetch a relative one. */
const resolvePath = (path) => new URL(path, location.origin + location.pathname);

export async function fetchJson(path, signal) {
  const response = await fetch(resolvePath(path), { signal });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.message), { status: response.status });
  return body;
}

/** Keeps a number that JavaScript would round, such as a long id, in its exact form. */
const parseEvent = ({ data }) =>
  JSON.parse(data, (name, value, { source } = {}) => (Math.abs(value) > Number.MAX_SAFE_INTEGER && source ? source : value));

const getId = (entry) => (entry.key === undefined ? `b${entry.key_base64}` : `t${entry.key}`);

/** One key, which glides to each new position. */
class Marker {
  constructor(entry, nowMs) {
    this.from = this.to = [projectLongitude(entry.lon), projectLatitude(entry.lat)];
    this.color = selectColor(Object.values(entry.fields)[0]);
    Object.assign(this, { entry, receivedMs: nowMs, startMs: nowMs, durationMs: 1 });
  }

  update(entry, nowMs) {
    const next = new Marker(entry, nowMs);
    const step = [next.to[0] - this.to[0], next.to[1] - this.to[1]];
    if (step[0] !== 0 || step[1] !== 0) {
      const intervalMs = this.getAgeMs(nowMs) - entry.age_ms;
      const [x, y] = this.getPosition(nowMs);
      this.from = [x + Math.round(next.to[0] - x), y];
      this.heading = Math.atan2(step[1], step[0] - Math.round(step[0]));
      Object.assign(this, { to: next.to, startMs: nowMs, durationMs: Math.max(1, Math.min(MAX_ANIMATION_MS, intervalMs)) });
    }
    Object.assign(this, { entry, color: next.color, receivedMs: nowMs });
  }

  isMoving(nowMs) {
    return nowMs < this.startMs + this.durationMs;
  }

  getPosition(nowMs) {
    const share = Math.min(1, (nowMs - this.startMs) / this.durationMs);
    return this.from.map((start, axis) => start + (this.to[axis] - start) * share);
  }

  getAgeMs(nowMs) {
    return this.entry.age_ms + nowMs - this.receivedMs;
  }
}

export class Source {
  markers = new Map();
  density = null;
  count = null;
  lagMs = 0;
  receivedMs = 0;
  error = null;
  #controller = new AbortController();

  constructor(path, onUpdate) {
    Object.assign(this, { path, onUpdate });
  }

  /** Replaces the previous viewport. Its keys stay visible until the first answer. */
  async followViewport(box, filters) {
    this.#controller.abort();
    const { signal } = (this.#controller = new AbortController());
    const parameters = new URLSearchParams([["box", box], ...filters]);
    const grid = [innerWidth, innerHeight].map((pixels) => Math.min(MAX_GRID_LENGTH, Math.ceil(pixels / CELL_PIXELS))).join("x");
    while (!signal.aborted) {
      try {
        const reply = await fetchJson(`${this.path}/density?${parameters}&grid=${grid}`, signal);
        if (reply.total <= MAX_STREAM_START_COUNT) {
          await this.#readStream(parameters, signal);
        } else {
          this.markers = new Map();
          this.#publish({ density: { image: createDensityImage(reply), box }, count: reply.total }, reply);
        }
      } catch (error) {
        if (signal.aborted) return;
        this.error = error;
        this.onUpdate();
      }
      do await sleep(POLL_INTERVAL_MS);
      while (document.hidden && !signal.aborted);
    }
  }

  /** Ends at an error, or when the viewport has too many keys. A hidden page frees its connection. */
  #readStream(parameters, signal) {
    const events = new EventSource(resolvePath(`${this.path}?${parameters}&limit=${MAX_MARKER_COUNT}`));
    return new Promise((resolve) => {
      const endStream = () => {
        events.close();
        signal.removeEventListener("abort", endStream);
        resolve();
      };
      const applyEvent = (reply, entries, previous) => {
        const nowMs = performance.now();
        for (const entry of entries) {
          const marker = previous.get(getId(entry));
          marker?.update(entry, nowMs);
          this.markers.set(getId(entry), marker ?? new Marker(entry, nowMs));
        }
        this.#publish({ density: null, count: this.markers.size }, reply);
        if (reply.truncated || document.hidden) endStream();
      };
      events.addEventListener("snapshot", (event) => {
        const [reply, previous] = [parseEvent(event), this.markers];
        this.markers = new Map();
        applyEvent(reply, reply.entries, previous);
      });
      events.addEventListener("changes", (event) => {
        const reply = parseEvent(event);
        reply.exited.forEach((entry) => this.markers.delete(getId(entry)));
        applyEvent(reply, [...reply.entered, ...reply.changed], this.markers);
      });
      events.addEventListener("error", endStream);
      signal.addEventListener("abort", endStream);
    });
  }

  #publish(state, reply) {
    Object.assign(this, state, { lagMs: reply.lag_ms, receivedMs: performance.now(), error: null });
    this.onUpdate();
  }

  /** Returns a box around all keys, or null if there is none. Each pass narrows it to the occupied cells. */
  async findExtent(filters) {
    const length = 200;
    let [west, south, east, north] = [-180, -90, 180, 90];
    for (let pass = 0; pass < 2; pass++) {
      const parameters = new URLSearchParams([["box", [west, south, east, north]], ["grid", `${length}x${length}`], ...filters]);
      const { counts, total } = await fetchJson(`${this.path}/density?${parameters}`);
      if (total === 0) return null;
      const cells = [...counts.keys()].filter((index) => counts[index] > 0);
      const columns = cells.map((index) => index % length).sort((first, second) => first - second);
      const [width, height] = [(east - west) / length, (north - south) / length];
      [west, south, east, north] = [
        west + columns[0] * width,
        Math.max(-90, north - (Math.floor(cells.at(-1) / length) + 1) * height),
        Math.min(180, west + (columns.at(-1) + 1) * width),
        north - Math.floor(cells[0] / length) * height,
      ];
    }
    return [west, south, east, north];
  }
}
