# Naming the build, and refusing earlier clients

## The problem

Commits 45c0c932 and 5be2bace both called themselves 0.2.0, and the changelog calls some results of the first wrong. Neither a result nor `--version` could tell them apart.

## What names a build

|option|why not, or why|
|---|---|
|the git commit, written in when the package is built|an editable install keeps the commit of the day that it was installed. Uncommitted changes, and a copy without `.git`, get a wrong name or none|
|asking git at run time|a wheel has no repository, and may lie inside somebody else's|
|**a hash of the package's source files**|it is right wherever the files are, and the build needs no hook|

Only the third was built. The hash reads about 740 files and takes 19 to 24 ms on a busy machine, once in a process. Importing kinmul does not compute it. A client does
when it first stores a cohort, and `--version` does. A coordinator does as it starts, since an upgrade may replace its files while it runs.

The C sources count too, so they are now declared as package data. `tests/deploy/test_installing.py` shows that a wheel and an install from git have the checkout's name.
It failed at first, because the wheel lacked `schema.sql`, which nothing reads at run time.
The price is that a hash does not lead to a commit by itself: check a commit out, and run `kinmul --version`.

The build goes into the job's existing `version` column, so there is no migration, and an earlier result keeps its bare `0.2.0`. The client's build is a step at the end
of those that it records. A new field would have been refused by coordinators of 0.2.0 during an upgrade. The header `User-Agent` would have been lost behind some proxies.

A job has the build of the coordinator that accepted it. That coordinator fixes the plan, and the plan fixes every bit of the answer. Workers' builds are not recorded.

## Earlier clients

The client reads the files, so a client of 0.2.0 would go on storing guessed genotypes in a service of 0.3.0. Four partial refusals became one.
Clients of 0.2.0 name themselves, and every request of theirs is refused. Earlier ones send only the name of httpx.

Refusing every request with that name would be simpler, and the manual allowed it. But it would break users' plain httpx programs for no gain. So it still takes a second sign,
which those clients show whenever they store a cohort, submit a job, read a result or change a share.

A client of 0.2.0 behind a proxy that replaces `User-Agent` cannot be told from a user's program. The paragraph of its cohorts says that the client's build was not recorded.

Nothing refuses the other direction. A coordinator of 0.2.0 serves a client of 0.3.0, and gives its own answers: a testing model got a haploid matrix with 2.018 on the diagonal
in place of 1.009. That result names kinmul 0.2.0. So the clients must not be upgraded before the last coordinator.
