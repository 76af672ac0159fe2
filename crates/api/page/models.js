// The models that jobs are of.

import { get } from "./api.js";

let models = new Map();

export const modelOf = (id) => models.get(id);
export const nameOf = (id) => modelOf(id)?.name ?? id;

/** Must be awaited before these jobs are shown. */
export async function learnModelsOf(jobs) {
  if (jobs.some((job) => !models.has(job.model))) models = new Map((await get("models")).map((model) => [model.id, model]));
}
