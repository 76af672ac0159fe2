// Asks the cluster again and again, and marks the whole page as out of date as soon as any answer fails or is overdue.

import { Refusal, hasToken, sleep } from "./api.js";
import { byId, show } from "./dom.js";

/** How long an answer may take before what it is to replace counts as old. */
const GRACE_MS = 3000;

/** Each has the time of its last answer, the time by which the next is due, and any failure since. */
const feeds = [];

function showFreshness() {
  const stale = feeds.filter((feed) => feed.failure || Date.now() > feed.dueMs);
  const heardMs = Math.min(...stale.map((feed) => feed.heardMs ?? Infinity));
  const since = Number.isFinite(heardMs) ? `Out of date since ${new Date(heardMs).toLocaleTimeString()}` : "No news yet";
  const text = stale.length > 0 && byId("door").hidden ? `${since}: ${stale.find((feed) => feed.failure)?.failure ?? "waiting for this worker"}` : "";
  if (byId("trouble").textContent !== text) show(byId("trouble"), text || null);
  document.body.classList.toggle("stale", text !== "");
}

function showDoor(isShut) {
  [byId("door").hidden, byId("room").hidden, byId("safety").hidden] = [!isShut, isShut, isShut];
  byId("refused").hidden = !(isShut && hasToken());
  if (isShut) show(byId("summary"));
}

/** Spends at most a fifth of the time asking, so a large or busy cluster is asked less often. A hidden tab asks nothing. */
export async function keepFresh(refresh, leastPauseMs) {
  const feed = { dueMs: Date.now() + GRACE_MS };
  feeds.push(feed);
  for (;;) {
    while (document.hidden) await new Promise((wake) => document.addEventListener("visibilitychange", wake, { once: true }));
    const started = Date.now();
    const pauseMs = () => Math.max(leastPauseMs, Math.min(4 * (Date.now() - started), 5000));
    try {
      await refresh();
      Object.assign(feed, { heardMs: Date.now(), dueMs: Date.now() + pauseMs() + GRACE_MS, failure: null });
      showDoor(false);
    } catch (error) {
      if (error.kind === "unauthorized") showDoor(true);
      else feed.failure = error instanceof Refusal ? error.message : "this worker does not answer; any other serves the same page";
    }
    showFreshness();
    await sleep(pauseMs());
  }
}

document.addEventListener("visibilitychange", showFreshness);
setInterval(showFreshness, 250);
