// One job: its figures, its chart, its maps and its certificate.

import { events, get, sleep } from "./api.js";
import { BlockMap } from "./blocks.js";
import { drawChart, forecast } from "./chart.js";
import { atMost, byId, count, duration, faint, html, many, scientific, show } from "./dom.js";
import { HeadMap } from "./heads.js";
import { moodOf, outlook } from "./safety.js";

const MOST_ESTIMATES = 2000;

const stateName = (job) => (job.certified ? "certified" : job.state.replace("-", " "));
const hasEnded = (job) => ["converged", "not-certified", "cancelled"].includes(job.state);

/** Its colour and its state. A certificate is not shown as good news while its result cannot be read. */
export function standing(job, result) {
  if (!job.certified || !result || moodOf(result) === "good") return [job.state, stateName(job)];
  return [moodOf(result), !result.counted ? "certified, recounting" : result.readable ? "certified, at risk" : "certified, unreadable"];
}

/** What the job was asked for. A plain number is a relative tolerance in the 2-norm. */
function wording(job) {
  const parts = [[job.rtol, ""], [job.atol, " absolute"], [job.reduction, " of the start"]];
  const residual = parts.filter(([value]) => value > 0).map(([value, of]) => atMost(value) + of).join(" or ");
  const inNorm = residual && job.norm === "max" ? `${residual}, max norm` : residual;
  return [inNorm, job.max_error && `error ${atMost(job.max_error)}`].filter(Boolean).join(" and ");
}

export class JobView {
  estimates = [];
  surroundings = {};
  closing = new AbortController();

  constructor(job, model) {
    Object.assign(this, { id: job.id, job, model });
    for (const map of ["blocks", "heads"]) show(byId(map));
    this.draw();
    this.follow();
  }

  close() {
    this.closing.abort();
    this.heads?.close();
  }

  async follow() {
    const { signal } = this.closing;
    while (!signal.aborted) {
      try {
        const layout = this.blocks ? null : await get(`models/${this.job.model}/layout`);
        signal.throwIfAborted();
        if (layout) [this.blocks, this.heads] = [new BlockMap(layout), new HeadMap(layout, this.id)];
        for await (const [name, value] of events(`jobs/${this.id}/events?live=true`, signal)) this.hear(name, value);
        if (hasEnded(this.job) || signal.aborted) return this.draw();
      } catch {
        // The header says when the cluster is out of reach.
      }
      await sleep(1000);
    }
  }

  hear(name, value) {
    if (name === "job" && value.version >= this.job.version) this.job = value;
    if (name === "estimate") {
      if (this.estimates.length >= MOST_ESTIMATES) this.estimates = this.estimates.filter((_, at) => at % 2);
      this.estimates.push(value);
    }
    this.draw();
  }

  /** Its record as it was last read, in case its events have stopped; the job that it is queued behind; and how safe its result is. */
  hearSurroundings(record, jobs, { losses, results }) {
    const isNewer = record.version > this.job.version;
    if (isNewer) this.job = record;
    const ahead = this.job.state === "queued" ? jobs.find((job) => job.id !== this.id && ["running", "paused"].includes(job.state)) : undefined;
    const surroundings = { ahead, loss: losses.find((loss) => loss.job === this.id), result: results.get(this.id) };
    if (!isNewer && JSON.stringify(surroundings) === JSON.stringify(this.surroundings)) return;
    this.surroundings = surroundings;
    this.draw();
  }

  hearCluster(cluster) {
    if (hasEnded(this.job)) return;
    // Workers report on the blocks of one job only.
    const foremost = cluster.estimate?.job;
    if (foremost === this.id) this.blocks?.hear([...cluster.workers, ...(cluster.guests ?? [])]);
    else if (foremost && this.job.state === "running") this.blocks?.hear([], foremost);
  }

