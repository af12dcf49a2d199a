// Signing in, and the loop that keeps the page current.
//
// The address says what is shown: #JOB, #search/WORDS, #cohorts, #audit or #audit/SUBJECT.

import { call, credentialFor, query } from "./api.js";
import { byId, html, keepingFocus, note, show, when } from "./dom.js";
import { jobDetails, jobList } from "./jobs.js";
import { auditList, cohortList } from "./lists.js";
import { poolMap } from "./pool.js";
import { showResult } from "./result.js";
import { submitDialog } from "./submit.js";
import { timeline } from "./timeline.js";

const REFRESH_MS = 1000;
const SELDOM_MS = 10_000; // for what costs the service more, unless the user has just done something
const WARN_OF_EXPIRY_MS = 14 * 86_400_000;
const PAGE = { jobs: 10, audit: 50 }; // rows at first; each "Older" triples them
const MOST_ROWS = 1000;

let rows = { ...PAGE };
let round = 0; // a refresh that a later one has overtaken shows nothing
let timer;
let reading; // the ID of the job whose result is shown, which a newer job does not replace
const answers = new Map();

function seldom(path) {
  if (!(answers.get(path)?.until > Date.now())) answers.set(path, { until: Date.now() + SELDOM_MS, answer: call(path) });
  return answers.get(path).answer;
}

function signedIn(me) {
  byId("sign-in").hidden = Boolean(me);
  if (!me) byId("token").focus();
  for (const part of document.querySelectorAll("nav, #account, main")) part.hidden = !me;
  show("user", me && `${me.name}${me.admin ? " · all users' jobs" : ""}`);
  byId("user").title = me?.expires_at ? `Your token expires on ${when(me.expires_at)}.` : "";
}

async function chosenJob(id, everyone) {
  try {
    const job = await call(`jobs/${id}?${query({ everyone })}`);
    return { job, spans: await (job.ended_at ? seldom : call)(`jobs/${id}/timeline?${query({ everyone, start: job.ended_at ? -20000 : -3000 })}`) };
  } catch (error) {
    if (error.reason !== "not-found") throw error;
    return { spans: [] };
  }
}

// Each view fetches what it needs, and returns the function that draws it.
async function jobsView(me, wanted) {
  const [everyone, search] = [me.admin, byId("search").value.trim()];
  const [workers, queue, given] = await Promise.all([
    call("workers"),
    call(`queue?${query({ everyone })}`),
    seldom(`shared-jobs?limit=${rows.jobs}`),
  ]);
  const limit = Math.min(MOST_ROWS, rows.jobs + queue.length);
  const recent = await (search ? seldom : call)(`jobs?${query({ everyone, search, limit })}`);
  const listed = search ? recent : recent.filter((job) => job.ended_at);
  const shared = given.filter((job) => job.user !== me.name);
  const kept = [...listed, ...shared].find((job) => job.id === reading);
  const id = wanted ?? (search ? listed[0] : (kept ?? queue[0] ?? listed[0] ?? shared[0]))?.id;
  const { job, spans } = id ? await chosenJob(id, everyone) : { spans: [] };
  return () => {
    show("pool", poolMap(workers));
    show("queue", jobList(queue, id, me, "No job is running or waiting."));
    show("ended-heading", search ? "Found" : "Ended");
    show("ended", jobList(listed, id, me, search ? "No job matches." : "No job has ended yet."));
    show("shared", jobList(shared, id, me, ""));
    byId("shared").parentNode.hidden = !shared.length;
    byId("older-jobs").hidden = (recent.length < limit && given.length < rows.jobs) || limit === MOST_ROWS;
    show("job", job ? jobDetails(job, me) : note(id ? `You have no job ${id}.` : "Start a new job to see it here."));
    show("timeline", spans.length ? timeline(job, spans) : []);
    showResult(job);
    reading = job?.state === "done" ? id : undefined;
  };
}

async function cohortsView(me) {
  const cohorts = await seldom("cohorts");
  return () => show("cohorts", cohortList(cohorts, byId("cohort-search").value, me));
}

