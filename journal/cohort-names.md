# What a cohort's name means

A name used to be resolved afresh from whatever cohorts existed: the user's newest, or else the newest of whoever had shared
the oldest surviving one. So deleting `york` revived an older `york`, with the people whom the newer one had excluded. And when
Alice replaced her shared `controls` with a second version, the name passed to another user who had shared one in between.

| option | why not |
| --- | --- |
| Refuse a second upload under a name | Replacing a cohort is the usual case, and a workflow that is run again would fail. |
| Keep duplicates, and refuse the name while there are two | Deleting the newer one still revives the older. |
| Refuse to share under a name that another user has shared | Nobody could then break another's script. But the refusal comes after the whole upload, and old ledgers need the rule for ambiguity anyway. |
| Let the first sharer win silently | Whoever was told to use the second sharer's cohort multiplies the first's without knowing. |

**Chosen.** A unique index gives a user's name to one cohort, and naming another takes it away for good. Two small tables
outlive the cohorts: the names that each user has used, and who first shared each name. With them, a name that would change
hands is refused as ambiguous, with the IDs to choose from.

The price is that any user can make a shared name ambiguous for third parties. That is loud, names the user, and leaves IDs working.

The migration leaves a name with its user's newest cohort, and with none if that one was deleted. It cannot see cohorts whose
rows were already collected, so a name that was revived before the upgrade may stay so.