  draw() {
    if (this.closing.signal.aborted) return;
    const { job, model } = this;
    const live = job.state === "running" ? this.estimates.at(-1) : undefined;
    const tolerance = job.target_relative_residual;
    const reports = job.history.filter((report) => report.snapshot !== job.snapshot).map((report) => [report.elapsed_s, report.relative_residual]);
    if (job.snapshot !== undefined) reports.push([job.tallied_s, job.relative_residual]);
    const estimates = this.estimates.filter((it) => it.estimated_relative_residual !== null).map((it) => [it.elapsed_s, it.estimated_relative_residual]);
    const now = Math.max(job.elapsed_s, live?.elapsed_s ?? 0);
    // A job that says what it is waiting for has no finish that could be foretold.
    const isMoving = job.state === "running" && !job.message;
    const finish = isMoving ? forecast(estimates.length > 2 ? estimates : reports, tolerance) : null;

    const { ahead, loss, result } = this.surroundings;
    const [mood, state] = standing(job, result);
    show(byId("headline"),
      html("b", {}, `Job ${job.id}`),
      html("span", { class: `badge ${mood}` }, state),
      html("span", { class: "faint" }, model && `${model.name} · ${many(model.active, "unknown")} in ${many(model.blocks, "block")} · `, job.method),
      html("span", { class: "faint" }, job.user && `by ${job.user} · `, `key ${job.key}`));
    show(byId("survives"), result && html("span", { class: moodOf(result) }, `Its result ${outlook(result)}.`),
      result?.awaits_replacement && " It is to be deleted, but stays until the results that replace it would survive all that it would.");
    const behind = job.state === "queued" && ahead && `behind job ${ahead.id}, which is ${stateName(ahead)}${ahead.message ? `: ${ahead.message}` : ""}`;
    show(byId("message"), job.message ?? loss?.message ?? behind);

    const figure = (name, value) => html("div", {}, html("dt", {}, name), html("dd", {}, value ?? "–"));
    show(byId("figures"),
      figure(job.certified ? "certified residual" : "reported residual", job.snapshot === undefined ? null : scientific(job.relative_residual)),
      figure("tolerance", wording(job)),
      job.error_bound && figure("error at most", atMost(job.error_bound)),
      figure("time", duration(now)),
      job.time_limit_s && figure("time limit", duration(job.time_limit_s)),
      figure("sweeps", (live ?? job).sweeps?.toFixed(0)),
      live && figure("estimated residual", live.estimated_relative_residual?.toExponential(1)),
      isMoving && figure("estimated finish", !finish ? "unknown" : finish[0] > (job.time_limit_s ?? Infinity) ? "after its limit" : finish[0] > now ? `in ${duration(finish[0] - now)}` : "any moment"));

    drawChart(byId("chart"), { reports, estimates, tolerance, finish, now, events: job.events, certified: job.certified });
    this.blocks?.draw(job);
    this.heads?.offer(job);
    showRecord(job, this.heads?.plan);
  }
}

function showRecord(job, plan) {
  const pairs = (list) => list.map(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]);
  const hash = (text) => html("span", { class: "hash", title: text }, text.slice(0, 16));
  show(byId("record-title"), job.certified ? "Certificate" : "Latest report");
  show(byId("certificate"), job.snapshot === undefined ? faint("No snapshot has been taken yet.") : pairs([
    ["snapshot", job.snapshot],
    ["absolute residual", `${scientific(job.absolute_residual)} ± ${atMost(job.rounding_bound)}`],
    ["worst row", `${scientific(job.worst_residual)} in ${plan?.cell(job.worst_row) ?? `row ${count(job.worst_row)}`}`],
    ...(job.error_bound ? [["error at most", `${atMost(job.error_bound)}${job.amplification ? `, by ${job.amplification.proof.replace("-", " ")}` : job.enclosure ? ", by fences" : ""}`]] : []),
    ["budget error", scientific(job.budget_error)],
    ["work on snapshots", `${(100 * job.detection_share).toFixed(1)}%`],
    ["hash of A", hash(job.matrix_hash)],
    ["hash of b", hash(job.rhs_hash)],
    ["hash of x", hash(job.vector_hash)],
  ]));
  const happenings = job.events.map((event) => [duration(event.elapsed_s), event.text]).reverse();
  show(byId("events"), happenings.length ? pairs(happenings) : faint("No takeover, and no change of method."));
}
