// The lists of cohorts and of the audit log.

import { call, change } from "./api.js";
import { ask, shareDialog } from "./dialogs.js";
import { button, count, html, metric, note, show, table, when } from "./dom.js";
import { submitDialog } from "./submit.js";
import { filteredFrom, meantBy, titled, versionsOf } from "./versions.js";

const LISTED = 200;

// What the user was shown may be older than an append, a renaming or a filter. `concerned` picks from a list the cohorts that matter.
async function requireUnchanged(cohort, listed, concerned, undone) {
  const state = (cohorts) => JSON.stringify(concerned(cohorts).map(({ id, name }) => [id, name]).sort());
  if (state(await call("cohorts")) === state(listed)) return;
  throw new Error(`The versions of ${cohort.title}, or its filtered cohorts, have changed meanwhile, so nothing was ${undone}. Close this, and look at the list again.`);
}

function share(cohort, listed) {
  const check = () => requireUnchanged(cohort, listed, (cohorts) => versionsOf(cohort, cohorts), "shared");
  const remark = !cohort.isNewest && "This is an earlier version. The recipient gets neither the later ones nor future batches.";
  shareDialog(cohort.title, `cohorts/${cohort.id}`, check, remark);
}

// Lists all that will be deleted. That is the pressed version and its filtered cohorts, unless the user asks for the other versions too.
function remove(cohort, listed) {
  const meant = cohort.standsForAll ? meantBy(cohort, listed) : [cohort];
  const choice = html("input", { type: "checkbox", onchange: describe });
  const chosen = () => (choice.checked ? meant : [cohort]);
  const concerned = (cohorts) => [...versionsOf(cohort, cohorts), ...filteredFrom(chosen(), cohorts)];
  const line = (each) => html("li", {}, each.title, !each.temporary && ` (${count(each.samples)} × ${count(each.markers)})`);

  function describe() {
    const staying = versionsOf(cohort, listed).filter((each) => !chosen().includes(each));
    show("going", [
      html("ul", {}, [...chosen(), ...filteredFrom(chosen(), listed)].map(line)),
      staying.some((each) => each.version > cohort.version) && note("A later version stays, and has these samples too."),
      cohort.name && staying.some((each) => each.version < cohort.version) && note(`The earlier versions stay, without the name ${cohort.name}.`),
      chosen().some((each) => each.shared || each.shared_with.length) &&
        note("Colleagues lose what they have filtered from these, except named cohorts while you share a later version with them."),
    ]);
  }

  const deletion = () =>
    change("DELETE", `cohorts/${cohort.id}`, { all_versions: choice.checked, name: cohort.name }, () => requireUnchanged(cohort, listed, concerned, "deleted"));
  const offer = meant.length > 1 && html("label", {}, choice, ` Delete all ${count(meant.length)} versions that have no other name`);
  ask(`Delete ${cohort.title}? This cannot be undone. These cohorts go:`, "Delete", deletion, html("div", { id: "going" }), offer);
  describe();
}

function cohortRow(cohort, listed, me) {
  const { id, user, samples, markers, missing } = cohort;
  const [name, mine] = [cohort.title, user === me.name];
  const actions = [
    !cohort.temporary && button("New job", id, () => submitDialog(cohort)),
    html("a", { class: "button", href: `#search/${encodeURIComponent((cohort.hasGrown && cohort.name) || id)}` }, "Jobs"),
    mine && !cohort.borrowed_from && button("Share", id, () => share(cohort, listed)),
    mine && html("a", { class: "button", href: `#audit/${id}` }, "Log"),
    mine && button("Delete", id, () => remove(cohort, listed)),
  ];
  return [
    [html("strong", {}, name), note(html("code", {}, id)), cohort.temporary && note("Not genotypes, but loadings or a model for a job.")],
    cohort.temporary ? "–" : count(samples),
    cohort.temporary ? "–" : count(markers),
    missing && !cohort.temporary ? `${Number(((100 * missing) / samples / markers).toPrecision(2))}%` : "–",
    metric(cohort.size_bytes, "B"),
    mine ? "you" : user,
    cohort.shared ? "everyone" : mine ? cohort.shared_with.join(", ") || "–" : "you",
    when(cohort.created_at),
    html("div", { class: "row" }, actions),
  ];
}

export function cohortList(cohorts, search, me) {
  const [words, listed] = [search.toLowerCase().split(" "), titled(cohorts)];
  const found = listed.filter((each) => words.every((word) => [each.title, each.id, each.user].join().toLowerCase().includes(word)));
  const headings = ["Cohort", "#Samples", "#Markers", "#Missing", "#Size", "Owner", "Shared with", "Uploaded", ""];
  return [
    found.length ? table(headings, found.slice(0, LISTED).map((cohort) => cohortRow(cohort, listed, me))) : note("There is no such cohort."),
    found.length > LISTED && note(`And ${count(found.length - LISTED)} older ones, which a search finds.`),
    note("Store a cohort with ", html("code", {}, "kinmul upload york.bed --name york"), "."),
  ];
}

export function auditList(entries, cohorts) {
  const names = new Map(titled(cohorts).map((cohort) => [cohort.id, cohort.title]));
  const row = ({ at, actor, action, subject, owner, detail }) => [
    when(at),
    actor ?? "the service",
    action,
    html("a", { href: `#audit/${encodeURIComponent(subject)}` }, names.get(subject) ?? subject),
    owner,
    detail === "*" ? "everyone" : detail,
  ];
  return entries.length ? table(["Time", "Who", "Did", "To", "Owner", "Detail"], entries.map(row)) : note("There is no entry.");
}
