// Signing in, and the loop that keeps the page current.

import { call } from "./api.js";
import { html, note, show } from "./dom.js";
import { showTable } from "./heatmap.js";
import { jobDetails, jobList } from "./jobs.js";
import { poolMap } from "./pool.js";
import { timeline } from "./timeline.js";

const REFRESH_MS = 1000;
const QUEUED_SHOWN = 100;
const ENDED_SHOWN = 12;

let me = null;
let round = 0; // a refresh that a later one has overtaken shows nothing
let timer;

function signedIn(user) {
  me = user;
  document.getElementById("sign-in").hidden = Boolean(user);
  document.getElementById("account").hidden = document.querySelector("main").hidden = !user;
  show("user", user && `${user.name}${user.admin ? " · all users' jobs" : ""}`);
}

async function look() {
  const user = me ?? (await call("me"));
  const whose = `everyone=${user.admin}`;
  const [workers, queue, recent, service] = await Promise.all([
    call("workers"),
    call(`queue?limit=${QUEUED_SHOWN}&${whose}`),
    call(`jobs?limit=${QUEUED_SHOWN}&${whose}`),
    user.admin ? call("service") : { warnings: [] },
  ]);
  const ended = recent.filter((job) => job.ended_at).slice(0, ENDED_SHOWN);
  const id = location.hash.match(/^#([\w-]+)$/)?.[1] ?? (queue[0] ?? ended[0])?.id;
  const seen = { user, workers, queue, ended, id, warnings: service.warnings };
  if (!id) return seen;
  try {
    const [job, spans] = await Promise.all([call(`jobs/${id}?${whose}`), call(`jobs/${id}/timeline?${whose}`)]);
    return { ...seen, job, spans };
  } catch (error) {
    if (error.reason !== "not-found") throw error;
    return seen;
  }
}

function draw({ user, workers, queue, ended, id, warnings, job, spans }) {
  signedIn(user);
  show("trouble");
  show("warnings", warnings.map((warning) => html("li", {}, warning)));
  show("pool", poolMap(workers));
  show("queue", jobList(queue, id, "No job is running or waiting."));
  show("ended", jobList(ended, id, "No recent job has ended."));
  show("job", job ? jobDetails(job) : note(id ? `You have no job ${id}.` : "Submit a job to see it here."));
  show("timeline", spans?.length ? timeline(job, spans) : []);
  showTable(document.getElementById("table"), job, user);
}

async function refresh() {
  clearTimeout(timer);
  const mine = ++round;
  if (!sessionStorage.token) return signedIn(null);
  try {
    const seen = document.hidden ? null : await look();
    if (seen && mine === round) draw(seen);
  } catch (error) {
    if (mine !== round) return;
    show("trouble", error.reason ? error.message : `This coordinator does not answer (${error.message}).`);
    if (error.reason === "unauthorized") sessionStorage.clear();
  }
  if (mine === round) timer = setTimeout(refresh, sessionStorage.token ? REFRESH_MS : 0);
}

document.getElementById("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = document.getElementById("token").value.trim();
  event.target.reset();
  refresh();
});
document.getElementById("sign-out").addEventListener("click", () => {
  sessionStorage.clear();
  location.reload();
});
addEventListener("hashchange", refresh);
refresh();
