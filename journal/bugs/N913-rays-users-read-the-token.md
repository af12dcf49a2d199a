# N913: Under `kinmul up --ray`, any user of that Ray can read the administrator's token

Status: fixed. Found by a testing model.

**How it showed.** A plain Ray task read it from the cluster's folder.

**Cause.** Without a head, the coordinator must be one of Ray's nodes, where Ray's users run any code.

**Fix.** `up` and `init` refuse that layout by one rule, before they write a secret, unless the operator sets `external.trust_ray_users`. Keeping the token
out of files would only hide it from the one script: the same account can read the ledger's folder. [N160](N160-rays-users-reach-a-coordinator.md) says why
another account is not enough either. `init --head` is the safe way to use a shared Ray.

**Cost.** A script that runs `up --ray` needs the setting.

**Test.** `test_no_secret_is_put_where_rays_users_can_read_it_unless_they_are_trusted`.
