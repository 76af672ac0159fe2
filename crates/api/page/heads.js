// One layer of a certified result. The workers sample it where it lies, so only the picture travels.

import { get } from "./api.js";
import { BudgetTable } from "./budget.js";
import { byId, faint, html, show } from "./dom.js";
import { MapFrame, WATER, colour, spread } from "./map.js";
import { Plan } from "./plan.js";

/** A larger result is read only when someone asks, since every block of it comes off a disk. */
const MOST_UNASKED_BLOCKS = 1000;
const MOST_LAYERS_LISTED = 500;
const CONTOURS = 14;

export class HeadMap {
  requests = 0;

  constructor(layout, job) {
    const { grid, blocks } = layout;
    Object.assign(this, { grid, job, plan: new Plan(layout), budget: new BudgetTable(layout, job), large: blocks.length > MOST_UNASKED_BLOCKS });
    const layers = Array.from({ length: Math.min(grid?.layers ?? 0, MOST_LAYERS_LISTED) }, (_, layer) => layer);
    show(byId("layer"), layers.map((layer) => html("option", { value: layer }, this.plan.layer(layer))));
    byId("layer").onchange = () => this.read();
  }

  close() {
    this.requests++;
    this.budget.close();
    // The list is shared by all jobs, and would go on drawing this one's heads under the next one's name.
    Object.assign(byId("layer"), { onchange: null, hidden: true });
  }

  offer({ certified }) {
    if (certified === this.certified) return;
    this.certified = certified;
    byId("layer").hidden = !(certified && this.grid);
    if (!this.grid) show(byId("heads"), faint("This model is not a grid, so it has no map."));
    else if (!certified) show(byId("heads"), faint("Only a certified result is drawn."));
    else if (!this.large) this.read();
    else show(byId("heads"), Object.assign(html("button", {}, "Draw the heads"), { onclick: () => this.read() }));
  }

  async read() {
    const request = ++this.requests;
    if (!byId("heads").querySelector("canvas")) show(byId("heads"), faint("Sampling the result…"));
    this.budget.read();
    try {
      const map = await get(`jobs/${this.job}/map?layer=${byId("layer").value}`, 300_000);
      if (request === this.requests) paint(map, this.plan);
    } catch (error) {
      if (request === this.requests) show(byId("heads"), faint(`The result cannot be read now: ${error.message}`));
    }
  }
}

function paint({ rows, columns, stride, values }, plan) {
  const frame = new MapFrame(byId("heads"), columns / rows, plan, (x, y) => {
    const [row, column] = [Math.floor(Math.max(y, 0) * rows), Math.floor(Math.max(x, 0) * columns)];
    return `${values[row * columns + column]?.toPrecision(6) ?? "Inactive"} at ${plan.place(row * stride, column * stride)}.`;
  });
  const [low, high] = spread(values);
  const share = (at) => (values[at] - low) / (high - low || 1);
  const band = (at) => Math.floor(Math.min(Math.max(share(at), 0), 0.999) * CONTOURS);
  const image = new ImageData(columns, rows);
  values.forEach((value, at) => {
    if (value === null) return;
    const differs = (other) => values[other] !== null && band(other) !== band(at);
    const onContour = rows > 150 && ((at % columns > 0 && differs(at - 1)) || (at >= columns && differs(at - columns)));
    image.data.set([...colour(WATER, share(at)).map((part) => (onContour ? 0.84 * part : part)), 255], 4 * at);
  });
  Object.assign(frame.canvas, { width: columns, height: rows }).getContext("2d").putImageData(image, 0, 0);
  frame.setScale(WATER, low.toPrecision(4), high.toPrecision(4));
  frame.setCaption(stride > 1 ? `The certified result, at one cell in ${stride} each way.` : "The certified result.");
}
