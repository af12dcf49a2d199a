"""One request that sends no genotypes stops every other user's uploads and jobs for a day, and no administrator can undo it.

Expected (docs/promises.md): "one user starves no other". With the default settings, an upload that has sent nothing
must not be able to take all the room; or at least an administrator can see it and remove it.

What happens: POST /v1/uploads reserves the size that it declares, up to the store's last free byte, for
`policy.abandon_uploads_s` (a day, which any request renews). There is no quota by default. Others' uploads are refused
as no-room and their jobs stay queued. The administrator's list of that user's data is empty, deleting the upload is
not-found, and revoking the token frees nothing. Only erasing the user, with all their data, does.

`policy.store_bytes` is set only so that the room does not move with the disk; a measured store behaves alike.
"""

import sys
import traceback

import httpx
import numpy as np
from rig import Cluster

import kinmul

STORE_BYTES, WAIT_S = 1_000_000_000, 20


def bystander(bob, cohort):
    """Whether an upload of 1 MB and a job with a table of 4 MB both work, and what became of them."""
    try:
        bob.upload(np.random.default_rng().integers(0, 3, (1000, 4000), np.int8))
        upload = "stored"
    except kinmul.Refused as refusal:
        upload = f"refused as {refusal.reason}"
    job = bob.submit(cohort, reuse=False)
    try:
        job.wait(WAIT_S)
        state = "done"
    except TimeoutError:
        state = f"waiting for {bob.job(job.id).info.waiting_for.partition(':')[0]}"
    job.delete()
    return (upload, state) == (
        "stored",
        "done",
    ), f"the bystander's upload was {upload}, and the job is {state}"


def main():
    with Cluster("--workers", 3, "--set", f"policy.store_bytes={STORE_BYTES}") as cluster:

        def api(token):
            headers = {"Authorization": f"Bearer {token}"}
            return httpx.Client(base_url=f"{cluster.url}/v1", headers=headers, timeout=60, trust_env=False)

        mal, admin, bob = api(cluster.admin.add_user("mal")), api(cluster.info["token"]), cluster.user("bob")
        cohort = bob.upload(np.random.default_rng(0).integers(0, 3, (1000, 400), np.int8))
        works, said = bystander(bob, cohort)
        print("control:", said)
        if not works:
            return 2

        # One sample of 400,000 markers takes 100 kB. Each refusal costs nothing, so take the most that fits.
        for samples in range(STORE_BYTES // 100_000, STORE_BYTES // 100_000 - 200, -1):
            begun = mal.post("/uploads", json={"key": "k", "samples": samples, "markers": 400_000})
            if begun.is_success:
                break
        works, said = bystander(bob, cohort)
        print(f"after one empty upload (HTTP {begun.status_code}): {said}")
        if works:
            return 0

        listed = [item["id"] for item in admin.get("/users/mal/data").json()]
        deleted = admin.delete(f"/cohorts/{begun.json()['id']}", params={"everyone": True}).status_code
        admin.delete("/users/mal/token").raise_for_status()
        works, said = bystander(bob, cohort)
    print(
        f"the administrator saw {listed}, got HTTP {deleted} for deleting it, and revoked the token: {said}"
    )
    return int(not works)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc(file=sys.stdout)
        sys.exit(2)
