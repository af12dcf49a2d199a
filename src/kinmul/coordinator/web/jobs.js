// Lists of jobs, and one job's facts.

import { call, freshKey } from "./api.js";
import { ask, shareDialog } from "./dialogs.js";
import { button, count, duration, html, metric, note, when } from "./dom.js";

const size = (job) => (job.a === job.b || !["table", "above", "kinship", "grm"].includes(job.reducer) ? count(job.shape[0]) : job.shape.map(count).join(" × "));
const took = (job) => duration(Math.max(0, (new Date(job.ended_at) - new Date(job.accepted_at)) / 1000));
const state = (job) => html("span", { class: `state ${job.state}` }, job.repairing ? "done, mending" : job.state);
const archiving = (job) => job.state === "done" && job.tiles.archived < job.tiles.total;
const archived = ({ tiles }) => `${count(tiles.archived)} of ${count(tiles.total)} tiles`;
const bar = (job) => job.state === "running" && html("progress", { value: job.stripes_done, max: job.stripes });

function standing(job) {
  if (job.state === "queued") return `place ${job.place}`;
  if (job.state !== "running") return when(job.accepted_at);
  if (job.steps_done) return `step ${job.steps_done + 1}`;
  if (job.seconds_left == null) return `${job.stripes_done} of ${job.stripes} stripes`;
  return `about ${duration(Math.max(1, Math.round(job.seconds_left)))} left`;
}

function entry(job, chosen, me) {
  return html(
    "a",
    { class: "job", href: `#${job.id}`, "aria-current": job.id === chosen ? "true" : null },
    html("strong", {}, job.title),
    state(job),
    note(`${size(job)} samples`, job.user !== me.name && ` · ${job.user}`),
    note(standing(job)),
    job.waiting_for && html("p", { class: "note why" }, `Waiting for ${job.waiting_for}`),
    bar(job),
  );
}

export const jobList = (jobs, chosen, me, ifNone) =>
  jobs.length ? jobs.map((job) => entry(job, chosen, me)) : note(ifNone);

function code({ scheme, p, q, workers, tolerates }) {
  if (scheme === "uncoded") return `none, on ${workers} workers`;
  return `${p} × ${q} on ${workers} workers, may lose ${tolerates}`;
}

function actions(job, me) {
  const [mine, what] = [job.user === me.name, `“${job.title}”`];
  const stop = async () => {
    const { state } = await call(`jobs/${job.id}/cancel?everyone=${me.admin}`, undefined, "POST");
    if (state !== "cancelled") throw new Error(`The job had already ended, and is ${state}. Nothing was changed.`);
  };
  const cancel = () => ask(`Stop computing ${what}?`, "Cancel the job", stop);
  const remove = () => ask(`Delete ${what}? This cannot be undone.`, "Delete", () => call(`jobs/${job.id}?key=${freshKey()}`, undefined, "DELETE"));
  return html(
    "div",
    { class: "row" },
    !job.ended_at && (mine || me.admin) && button("Cancel", job.id, cancel),
    mine && button("Share", job.id, () => shareDialog(what, `jobs/${job.id}`)),
    mine && html("a", { class: "button", href: `#audit/${job.id}` }, "Log"),
    mine && job.ended_at && button("Delete", job.id, remove),
  );
}

export function jobDetails(job, me) {
  const facts = {
    Samples: size(job),
    Markers: count(job.markers),
    User: job.user !== me.name && job.user,
    Accepted: when(job.accepted_at),
    Progress: !job.ended_at && standing(job),
    Expected: !job.ended_at && job.forecast_s && duration(job.forecast_s),
    Took: job.ended_at && took(job),
    Size: job.table_bytes && metric(job.table_bytes, "B"),
    Archived: archiving(job) && archived(job),
    Expires: job.expires_at && when(job.expires_at),
    "Shared with": job.shared_with.join(", "),
    Code: code(job.plan),
    Quarantined: job.quarantined.join(", "),
    ID: html("code", {}, job.id),
  };
  const fact = ([name, value]) => (value ? html("div", {}, html("dt", {}, name), html("dd", {}, value)) : null);
  const remarks = [
    bar(job),
    job.waiting_for && html("p", {}, `Waiting for ${job.waiting_for}.`),
    job.slow_because && html("p", {}, `Slower than expected, because ${job.slow_because}.`),
    archiving(job) && html("p", {}, "Until it is archived, reading this result needs a running pool."),
    job.reused && html("p", {}, "Another job had computed this result, so it was reused."),
    job.error && html("p", { class: "error" }, job.error),
  ];
  return [
    html("div", { class: "title" }, html("h3", {}, job.title), state(job), actions(job, me)),
    html("dl", {}, Object.entries(facts).map(fact)),
    html("div", { class: "remarks" }, remarks),
  ];
}
