// The form for a new job. It shows the forecast, or the service's refusal, before anything is submitted.

import { call, freshKey } from "./api.js";
import { attempt } from "./dialogs.js";
import { byId, count, duration, failure, html, metric, note, show } from "./dom.js";

const form = byId("new-job");
let cohorts = [];
let key; // the same until the form changes, so that submitting twice starts one job

export const called = (cohort) => cohort.name ?? cohort.source ?? cohort.id;

function submission() {
  const { reducer, a, b, least, cutoff, method, pcs, pairwise, all_chromosomes } = Object.fromEntries(new FormData(form));
  const minimum = least || cutoff ? Number(least || cutoff) : undefined;
  const missing = pairwise ? "pairwise" : "refuse";
  return { reducer, a, b: b || undefined, minimum, method, pcs: pcs && Number(pcs), missing, all_chromosomes: Boolean(all_chromosomes) };
}

// A field that does not apply is disabled too, which keeps it out of the submission.
function offer(label, applies) {
  label.hidden = label.querySelector("[name]").disabled = !applies;
}

// The service names cohorts as it was asked, by their IDs.
const refusal = ({ message }) =>
  failure({ message: cohorts.reduce((text, cohort) => text.replaceAll(cohort.id, () => called(cohort)), message) });

async function forecast() {
  const mine = (key = freshKey());
  const { reducer, pairwise } = form.elements;
  for (const label of form.querySelectorAll("[data-for]")) offer(label, label.dataset.for.includes(reducer.value));
  const { a, b } = submission();
  offer(pairwise.parentNode, cohorts.some((cohort) => cohort.missing && [a, b].includes(cohort.id)));
  if (!a) return show("forecast", note("You have no cohort yet. Store one with ", html("code", {}, "kinmul upload"), "."));
  show("forecast", note("Planning…"));
  const describe = ({ reused, seconds, table_bytes }) =>
    note(reused ? "You have this result already, so it is ready at once." : `About ${duration(seconds)}, and ${metric(table_bytes, "B")} to store.`);
  const said = await call("plans", submission()).then(describe, refusal);
  if (mine === key) show("forecast", said);
}

export function submitDialog(chosen) {
  const option = (cohort) =>
    html("option", { value: cohort.id }, `${called(cohort)} (${count(cohort.samples)} × ${count(cohort.markers)}, ${cohort.user})`);
  show("forecast");
  byId("submit").showModal();
  attempt("forecast", async () => {
    cohorts = await call("cohorts");
    const { a, b } = form.elements;
    a.replaceChildren(...cohorts.map(option));
    b.replaceChildren(html("option", { value: "" }, "itself"), ...cohorts.map(option));
    if (chosen) a.value = chosen;
    forecast();
  });
}

form.addEventListener("change", forecast);
form.addEventListener("submit", (event) => {
  event.preventDefault();
  attempt("forecast", async () => {
    const job = await call("jobs", { ...submission(), key });
    location.hash = job.id;
    byId("search").value = "";
    byId("submit").close();
  });
});
