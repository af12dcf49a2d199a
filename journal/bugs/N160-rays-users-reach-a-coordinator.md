# N160: Under `up --ray`, Ray's users can read a coordinator's secrets

Status: fixed, the rest as [N913](N913-rays-users-read-the-token.md). Found by a reviewing model, as a part of R5.

**How it showed.** Under `kinmul up --ray`, a plain task on that Ray read `cluster.json`, and so the administrator's token.

**Cause.** Without a head, each coordinator runs a driver, and Ray lets a driver run only on one of its nodes. Ray's users run any code there.

**Fix.** Beyond loopback, `kinmul init` now refuses an operator's Ray without `--head`, so no new cluster across machines has the bug. One that has no
head keeps working, and docs/ray.md says how to give it one. For `up --ray` no fix is possible while Ray runs as the same account: `up` must leave the
token in a file for that account, and Linux does not keep an account from itself. Another account for Ray would not be enough, since a driver unpickles
what Ray sends it, as Ray Client does too. That was not tried.

**Cost.** `init` needs `--head` even from an operator who trusts all of Ray's users. It may name the coordinator's machine.

**Test.** `test_a_cluster_that_could_not_work_is_refused` in `tests/ops/test_machines.py`. `tests/deploy/test_firewall.py` shows that the rules from `init` keep strangers off the bundled Ray.

**For users.** Use `up --ray`, or a cluster that has no head, only if you trust all of that Ray's users with every cohort. Otherwise use `init --head`, with a machine or an account that cannot read `cluster.toml`.
