// What the two maps share: a canvas, a colour scale, and a line that tells of the place under the pointer.

import { html, show } from "./dom.js";

// Both get steadily lighter or darker, so they can be read without telling colours apart.
export const HEAT = [[252, 244, 205], [247, 190, 105], [226, 108, 70], [160, 45, 90], [62, 20, 85]];
export const WATER = [[20, 42, 98], [32, 104, 165], [66, 170, 185], [170, 218, 180], [250, 246, 205]];

export function colour(ramp, share) {
  const place = Math.min(Math.max(share || 0, 0), 1) * (ramp.length - 1);
  const below = Math.min(Math.floor(place), ramp.length - 2);
  return ramp[below].map((part, at) => Math.round(part + (place - below) * (ramp[below + 1][at] - part)));
}

/** Leaves out the few extremes that would otherwise take all the colours. */
export function spread(values) {
  const sorted = Float64Array.from(values.filter(Number.isFinite)).sort();
  const skipped = Math.floor(sorted.length / 100);
  return [sorted[skipped], sorted.at(-1 - skipped)];
}

export class MapFrame {
  /** `describe` is given a place as shares of the width and the height. */
  constructor(holder, aspect, plan, describe) {
    this.canvas = html("canvas");
    this.canvas.style.aspectRatio = Math.min(Math.max(aspect, 0.8), 4);
    [this.scale, this.readout] = [html("div", { class: "scale" }), html("p", { class: "readout" })];
    this.canvas.onpointermove = ({ offsetX, offsetY, target }) =>
      this.say(describe(Math.min(offsetX / target.clientWidth, 0.9999), Math.min(offsetY / target.clientHeight, 0.9999)));
    this.canvas.onpointerleave = () => this.say(null);
    const axis = (name) => html("div", { class: `axis ${name}` }, plan.marks(name).map((mark) => html("span", {}, mark)));
    if (plan.isKnown) this.canvas.style.transform = plan.transform;
    show(holder, plan.isKnown ? html("div", { class: "axes" }, axis("y"), this.canvas, axis("x")) : this.canvas, this.scale, this.readout);
  }

  say(pointed) {
    this.pointed = pointed;
    show(this.readout, pointed ?? this.caption);
  }

  setCaption(caption) {
    this.caption = caption;
    this.say(this.pointed);
  }

  setScale(ramp, low, high) {
    const bar = html("i");
    bar.style.background = `linear-gradient(to right, ${ramp.map((stop) => `rgb(${stop})`)})`;
    show(this.scale, low, bar, high);
  }
}
