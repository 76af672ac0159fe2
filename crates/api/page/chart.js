// Relative residual against time, on a logarithmic scale. Points are [seconds, residual].

import { scientific, show, svg } from "./dom.js";

const [HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [260, 48, 24, 12, 26];

/** The point at which the trend of the later half meets the tolerance. It is unknown unless both halves of that fall at about the same rate. */
export function forecast(points, tolerance) {
  const recent = points.slice(Math.max(0, Math.min(Math.floor(points.length / 2), points.length - 3))).filter(([, residual]) => residual > 0);
  if (recent.length < 3) return null;
  const rateOf = ([then, before], [now, latest]) => Math.log(before / latest) / (now - then);
  const [first, middle, last] = [recent[0], recent[Math.floor(recent.length / 2)], recent.at(-1)];
  const [rate, change] = [rateOf(first, last), rateOf(middle, last) / rateOf(first, middle)];
  const isSteady = rate > 0 && Number.isFinite(rate) && change >= 0.5 && change <= 2;
  return isSteady ? [last[0] + Math.max(0, Math.log(last[1] / tolerance)) / rate, tolerance] : null;
}

function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= least);
}

const steps = (first, last, step) => Array.from({ length: Math.floor((last - first) / step + 1e-9) + 1 }, (_, at) => first + at * step);

export function drawChart(holder, { reports, estimates, tolerance, finish, now, events, certified }) {
  const width = Math.max(holder.clientWidth, 300);
  const digits = [1, tolerance / 2, ...[...reports, ...estimates].map(([, residual]) => residual)].filter((it) => it > 0).map(Math.log10);
  const [low, high] = [Math.floor(Math.min(...digits)), Math.ceil(Math.max(...digits))];
  // A distant forecast must not squeeze what is known into a corner.
  const end = 1.03 * Math.max(now, Math.min(finish?.[0] ?? 0, 4 * now), 0.05);
  const x = (seconds) => LEFT + (seconds / end) * (width - LEFT - RIGHT);
  const y = (residual) => TOP + ((high - Math.max(Math.log10(residual), low)) / (high - low)) * (HEIGHT - TOP - BOTTOM);
  const line = (kind, points) => svg("polyline", { class: kind, points: points.map(([t, r]) => `${x(t)},${y(r)}`).join(" ") });

  const decades = steps(-high, -low, Math.ceil((high - low) / 9)).map((power) => [
    line("grid", [[0, 10 ** -power], [end, 10 ** -power]]),
    svg("text", { x: LEFT - 8, y: y(10 ** -power) + 4, "text-anchor": "end" }, power ? `1e${-power}` : "1"),
  ]);
  const times = steps(0, end, roundStep(end / (width / 110))).map((seconds) =>
    svg("text", { x: x(seconds), y: HEIGHT - 8, "text-anchor": "middle" }, `${Number(seconds.toPrecision(6))} s`));
  const marks = events.map(({ elapsed_s, text }) =>
    svg("path", { class: "event", d: `M${x(elapsed_s)},${HEIGHT - BOTTOM} V${TOP + 6} l-4,-6 h8 l-4,6` }, svg("title", {}, text)));
  const dots = reports.map(([seconds, residual], at) => {
    const last = certified && at === reports.length - 1;
    return svg("circle", { class: last ? "report certified" : "report", cx: x(seconds), cy: y(residual), r: last ? 5 : 3 },
      svg("title", {}, `${scientific(residual)} at ${seconds.toFixed(2)} s`));
  });

  show(holder, svg("svg", { width, height: HEIGHT, role: "img", "aria-label": "Relative residual against time" },
    decades, times, marks,
    line("tolerance", [[0, tolerance], [end, tolerance]]),
    line("estimate", estimates),
    finish && line("forecast", [estimates.at(-1) ?? reports.at(-1), finish]),
    line("report", reports), dots));
}
