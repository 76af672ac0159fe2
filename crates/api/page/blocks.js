// The blocks where they lie in the model, or in rows if it is no grid. All colours are from live values.

import { byId, duration, html, scientific, show } from "./dom.js";
import { HEAT, MapFrame, colour, spread } from "./map.js";
import { Plan } from "./plan.js";

const SITE_COLOURS = ["#6aaed6", "#f0b35f", "#7cc49a", "#c79bd3", "#e88c86", "#b5b56a", "#8f9fd8", "#b0b0b0"];
const [UNKNOWN, MISSING] = ["#8894a040", "#d2322b"];

/** How to colour by each figure. A scale spans at least `least`, so that an even job looks even. */
const SHADES = {
  residual: { of: (block) => Math.log10(block.estimated_residual), least: 1, label: (it) => scientific(10 ** it, 0), caption: "Each block's own estimate of its rows' residual." },
  age: { of: (block) => block.age_s, from: 0, least: 0.5, label: duration, caption: "Time since each block had news from all of its sources." },
  sweeps: { of: (block) => block.sweeps, from: 0, least: 1, label: String, caption: "Sweeps in this run." },
};

/** Each block's [left, top, width, height], as shares of the map. */
function rectangles(grid, blocks) {
  if (grid) {
    return blocks.map(({ tile: { rows, columns } }) =>
      [columns.start / grid.columns, rows.start / grid.rows, (columns.end - columns.start) / grid.columns, (rows.end - rows.start) / grid.rows]);
  }
  const across = Math.ceil(Math.sqrt(blocks.length));
  const down = Math.ceil(blocks.length / across);
  return blocks.map((_, id) => [(id % across) / across, Math.floor(id / across) / down, 1 / across, 1 / down]);
}

export class BlockMap {
  live = [];

  constructor(layout) {
    const grid = layout.grid ?? layout.underlying;
    [this.layout, this.rectangles] = [layout, rectangles(grid, layout.blocks)];
    this.frame = new MapFrame(byId("blocks"), grid ? grid.columns / grid.rows : 1, new Plan(layout), (x, y) => this.describe(x, y));
    byId("shade").onchange = () => this.paint();
  }

  /** `foremost` is the job that the workers report on in place of this one. */
  hear(workers, foremost) {
    [this.live, this.foremost] = [[], foremost];
    for (const { machine, progress } of workers) for (const block of progress) this.live[block.block] = { ...block, machine };
    this.paint();
  }

  draw(job) {
    const outline = JSON.stringify([job.state, job.missing_blocks, this.frame.canvas.clientWidth]);
    this.job = job;
    if (outline !== this.outline) this.paint();
    this.outline = outline;
  }

  describe(x, y) {
    const id = this.rectangles.findIndex(([left, top, width, height]) => x >= left && x < left + width && y >= top && y < top + height);
    if (id < 0) return null;
    const [site, live] = [this.layout.sites[this.layout.blocks[id].site], this.live[id]];
    if (!live) return `Block ${id}, at ${site}.`;
    return `Block ${id}, on ${live.machine} at ${site}: ${live.sweeps} sweeps, residual ≈ ${live.estimated_residual?.toExponential(1)}, data ${duration(live.age_s)} old.`;
  }

  paint() {
    const { canvas } = this.frame;
    const [width, height] = [canvas.clientWidth, canvas.clientHeight].map((length) => Math.round(length * devicePixelRatio));
    Object.assign(canvas, { width, height });
    const shade = this.live.length > 0 && SHADES[byId("shade").value];
    const [pen, fill, missing] = [canvas.getContext("2d"), shade ? this.byFigure(shade) : this.bySite(), new Set(this.job?.missing_blocks)];
    const gap = width / Math.sqrt(this.rectangles.length) > 8 ? 1 : 0;
    // Two blocks must agree on the edge between them, even if it falls halfway through a pixel.
    const pixel = (place) => Math.round(place + 1e-6);
    this.rectangles.forEach(([left, top, across, down], id) => {
      const [x, y] = [pixel(left * width), pixel(top * height)];
      // Red is among the scale's colours too, so the other blocks fade.
      [pen.fillStyle, pen.globalAlpha] = missing.has(id) ? [MISSING, 1] : [fill(id), missing.size ? 0.2 : 1];
      pen.fillRect(x, y, pixel((left + across) * width) - x - gap, pixel((top + down) * height) - y - gap);
    });
    if (missing.size) this.frame.setCaption("No copy of the red blocks can be reached.");
  }

  byFigure({ of, from, least, label, caption }) {
    const figures = this.rectangles.map((_, id) => (this.live[id] ? of(this.live[id]) : NaN));
    const [lowest = 0, highest = 0] = spread(figures);
    const low = from ?? Math.min(lowest, highest - least);
    const high = Math.max(highest, low + least);
    this.frame.setScale(HEAT, label(low), label(high));
    const grey = this.job?.state === "running" ? "Grey blocks have yet to sweep." : "Grey blocks sent no figures in time.";
    const notes = [this.job?.state !== "running" && "As last seen.", caption, figures.includes(NaN) && grey];
    this.frame.setCaption(notes.filter(Boolean).join(" "));
    return (id) => (Number.isNaN(figures[id]) ? UNKNOWN : `rgb(${colour(HEAT, (figures[id] - low) / (high - low))})`);
  }

  bySite() {
    const of = (site) => SITE_COLOURS[site % SITE_COLOURS.length];
    show(this.frame.scale, this.layout.sites.map((name, site) => {
      const swatch = html("i");
      swatch.style.background = of(site);
      return [swatch, name];
    }));
    const why = this.foremost && this.job?.state === "running"
      ? `This job is running, but blocks have live figures for one job at a time, now job ${this.foremost}.`
      : "Blocks have live figures only while their job runs.";
    this.frame.setCaption(byId("shade").value === "site" ? "Where each block is stored." : `By site. ${why}`);
    return (id) => of(this.layout.blocks[id].site);
  }
}
