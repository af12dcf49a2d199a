// Lists of jobs, and one job's facts.

import { count, duration, html, metric, note } from "./dom.js";

const size = (job) => `${job.reducer === "kinship" ? "Kinship of " : ""}${job.shape.map(count).join(" × ")}`;
const took = (job) => duration(Math.max(0, (new Date(job.ended_at) - new Date(job.accepted_at)) / 1000));
const when = (time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
const state = (job) => html("span", { class: `state ${job.state}` }, job.repairing ? "done, mending" : job.state);

function standing(job) {
  if (job.state === "queued") return `place ${job.place}`;
  if (job.state === "running") return `${job.stripes_done} of ${job.stripes} stripes`;
  return job.reused ? "reused" : took(job);
}

function bar(job) {
  const done = html("div");
  done.style.width = `${(100 * job.stripes_done) / job.stripes}%`;
  return html("div", { class: "bar" }, done);
}

function entry(job, chosen) {
  return html(
    "a",
    { class: "job", href: `#${job.id}`, "aria-current": job.id === chosen ? "true" : null },
    html("span", {}, size(job)),
    state(job),
    note(`${job.user} · ${count(job.markers)} markers`),
    note(standing(job)),
    job.waiting_for && html("p", { class: "note why" }, `Waiting for ${job.waiting_for}`),
    job.state === "running" && bar(job),
  );
}

export const jobList = (jobs, chosen, ifNone) => (jobs.length ? jobs.map((job) => entry(job, chosen)) : note(ifNone));

function code({ scheme, p, q, workers, primes, tolerates }) {
  if (scheme === "uncoded") return { Code: `none, on ${workers} workers` };
  return { Code: `${p} × ${q} on ${workers} workers`, "May lose": tolerates, Primes: primes.join(", ") };
}

export function jobDetails(job) {
  const cpu = Object.values(job.cpu_s).reduce((sum, seconds) => sum + seconds, 0);
  const facts = {
    User: job.user,
    ...code(job.plan),
    Accepted: when(job.accepted_at),
    Took: job.ended_at && took(job),
    CPU: cpu ? duration(cpu) : null,
    Stored: job.table_bytes ? metric(job.table_bytes, "B") : null,
    Expires: job.expires_at && when(job.expires_at),
    Owner: job.owner && `${job.owner}, epoch ${job.epoch}`,
    Quarantined: job.quarantined.join(", ") || null,
  };
  const fact = ([name, value]) => value !== null && html("div", {}, html("dt", {}, name), html("dd", {}, `${value}`));
  return [
    html("h3", {}, `${size(job)} samples at ${count(job.markers)} markers`, state(job), html("code", {}, job.id)),
    html("dl", {}, Object.entries(facts).map(fact)),
    job.waiting_for && html("p", {}, `Waiting for ${job.waiting_for}.`),
    job.reused && html("p", {}, "This table was stored already, so nothing was computed."),
    job.error && html("p", { class: "error" }, job.error),
  ];
}