async function auditView(me, subject) {
  const asked = query({ everyone: me.admin, subject, all_versions: Boolean(subject), limit: rows.audit });
  const [entries, cohorts] = await Promise.all([seldom(`audit?${asked}`), seldom("cohorts")]);
  return () => {
    show("audit-heading", `What was done with ${subject ?? (me.admin ? "everybody's data" : "your data")}`);
    show("audit", auditList(entries, cohorts));
    byId("older-entries").hidden = entries.length < rows.audit || rows.audit === MOST_ROWS;
  };
}

function expiryWarning({ expires_at, renewable }) {
  if (!expires_at || new Date(expires_at) - Date.now() > WARN_OF_EXPIRY_MS) return [];
  return [`Your token expires on ${when(expires_at)}.${renewable ? " Run “kinmul user renew” before then." : ""}`];
}

// Unlike `decodeURIComponent`, it lets a stray % stand for itself.
const decoded = (part) => new URLSearchParams(`text=${part.replace(/[+&]/g, encodeURIComponent)}`).get("text");

function route() {
  const [first, second] = location.hash.slice(1).split("/").map(decoded);
  if (first === "cohorts" || first === "audit") return [first, second];
  if (first === "search") {
    byId("search").value = second ?? "";
    history.replaceState(null, "", "#");
  }
  return ["jobs", /^j-\w+$/.test(first) ? first : undefined];
}

async function look() {
  const [me, [view, argument]] = [await seldom("me"), route()];
  const draw = await { jobs: jobsView, cohorts: cohortsView, audit: auditView }[view](me, argument);
  const warnings = [...(me.admin ? (await seldom("service")).warnings : []), ...expiryWarning(me)];
  return () => {
    signedIn(me);
    show("trouble");
    show("warnings", warnings.map((warning) => html("li", {}, warning)));
    for (const part of document.querySelectorAll("main > div")) part.hidden = part.id !== `${view}-view`;
    for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#${view}` ? "page" : null;
    draw();
  };
}

const showTrouble = (error) => show("trouble", error.reason ? error.message : `This coordinator does not answer (${error.message}).`);

async function refresh() {
  clearTimeout(timer);
  const mine = ++round;
  if (!sessionStorage.token) return signedIn(null);
  try {
    const draw = document.hidden ? null : await look();
    if (mine === round && draw) keepingFocus(draw);
  } catch (error) {
    if (mine !== round) return;
    answers.clear();
    showTrouble(error);
    if (error.reason === "unauthorized") return forgetUser(error.message);
  }
  if (mine === round) timer = setTimeout(refresh, REFRESH_MS);
}

function afresh() {
  answers.clear();
  refresh();
}

// Whoever signs in next must find nothing of this user's, so the page starts anew. It then says why.
function forgetUser(why = "") {
  sessionStorage.clear();
  if (byId("account").hidden) return signedIn(null); // nobody was signed in
  clearTimeout(timer);
  round++;
  sessionStorage.trouble = why;
  history.replaceState(null, "", "#");
  location.reload();
}

function more(list) {
  rows[list] = Math.min(MOST_ROWS, 3 * rows[list]);
  refresh();
}

byId("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  try {
    sessionStorage.token = await credentialFor(byId("token").value.trim());
  } catch (error) {
    return showTrouble(error);
  }
  event.target.reset();
  afresh();
});
byId("sign-out").addEventListener("click", () => forgetUser());
byId("search").addEventListener("input", () => {
  rows = { ...PAGE };
  clearTimeout(timer);
  round++;
  timer = setTimeout(refresh, 200); // once the typing pauses
});
byId("cohort-search").addEventListener("input", refresh);
byId("older-jobs").addEventListener("click", () => more("jobs"));
byId("older-entries").addEventListener("click", () => more("audit"));
byId("open-submit").addEventListener("click", () => submitDialog());
for (const dialog of document.querySelectorAll("dialog")) {
  dialog.addEventListener("close", afresh);
  dialog.querySelector(".close").addEventListener("click", () => dialog.close());
}
addEventListener("hashchange", afresh);
show("trouble", sessionStorage.trouble);
delete sessionStorage.trouble;
refresh();
