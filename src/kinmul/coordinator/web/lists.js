// The lists of cohorts and of the audit log.

import { call, change } from "./api.js";
import { ask, shareDialog } from "./dialogs.js";
import { button, count, html, metric, note, table, when } from "./dom.js";
import { submitDialog } from "./submit.js";
import { titled } from "./versions.js";

const LISTED = 200;

const versionsOf = (cohort, cohorts) =>
  JSON.stringify(cohorts.filter((each) => each.first_version === cohort.first_version).map(({ id, name }) => [id, name]).sort());

// The question was about the versions that the list showed, and the list may be older than an append or a renaming.
async function requireUnchanged(cohort, listed) {
  if (versionsOf(cohort, await call("cohorts")) === versionsOf(cohort, listed)) return;
  throw new Error(`The versions of ${cohort.title} have changed meanwhile, so nothing was deleted. Close this, and look at the list again.`);
}

function cohortRow(cohort, listed, me) {
  const { id, user, samples, markers, missing } = cohort;
  const [name, mine] = [cohort.title, user === me.name];
  const isWhole = cohort.hasGrown && cohort.standsForAll;
  const scope = isWhole ? ", with all its versions that have no other name" : cohort.hasGrown ? ", unless a later version has them" : "";
  const deletion = () =>
    change("DELETE", `cohorts/${id}`, { all_versions: cohort.standsForAll, name: cohort.name }, () => requireUnchanged(cohort, listed));
  const remove = () => ask(`Delete ${cohort.temporary ? "" : "the genotypes of "}${name}${scope}? This cannot be undone.`, "Delete", deletion);
  const actions = [
    !cohort.temporary && button("New job", id, () => submitDialog(id)),
    html("a", { class: "button", href: `#search/${encodeURIComponent((isWhole && cohort.name) || id)}` }, "Jobs"),
    mine && !cohort.borrowed_from && button("Share", id, () => shareDialog(name, `cohorts/${id}`)),
    mine && html("a", { class: "button", href: `#audit/${id}` }, "Log"),
    mine && button("Delete", id, remove),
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
  const words = search.toLowerCase().split(" ");
  const found = titled(cohorts).filter((each) => words.every((word) => [each.title, each.id, each.user].join().toLowerCase().includes(word)));
  const headings = ["Cohort", "#Samples", "#Markers", "#Missing", "#Size", "Owner", "Shared with", "Uploaded", ""];
  return [
    found.length ? table(headings, found.slice(0, LISTED).map((cohort) => cohortRow(cohort, cohorts, me))) : note("There is no such cohort."),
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
