"""What an erasure, a group and a restore must close."""

from contextlib import ExitStack

import numpy as np
import truth
from load import USERS, plain_http
from trials import DUE_S, within


def erasure(faults):
    """A user is erased while a colleague's jobs on her cohort wait, and the coordinators die at once."""
    trials, admin = faults.trials, faults.world.admin
    (leaver, _, owner), (name, _, colleague), calls = trials.user(), trials.user(), trials.calls()
    (a := owner.upload(calls)).share_with(name)
    (earlier := colleague.submit(a.id)).wait(DUE_S, archived=True)
    copy = colleague.cohort(a.id).filter(maf=0.2)
    assert trials.keys(a.id) and trials.keys(copy.id)
    with ExitStack() as paused:
        for node in faults.cluster.role("worker"):
            paused.enter_context(faults.fault(node, "pause"))
        waiting = [colleague.submit(id, reuse=False).id for id in (a.id, copy.id)]
        admin.revoke_user(leaver)
        admin.erase_user(leaver)
        with ExitStack() as down:
            for node in faults.cluster.role("coordinator"):
                down.enter_context(faults.fault(node, "kill"))
        within(DUE_S, lambda: all(colleague.job(id).info.state == "failed" for id in waiting))
    for info in (colleague.job(id).info for id in waiting):
        failed = info.state == "failed" and "erased" in info.error
        trials.trial(56, "a colleague's unfinished job fails, and says why", failed, (info.state, info.error))
    trials.trial(56, "her genotypes leave the store", within(DUE_S, lambda: not trials.keys(a.id, copy.id)))
    with trials.owed(56, what := "a colleague's earlier result stays"):
        got = colleague.job(earlier.id).result(DUE_S)[:]
        trials.trial(56, what, np.array_equal(got, truth.product(calls, calls)))


def later_member(trials):
    """A trial: a group's result is closed to one who joined after its cohort was."""
    (_, _, owner), (name, _, colleague), (early, _, first), (late, _, last) = (
        trials.user() for _ in range(4)
    )
    (a := owner.upload(trials.calls())).share()
    (job := colleague.submit(a.id)).wait(DUE_S)
    colleague.add_to_group(group := f"{name}:lab", early)
    job.share_with(group)
    a.delete()
    colleague.add_to_group(group, late)
    trials.trial(43, "a group's earlier member keeps a result", not trials.refused(first.job, job.id))
    trials.trial(44, "a group's later member does not get it", trials.refused(last.job, job.id))


def nothing_is_open(faults, admin, ids):
    """After a plain restore no token works. With new ones, users reach only what is their own of `ids`."""
    world, trial = faults.world, faults.record.trial

    def status(user, route):
        at = world.url.split(",")[0]
        return plain_http("GET", f"{at}/v1/{route}", world.tokens[user], timeout=30).status_code

    def is_own(id):
        user = (world.jobs.get(id) or world.cohorts[id])["user"]
        sides = filter(None, map(world.jobs[id]["request"].get, "ab")) if id in world.jobs else [id]
        return all(
            world.cohorts[each]["user"] == user and not world.cohorts[each]["recipe"][4] for each in sides
        )

    for user in world.tokens:
        trial(57, f"{user}'s token is ended", (seen := status(user, "me")) == 401, seen)
    world.tokens = {user: admin.replace_token(user) for user in world.tokens if user != "admin"}
    for owner, id in sorted({(owner, id) for owner, id, _ in world.offered if id in ids}):
        for user in {*USERS} - {owner}:
            seen = status(user, f"{'jobs' if id in world.jobs else 'cohorts'}/{id}")
            trial(57, f"{id} is closed to {user}", seen == 404, seen)
    faults.read_back("restored", [id for id in sorted(ids - world.deleted) if is_own(id)][:40])
