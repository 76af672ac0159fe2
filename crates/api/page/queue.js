// What the cluster has to do: the jobs at work, those that wait, and how far each batch has come.

import { byId, count, faint, html, patch, svg } from "./dom.js";
import { nameOf } from "./models.js";

const PRIORITIES = ["high", "normal", "low"];
const MOST_BATCHES_SHOWN = 4;
const MOST_JOBS_NAMED = 16;

function batchRow(batch) {
  const having = (test) => batch.members.filter((member) => member && test(member.outcome)).length;
  const parts = {
    good: having((outcome) => outcome === "converged"),
    bad: having((outcome) => outcome && outcome !== "converged"),
    running: having((outcome) => !outcome),
  };
  let before = 0;
  const bar = ([kind, width]) => svg("rect", { class: kind, x: (before += width) - width, width, height: 1 });
  const figures = [`${count(parts.good)} of ${count(batch.members.length)} certified`, parts.bad && `${count(parts.bad)} failed`,
    batch.state === "running" ? parts.running && `${parts.running} under way` : batch.state, batch.obstacle?.message];
  return [html("dt", {}, `Batch ${batch.id} · ${nameOf(batch.model)}`),
    html("dd", {}, figures.filter(Boolean).join(", "),
      svg("svg", { viewBox: `0 0 ${batch.members.length} 1`, preserveAspectRatio: "none" }, Object.entries(parts).map(bar)))];
}

function jobsRow(title, jobs) {
  const link = (job) => html("a", { href: `#job=${job.id}`, class: `badge ${job.state}` },
    `${job.id} · ${nameOf(job.model)}${job.priority === "normal" ? "" : ` · ${job.priority}`}`);
  const more = jobs.length > MOST_JOBS_NAMED && faint(`and ${count(jobs.length - MOST_JOBS_NAMED)} more`);
  return jobs.length > 0 && [html("dt", {}, title), html("dd", { class: "jobs" }, jobs.slice(0, MOST_JOBS_NAMED).map(link), more)];
}

export function showQueue(unended, batches) {
  const inTurn = unended.toSorted((a, b) => PRIORITIES.indexOf(a.priority) - PRIORITIES.indexOf(b.priority) || a.id - b.id);
  const ofState = ([title, state]) => jobsRow(title, inTurn.filter((job) => job.state === state));
  const shown = batches.filter((batch, at) => batch.state === "running" || at >= batches.length - MOST_BATCHES_SHOWN);
  patch(byId("work"), [["Running", "running"], ["Paused", "paused"], ["Queued", "queued"]].map(ofState),
    shown.map((batch) => batchRow(batch)));
  byId("queue").hidden = unended.length < 2 && shown.length === 0;
}
