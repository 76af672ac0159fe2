// Where a model's cells lie, in its own coordinates. A grid that has none is told of by row and column.

import { count } from "./dom.js";

const rounded = (number) => String(Number(number.toPrecision(9)));
const centres = (runs) => runs.flatMap(({ first, step, count }) => Array.from({ length: count }, (_, at) => first + at * step));

export class Plan {
  constructor({ legend, origin, grid }) {
    const [y, x] = legend.centres.map(centres);
    Object.assign(this, { y, x, grid, layers: origin?.layers, isKnown: y.length > 0 && x.length > 0 });
  }

  layer(at) {
    return `layer ${this.layers?.[at] ?? at + 1}`;
  }

  place(row, column) {
    return this.isKnown ? `y ${rounded(this.y[row])}, x ${rounded(this.x[column])}` : `row ${count(row)}, column ${count(column)}`;
  }

  /** Where an unknown lies. */
  cell(unknown) {
    if (!this.isKnown) return `row ${count(unknown)}`;
    const { layers, columns } = this.grid;
    const place = Math.floor(unknown / layers);
    return `${this.layer(unknown % layers)}, ${this.place(Math.floor(place / columns), place % columns)}`;
  }

  /** What puts north at the top of a map, and west at its left. */
  get transform() {
    return `scale(${this.x[0] > this.x.at(-1) ? -1 : 1}, ${this.y[0] < this.y.at(-1) ? -1 : 1})`;
  }

  /** An axis's least centre, its name and its greatest. */
  marks(axis) {
    const ends = [this[axis][0], this[axis].at(-1)];
    return [rounded(Math.min(...ends)), axis, rounded(Math.max(...ends))];
  }
}
