// Sites, workers and the links between sites.

import { byId, count, duration, faint, html, many, show, svg } from "./dom.js";

const RATES_KEPT = 60;
const MOST_WORKERS_NAMED = 8;

/** For each link, its last count of bytes and its recent rates. */
const meters = new Map();

export function showCluster({ sites, workers, links, coordinator, coordinator_machine }) {
  const alive = workers.filter((worker) => worker.alive).length;
  show(byId("summary"), `${many(alive, "worker")} at ${many(sites.length, "site")}, coordinated by ${coordinator_machine ?? coordinator}`);
  const fastest = workers.reduce((most, worker) => Math.max(most, worker.speed), 0);
  const widest = Math.max(8, ...sites.map((site) => workers.filter((worker) => worker.site === site.name).length));
  show(byId("sites"), sites.map((site) => siteRow(site, workers.filter((worker) => worker.site === site.name), fastest, widest)));

  const heading = html("tr", {}, ["", "", "in use", "waiting", "round trip", "age of values"].map((text) => html("th", {}, text)));
  show(byId("links"), links.length ? html("table", {}, heading, links.map(linkRow)) : faint("No site is talking to another."));
}

export function ailment({ alive, set_aside, trouble, detours }) {
  if (!alive) return "silent";
  if (set_aside) return `set aside, since ${set_aside}`;
  return trouble ?? (detours.length ? `reaches ${detours[0]} only by a detour` : null);
}

function siteRow(site, workers, fastest, widest) {
  const troubled = workers.filter(ailment).map((worker) => `${worker.machine}: ${ailment(worker)}`);
  if (troubled.length > MOST_WORKERS_NAMED) troubled.splice(MOST_WORKERS_NAMED, Infinity, `and ${count(troubled.length - MOST_WORKERS_NAMED)} more`);
  const alive = workers.filter((worker) => worker.alive).length;
  const size = alive < workers.length ? `${count(alive)} of ${many(workers.length, "worker")} alive`
    : site.reachable ? `${many(site.workers, "worker")} on ${many(site.machines, "machine")}` : "";
  const [mood, condition] =
    !site.reachable ? ["bad", "out of reach"]
    : troubled.length ? ["bad", troubled.join("; ")]
    : site.machines < 2 ? ["warn", "needs a second machine"]
    : site.short_of_copies ? ["warn", `${many(site.short_of_copies, "blob")} short of a copy`]
    : ["good", "every copy in place"];
  const bar = (worker, at) => {
    const height = Math.max(worker.speed / fastest || 0, 0.04);
    const state = ailment(worker) ?? (worker.draining ? "draining" : many(worker.blocks.length, "block"));
    const mood = ailment(worker) ? "bad" : worker.draining && "warn";
    return svg("rect", { class: mood, x: at, y: 1 - height, width: widest > 100 ? 1.5 : 0.85, height },
      svg("title", {}, `${worker.machine} (${worker.id}): ${Math.round(100 * height)}% of the fastest, ${state}, ${count(worker.sweeps)} sweeps`));
  };
  return html("div", { class: "site" },
    html("div", {}, html("b", {}, site.name), faint(size), html("p", { class: mood }, condition)),
    svg("svg", { viewBox: `0 0 ${widest} 1`, preserveAspectRatio: "none" }, workers.toSorted((a, b) => b.alive - a.alive || b.speed - a.speed).map(bar)));
}

/** The median age, in seconds, of the live values that a link has delivered between two readings of its histogram. */
function medianAge(ages, before) {
  const fresh = ages.map((total, step) => Math.max(0, total - (before[step] ?? 0)));
  let left = fresh.reduce((sum, count) => sum + count, 0) / 2;
  return left ? 2 ** (fresh.findIndex((count) => (left -= count) < 0) / 8) / 1e3 : null;
}

function linkRow({ from, to, sent_bytes, waiting_messages, round_trip_s, update_ages }) {
  const [name, now] = [`${from} → ${to}`, performance.now()];
  const { rates = [], ...last } = meters.get(name) ?? {};
  // The count starts again with a new lead.
  if (sent_bytes >= last.sent_bytes) rates.push((8e-3 * (sent_bytes - last.sent_bytes)) / (now - last.now));
  meters.set(name, { sent_bytes, update_ages, now, rates: rates.slice(1 - RATES_KEPT) });

  const [peak, start] = [Math.max(1, ...[...meters.values()].flatMap((meter) => meter.rates)), RATES_KEPT - rates.length];
  const points = [[start, 0], ...rates.map((rate, at) => [start + at, rate]), [RATES_KEPT - 1, 0]].map(([x, rate]) => `${x},${0.97 - (0.95 * rate) / peak}`);
  const outline = [`${start},1`, ...points, `${RATES_KEPT - 1},1`].join(" ");
  const spark = svg("svg", { class: "spark", viewBox: `0 0 ${RATES_KEPT - 1} 1`, preserveAspectRatio: "none" }, svg("polygon", { points: outline }));
  const rate = rates.length ? `${rates.at(-1).toFixed(1)} Mbit/s` : "–";
  const age = medianAge(update_ages, last.update_ages ?? update_ages);
  const figures = [rate, count(waiting_messages), duration(round_trip_s), age ? duration(age) : "–"];
  return html("tr", {}, [name, spark, ...figures].map((cell) => html("td", {}, cell)));
}
