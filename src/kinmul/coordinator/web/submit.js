// The form for a new job. It shows the forecast, or the service's refusal, before anything is submitted.

import { call, freshKey } from "./api.js";
import { attempt } from "./dialogs.js";
import { byId, count, duration, failure, html, metric, note, show } from "./dom.js";
import { titled, versionsOf } from "./versions.js";

const form = byId("new-job");
let cohorts = [];
let key; // the same until the form changes, so that submitting twice starts one job
let sent; // the key that was last submitted, whose job may have been accepted
let opening = 0; // a list that was asked for at an earlier opening of the form fills nothing

function submission() {
  const { reducer, a, b, least, cutoff, method, pcs, pairwise, mean, all_chromosomes } = Object.fromEntries(new FormData(form));
  const minimum = least || cutoff ? Number(least || cutoff) : undefined;
  const missing = mean ? "mean" : pairwise ? "pairwise" : "refuse";
  return { reducer, a, b: b || undefined, minimum, method, pcs: pcs && Number(pcs), missing, all_chromosomes: Boolean(all_chromosomes) };
}

// A field that does not apply is disabled too, which keeps it out of the submission.
function offer(label, applies) {
  label.hidden = label.querySelector("[name]").disabled = !applies;
}

// The service names cohorts as it was asked, by their IDs.
const withTitles = (message) => message.replace(/c-[0-9a-f]{20}/g, (id) => cohorts.find((cohort) => cohort.id === id)?.title ?? id);

const refusal = ({ message }) => [
  failure({ message: withTitles(message) }),
  /\W--\w/.test(message) && note("What begins with -- is an option of the command ", html("code", {}, "kinmul"), ", which has more than this form."),
];

async function forecast() {
  const mine = (key = freshKey());
  const { reducer, pairwise, mean } = form.elements;
  for (const label of form.querySelectorAll("[data-for]")) offer(label, label.dataset.for.includes(reducer.value));
  const { a, b } = submission();
  offer(pairwise.parentNode, cohorts.some((cohort) => cohort.missing && [a, b].includes(cohort.id)));
  offer(mean.parentNode, reducer.value === "grm" && !pairwise.disabled);
  if (!a) return show("forecast", note("You have no cohort yet. Store one with ", html("code", {}, "kinmul upload"), "."));
  show("forecast", note("Planning…"));
  const describe = ({ reused, seconds, table_bytes }) =>
    note(reused ? "You have this result already, so it is ready at once." : `About ${duration(seconds)}, and ${metric(table_bytes, "B")} to store.`);
  const said = await call("plans", submission()).then(describe, refusal);
  if (mine === key) show("forecast", said);
}

function offerCohorts(offered) {
  const option = (cohort) =>
    html("option", { value: cohort.id }, `${cohort.title} (${count(cohort.samples)} × ${count(cohort.markers)}, ${cohort.user})`);
  cohorts = titled(offered).filter((cohort) => !cohort.temporary);
  form.elements.a.replaceChildren(...cohorts.map(option));
  form.elements.b.replaceChildren(html("option", { value: "" }, "itself"), ...cohorts.map(option));
}

// Refuses once if a chosen cohort was its newest version when the form showed it, and a batch has been appended since.
// The form then has the newest versions.
async function requireNotOutgrown() {
  const [listed, fields] = [titled(await call("cohorts")), [form.elements.a, form.elements.b]];
  const chosen = fields.map((field) => cohorts.find((cohort) => cohort.id === field.value));
  const current = chosen.map((cohort) => (cohort?.isNewest && versionsOf(cohort, listed).find((each) => each.version > cohort.version && each.isNewest)) || cohort);
  const grown = current.find((cohort, side) => cohort !== chosen[side]);
  if (!grown) return;
  offerCohorts(listed);
  fields.forEach((field, side) => (field.value = current[side]?.id ?? ""));
  await forecast();
  throw new Error(`A batch was appended meanwhile, so no job was started. The form now has ${grown.title}. Press Submit to use that.`);
}

// The form has no cohort, and so cannot be submitted, until the list has come with the chosen one in it.
export function submitDialog(chosen) {
  const mine = ++opening;
  key = freshKey();
  offerCohorts([]);
  show("forecast");
  byId("submit").showModal();
  attempt("forecast", async () => {
    const listed = await call("cohorts");
    if (mine !== opening) return;
    offerCohorts(listed);
    if (chosen) form.elements.a.value = chosen.id;
    if (chosen && !form.elements.a.value) throw new Error("That cohort was deleted, or is no longer shared with you.");
    if (chosen?.isNewest) form.elements.a.value = versionsOf(chosen, cohorts).find((each) => each.isNewest).id; // its row may be seconds old
    forecast();
  });
}

function explainSilence(error) {
  if (error.reason && error.reason !== "unavailable") throw new Error(withTitles(error.message));
  throw new Error(`It is not known whether the job was accepted (${error.message}). Press Submit again: that cannot start it twice.`);
}

form.addEventListener("change", forecast);
form.addEventListener("submit", (event) => {
  event.preventDefault();
  attempt("forecast", async () => {
    const asked = { ...submission(), key };
    if (asked.key !== sent) await requireNotOutgrown();
    sent = asked.key;
    const job = await call("jobs", asked).catch(explainSilence);
    location.hash = job.id;
    byId("search").value = "";
    byId("submit").close();
  });
});
