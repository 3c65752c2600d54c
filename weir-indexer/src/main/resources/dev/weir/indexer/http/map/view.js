// The visible part of the world. Positions are in the Web Mercator projection, with x and y from 0 to 1.
const WORLD_PIXELS = 256;
const MIN_ZOOM = 1;
const MAX_ZOOM = 19;
const MAX_LATITUDE = 85.0511;
const EQUATOR_METERS = 40_075_017;
const KEY_STEP_PIXELS = 100;
const MAX_CLICK_PIXELS = 4;

const clamp = (value, min, max) => Math.max(min, Math.min(max, value));
const toRadians = (degrees) => (degrees * Math.PI) / 180;
export const projectLongitude = (longitude) => (longitude + 180) / 360;
export const projectLatitude = (latitude) =>
  0.5 - Math.asinh(Math.tan(toRadians(clamp(latitude, -MAX_LATITUDE, MAX_LATITUDE)))) / (2 * Math.PI);
export const toLongitude = (x) => (x - Math.floor(x)) * 360 - 180;
export const toLatitude = (y) => (Math.atan(Math.sinh((0.5 - y) * 2 * Math.PI)) * 180) / Math.PI;

export class View {
  x = 0.5;
  y = 0.5;
  zoom = 2;

  constructor(onChange) {
    this.onChange = onChange;
  }

  /** The width of the world in pixels. */
  get scale() {
    return WORLD_PIXELS * 2 ** this.zoom;
  }

  get metersPerPixel() {
    return (EQUATOR_METERS * Math.cos(toRadians(toLatitude(this.y)))) / this.scale;
  }

  /** The projected edges. Left and right can be outside 0 to 1, because the world repeats. */
  get edges() {
    const [halfWidth, halfHeight] = [innerWidth / 2 / this.scale, innerHeight / 2 / this.scale];
    return { left: this.x - halfWidth, right: this.x + halfWidth, top: this.y - halfHeight, bottom: this.y + halfHeight };
  }

  /** [west, south, east, north] */
  get box() {
    const { left, right, top, bottom } = this.edges;
    const [west, east] = right - left >= 1 ? [-180, 180] : [toLongitude(left), toLongitude(right)];
    return [west, bottom >= 1 ? -90 : toLatitude(bottom), east, top <= 0 ? 90 : toLatitude(top)];
  }

  /** Returns the pixel column of the copy of x that is nearest to the center. */
  toColumn(x) {
    return innerWidth / 2 + (x - this.x - Math.round(x - this.x)) * this.scale;
  }

  toRow(y) {
    return innerHeight / 2 + (y - this.y) * this.scale;
  }

  moveTo(x, y, zoom) {
    Object.assign(this, { x: x - Math.floor(x), y: clamp(y, 0, 1), zoom: clamp(zoom, MIN_ZOOM, MAX_ZOOM) });
    this.onChange();
  }

  moveBy(columns, rows) {
    this.moveTo(this.x + columns / this.scale, this.y + rows / this.scale, this.zoom);
  }

  /** Keeps the position at the given pixel in place. */
  zoomBy(levels, column = innerWidth / 2, row = innerHeight / 2) {
    const zoom = clamp(this.zoom + levels, MIN_ZOOM, MAX_ZOOM);
    const shift = (1 - 2 ** (this.zoom - zoom)) / this.scale;
    this.moveTo(this.x + (column - innerWidth / 2) * shift, this.y + (row - innerHeight / 2) * shift, zoom);
  }

  fitBox([west, south, east, north], maxZoom) {
    const [left, right, top, bottom] = [projectLongitude(west), projectLongitude(east), projectLatitude(north), projectLatitude(south)];
    const scale = 0.85 * Math.min(innerWidth / (right - left), innerHeight / (bottom - top));
    this.moveTo((left + right) / 2, (top + bottom) / 2, Math.min(maxZoom, Math.log2(scale / WORLD_PIXELS)));
  }

  /** The fragment of the page's URL is #zoom/latitude/longitude. */
  formatFragment() {
    return `#${this.zoom.toFixed(2)}/${toLatitude(this.y).toFixed(5)}/${toLongitude(this.x).toFixed(5)}`;
  }

  /** Returns whether the fragment is valid. */
  applyFragment(fragment) {
    const numbers = fragment.slice(1).split("/").map(parseFloat);
    const isValid = numbers.length === 3 && numbers.every(Number.isFinite);
    if (isValid) this.moveTo(projectLongitude(numbers[2]), projectLatitude(numbers[1]), numbers[0]);
    return isValid;
  }

  /** Handles the mouse, touch and the keyboard. */
  attachControls(element, onClick) {
    const pointers = new Map();
    let dragPixels = 0;
    element.onpointerdown = (event) => {
      element.setPointerCapture(event.pointerId);
      pointers.set(event.pointerId, event);
      dragPixels = 0;
    };
    element.onpointermove = (event) => {
      const previous = pointers.get(event.pointerId);
      if (!previous) return;
      pointers.set(event.pointerId, event);
      const other = [...pointers.values()].find((each) => each !== event);
      const getDistance = (from, to) => Math.hypot(from.x - to.x, from.y - to.y);
      dragPixels += getDistance(previous, event);
      if (other) this.zoomBy(Math.log2((1 + getDistance(event, other)) / (1 + getDistance(previous, other))), other.x, other.y);
      else this.moveBy(previous.x - event.x, previous.y - event.y);
    };
    element.onpointerup = element.onpointercancel = (event) => pointers.delete(event.pointerId);
    element.onclick = (event) => dragPixels <= MAX_CLICK_PIXELS && onClick(event.x, event.y);
    element.ondblclick = (event) => this.zoomBy(2, event.x, event.y);
    element.onwheel = (event) => {
      event.preventDefault();
      this.zoomBy(clamp(-event.deltaY / 150, -1, 1), event.x, event.y);
    };
    element.onkeydown = ({ key }) => {
      const direction = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] }[key];
      const levels = { "+": 1, "=": 1, "-": -1 }[key];
      if (direction) this.moveBy(...direction.map((sign) => sign * KEY_STEP_PIXELS));
      if (levels) this.zoomBy(levels);
    };
  }
}
