// What the page calls the versions of a cohort, and which cohorts a deletion takes.

// Adds each one's `title`. As on the command line, a name stands for all versions that have no other, and so does the newest.
// Cohorts that would have the same title get their IDs after it.
export function titled(cohorts) {
  const [newest, bearers] = [new Map(), new Map()];
  for (const cohort of cohorts) {
    if (!(newest.get(cohort.first_version)?.version > cohort.version)) newest.set(cohort.first_version, cohort);
  }
  const named = cohorts.map((cohort) => {
    const last = newest.get(cohort.first_version);
    const [name, hasGrown] = [cohort.name ?? last.name ?? cohort.source ?? cohort.id, last.version > 1];
    const [isNewest, title] = [cohort === last, hasGrown ? `${name} (version ${cohort.version})` : name];
    bearers.set(cohort.user + title, (bearers.get(cohort.user + title) ?? 0) + 1);
    return { ...cohort, hasGrown, isNewest, standsForAll: Boolean(cohort.name) || isNewest, title };
  });
  return named.map((each) => (bearers.get(each.user + each.title) > 1 ? { ...each, title: `${each.title}, ${each.id}` } : each));
}

export const versionsOf = (cohort, cohorts) => cohorts.filter((each) => each.first_version === cohort.first_version);

// The versions that `DELETE /v1/cohorts/ID?all_versions=true` takes, for a cohort that `standsForAll`.
// Unnamed versions between this one and a later named one belong to that later name.
export function meantBy(cohort, cohorts) {
  const versions = versionsOf(cohort, cohorts);
  const lastNamed = Math.max(cohort.version, ...versions.filter((each) => each.name).map((each) => each.version));
  return versions.filter((each) => each.id === cohort.id || (!each.name && (each.version < cohort.version || each.version > lastNamed)));
}

// The owner's cohorts that are deleted with these: those that were filtered from them and never had a name, and so on.
export function filteredFrom(deleted, cohorts) {
  const owners = new Map(deleted.map((each) => [each.id, each.user]));
  const children = cohorts.filter((each) => owners.get(each.parent) === each.user && !each.name && !each.had_name);
  return children.length ? [...children, ...filteredFrom(children, cohorts)] : [];
}
