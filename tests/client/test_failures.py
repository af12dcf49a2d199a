"""The client while coordinators freeze, die, or act and then lose their answer."""

import asyncio
import itertools
import json
import re
import secrets
from concurrent.futures import ThreadPoolExecutor
from zlib import crc32

import httpx
import numpy as np
import pytest

import kinmul
from kinmul.client.cohorts.sending import Sender
from kinmul.data.chunks import chunk_count, digest
from kinmul.ledger.connect import short_connection
from kinmul.store import keys
from kinmul.store.client import Store
from tests import matrices
from tests.api.caller import packed_chunks
from tests.client.relay import relay
from tests.client.support import erase, expired_like, overwrite
from tests.cluster import running, wait_until

SMALL = matrices.cohort(50, 40, seed=1)
TALL = matrices.cohort(60 * 4096, 8, seed=2)
CHUNKS = chunk_count(*TALL.shape)


@pytest.fixture(scope="module")
def cluster():
    with running(workers=3, coordinators=2) as started:
        yield started


@pytest.fixture
def sent(monkeypatch):
    """The numbers of the chunks that reach the store."""
    numbers, put = [], Sender.put

    def counting(self, chunk, data, digest):
        put(self, chunk, data, digest)
        numbers.append(chunk)

    monkeypatch.setattr(Sender, "put", counting)
    return numbers


def holds(client, cohort, calls):
    probe = matrices.cohort(5, calls.shape[1], seed=3)
    return np.array_equal(
        client.submit(cohort, client.upload(probe)).result(120), matrices.product(calls, probe)
    )


def new_user(cluster):
    """The token of one who has stored nothing, and so sends every chunk."""
    return cluster.connect().add_user(secrets.token_hex(4))


def through(cluster, meddle):
    return relay(cluster.url.split(",")[0], meddle)


def losing_once(method, pattern):
    lost = []

    def meddle(used, path, answer):
        if lost or used != method or not re.fullmatch(pattern, path):
            return answer
        lost.append(path)
        return None

    return meddle, lost


@pytest.mark.parametrize("which", [0, 1])
def test_a_frozen_coordinator_is_passed_by(cluster, which):
    client, frozen = cluster.connect(), cluster.role("coordinator")[which]
    cohort = client.upload(SMALL)
    frozen.freeze()
    try:
        for each in (client, *(cluster.connect() for _ in range(3))):
            assert holds(each, cohort, SMALL)
    finally:
        frozen.thaw()


def test_a_call_rides_out_a_restart_of_every_coordinator(cluster):
    client = cluster.connect()
    cohort = client.upload(SMALL)
    for node in cluster.role("coordinator"):
        node.kill()
    with pytest.raises(kinmul.Unavailable, match=r"no coordinator answered.*refused"):
        kinmul.connect(cluster.url, cluster.token, timeout=1).jobs()
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(lambda: client.submit(cohort, reuse=False).result(120)[:])
        for node in cluster.role("coordinator"):
            node.restart()
        assert np.array_equal(waiting.result(), matrices.product(SMALL, SMALL))
    for coordinator in range(2):
        cluster.wait_for_state("live", coordinator=coordinator)


def test_a_timeout_holds_also_when_nobody_answers(cluster):
    client = cluster.connect()
    job = client.submit(client.upload(SMALL))
    for node in cluster.role("coordinator"):
        node.freeze()
    try:
        with pytest.raises(TimeoutError, match="silent"):
            job.result(timeout=0.5)
    finally:
        for node in cluster.role("coordinator"):
            node.thaw()
    assert np.array_equal(job.result(120), matrices.product(SMALL, SMALL))


def test_a_submission_whose_answer_is_lost_makes_one_job(cluster):
    meddle, lost = losing_once("POST", "/v1/jobs")
    with through(cluster, meddle) as url:
        client = kinmul.connect(url, cluster.connect().add_user("unlucky"))
        job = client.submit(client.upload(SMALL), reuse=False)
        assert lost and [each.id for each in client.jobs()] == [job.id]


def test_an_upload_whose_answer_is_lost_makes_one_cohort(cluster):
    meddle, lost = losing_once("POST", ".*/complete")
    with through(cluster, meddle) as url:
        client = kinmul.connect(url, cluster.connect().add_user("unluckier"))
        cohort = client.upload(SMALL)
        assert lost and [each.id for each in client.cohorts()] == [cohort.id]


def test_a_deletion_whose_answer_is_lost_succeeds(cluster):
    meddle, lost = losing_once("DELETE", ".*")
    with through(cluster, meddle) as url:
        client = kinmul.connect(url, cluster.token)
        cohort = client.upload(SMALL)
        cohort.delete()
        assert lost and cohort.id not in [each.id for each in client.cohorts()]


def test_a_new_user_whose_token_is_lost_gets_another(cluster):
    meddle, lost = losing_once("POST", "/v1/users")
    with through(cluster, meddle) as url:
        token = kinmul.connect(url, cluster.token).add_user("newcomer")
    assert lost and cluster.connect(token).me().name == "newcomer"


def test_a_lost_refusal_does_not_cost_an_old_user_their_token(cluster):
    token = cluster.connect().add_user("veteran")
    meddle, lost = losing_once("POST", "/v1/users")
    with through(cluster, meddle) as url, pytest.raises(kinmul.Refused):
        kinmul.connect(url, cluster.token).add_user("veteran")
    assert lost and cluster.connect(token).me().name == "veteran"


def test_expired_urls_are_signed_again(cluster):
    expired = {}

    def meddle(method, path, answer):
        """The first URLs of the upload and of the table are real ones whose second has passed."""
        if path.endswith("/bundle-urls"):  # its tiles are then asked for one by one
            for bundle in (listing := json.loads(answer))["bundles"]:
                bundle["urls"] = [expired_like(cluster, bundle["urls"][0])]
            return json.dumps(listing).encode()
        if not path.endswith("/urls") or (kind := path.split("/")[2]) in expired:
            return answer
        expired[kind] = [[expired_like(cluster, json.loads(answer)["urls"][0][0])]]
        return json.dumps({"urls": expired[kind] * len(json.loads(answer)["urls"])}).encode()

    with through(cluster, meddle) as url:
        client = kinmul.connect(url, new_user(cluster))
        assert np.array_equal(kinmul.multiply(SMALL, client=client), matrices.product(SMALL, SMALL))
    assert set(expired) == {"uploads", "jobs"}


def interrupt(client, calls):
    def halfway(done, total):
        if done == total // 4:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        client.upload(calls, progress=halfway)


def test_an_interrupted_upload_carries_on(cluster, sent):
    client = cluster.connect(new_user(cluster))
    interrupt(client, TALL)
    cohort = client.upload(TALL)
    assert all(sent.count(number) == 1 for number in range(CHUNKS // 4))
    assert holds(client, cohort, TALL)
    assert client.upload(TALL).id != cohort.id  # a finished upload is not taken for an interrupted one


def test_an_upload_does_not_keep_chunks_of_a_file_that_has_changed_since(cluster):
    client, changed = cluster.connect(new_user(cluster)), TALL.copy()
    changed[5000] = 2 - changed[5000]
    interrupt(client, TALL)
    assert holds(client, client.upload(changed), changed)


def interrupt_while_completing(cluster, calls, **options):
    """Gives a function that delivers the last request of an upload whose client is gone."""
    client, held = cluster.connect(), []

    def hold(request):
        if request.url.path.endswith("/complete"):
            held.append(request)
            raise InterruptedError

    client._service.http.event_hooks["request"].append(hold)
    with pytest.raises(InterruptedError):
        client.upload(calls, **options)

    def deliver(done, total):
        if done == 1 and held:
            with httpx.Client(timeout=120) as http:
                assert http.send(held.pop()).is_success

    return deliver


def test_an_upload_does_not_take_the_cohort_that_an_interrupted_one_made_of_other_genotypes(cluster):
    client, changed = cluster.connect(), TALL.copy()
    changed[5000] = 2 - changed[5000]
    deliver = interrupt_while_completing(cluster, TALL)
    assert holds(client, client.upload(changed, progress=deliver), changed)


def test_an_upload_does_not_take_the_name_or_the_sharing_of_an_interrupted_one(cluster):
    deliver = interrupt_while_completing(cluster, TALL, name="oops", shared=True)
    cohort = cluster.connect().upload(TALL, name="mine", progress=deliver)
    assert (cohort.name, cohort.info.shared) == ("mine", False)


def test_chunks_that_the_store_loses_during_an_upload_are_sent_again(cluster):
    uploads = []

    def note(method, path, answer):
        uploads.extend([json.loads(answer)["id"]] if path == "/v1/uploads" else [])
        return answer

    def sabotage(done, total):
        if done == total:
            erase(cluster, keys.chunks_of(uploads[0]))

    with through(cluster, note) as url:
        client = kinmul.connect(url, new_user(cluster))
        assert holds(client, client.upload(TALL, progress=sabotage), TALL)


@pytest.mark.parametrize("moment", ["before its put", "after its put"])
def test_a_chunk_that_is_spoilt_in_the_store_before_its_confirmation_is_whole_in_the_cohort(cluster, moment):
    """As a gateway leaves it that dies between a damaged write and its check of that write."""
    chunk, uploads = packed_chunks(TALL)[3], []

    def spoil():
        overwrite(cluster, keys.cohort_chunk(uploads[0], digest(chunk)), bytes(len(chunk)))
        with short_connection(cluster.config) as ledger:  # or it might be confirmed already
            forget = "UPDATE upload_chunks SET max_square_norm = NULL, missing = NULL WHERE upload_id = %s"
            ledger.execute(forget, uploads)

    def note(method, path, answer):
        if path == "/v1/uploads" and not uploads:
            uploads.append(json.loads(answer)["id"])
            if moment == "before its put":
                spoil()
        return answer

    def sabotage(done, total):
        if done == total and moment == "after its put":
            spoil()

    with through(cluster, note) as url:
        client = kinmul.connect(url, new_user(cluster))
        cohort = client.upload(TALL, progress=sabotage)
        stored = Store(cluster.config).get_chunk(keys.cohort_chunk(cohort.id, digest(chunk)), digest(chunk))
        assert [cohort.id] == uploads and bytes(asyncio.run(stored).packed) == chunk
        assert holds(client, cohort, TALL)


def test_a_chunk_that_is_spoilt_in_the_store_during_an_upload_is_whole_in_the_next(cluster):
    """A chunk that was confirmed is not read again. If it is spoilt later, it must never be passed on."""
    calls, uploads = TALL[: 5 * 4096], []
    chunk = packed_chunks(calls)[3]

    def note(method, path, answer):
        uploads.extend([json.loads(answer)["id"]] if path == "/v1/uploads" else [])
        return answer

    def sabotage(done, total):
        if done == total:
            overwrite(cluster, keys.cohort_chunk(uploads[0], digest(chunk)), bytes(len(chunk)))

    with through(cluster, note) as url:
        client = kinmul.connect(url, new_user(cluster))
        client.upload(calls, progress=sabotage)
        again = client.upload(calls)
        stored = Store(cluster.config).get_chunk(keys.cohort_chunk(again.id, digest(chunk)), digest(chunk))
        assert bytes(asyncio.run(stored).packed) == chunk and holds(client, again, calls)


def test_a_job_that_waits_says_why_and_can_be_cancelled(cluster):
    client = cluster.connect()
    cohort = client.upload(SMALL)
    for node in cluster.workers[1:]:
        node.freeze()
    try:
        job = client.submit(cohort, p=1, q=2, workers=3, reuse=False)

        def says_why():  # not while the last worker still has something to do
            with pytest.raises(TimeoutError) as late:
                job.result(timeout=0.2)
            return "waiting for" in str(late.value) and "worker" in job.info.waiting_for

        wait_until(says_why, "the job to say that it waits for workers")
        job.cancel()
        with pytest.raises(kinmul.JobFailed, match="cancelled"):
            client.job(job.id).result()
    finally:
        for node in cluster.workers[1:]:
            node.thaw()


def test_a_request_to_share_that_arrives_late_does_not_undo_unsharing(cluster):
    """A frozen coordinator serves what it was sent when it thaws, long after another has answered."""
    client, sent = cluster.connect(), []
    cohort = client.upload(SMALL)
    client._service.http.event_hooks["request"].append(sent.append)
    cohort.share()
    sharing = sent[-1]
    cohort.share(False)
    with httpx.Client(timeout=60) as http:
        assert sharing.method == "PATCH" and http.send(sharing).is_success
    assert not client.cohort(cohort.id).info.shared


def late_copy_of(client, deed):
    """Does the deed, and gives a function that makes its request arrive once more."""
    sent = []
    client._service.http.event_hooks["request"].append(sent.append)
    deed()
    request = sent[-1]

    def arrive():
        with httpx.Client(timeout=60) as http:
            assert not http.send(request).is_server_error

    return arrive


def test_late_copies_of_an_administrators_requests_undo_nothing(cluster):
    client, worker = cluster.connect(), cluster.workers[0].name
    client.add_user("late")
    replacing = late_copy_of(client, lambda: client.replace_token("late"))
    revoking = late_copy_of(client, lambda: client.revoke_user("late"))
    replacing()
    assert [user.revoked for user in client.users() if user.name == "late"] == [True]
    token = client.replace_token("late")
    revoking()
    assert cluster.connect(token).me().name == "late"
    releasing = late_copy_of(client, lambda: client.release_worker(worker))
    draining = late_copy_of(client, lambda: client.drain_worker(worker))
    releasing()
    assert wait_until(cluster.states, "the API")[worker] == "draining"
    client.release_worker(worker)
    draining()
    assert wait_until(cluster.states, "the API")[worker] != "draining"


def given_up(client, deed):
    """The deed's change is sent and never answered. Gives a function that lets it arrive after all."""
    held = []

    def hold(request):
        if not request.url.path.endswith("/keys"):
            held.append(request)
            raise InterruptedError

    client._service.http.event_hooks["request"].append(hold)
    with pytest.raises(InterruptedError):
        deed()
    client._service.http.event_hooks["request"].remove(hold)

    def arrive():
        with httpx.Client(timeout=60) as http:
            assert not http.send(held[0]).is_server_error

    return arrive


def test_a_change_that_was_given_up_undoes_none_that_followed_it(cluster):
    admin, worker = cluster.connect(), cluster.workers[0].name
    ann = cluster.connect(admin.add_user("hasty"))
    admin.add_user("colleague")
    cohort = ann.upload(SMALL)
    cohort.share_with(lab := ann.add_to_group("lab", "hasty"))
    late = [
        given_up(ann, lambda: cohort.share_with("colleague")),
        given_up(ann, lambda: ann.add_to_group(lab, "colleague")),
        given_up(admin, lambda: admin.drain_worker(worker)),
        given_up(admin, lambda: admin.replace_token("colleague")),
    ]
    cohort.stop_sharing_with("colleague")
    ann.remove_from_group(lab, "colleague")
    admin.release_worker(worker)
    bob = cluster.connect(admin.replace_token("colleague"))
    for arrive in late:
        arrive()
    assert cohort.id not in [each.id for each in bob.cohorts()]
    assert wait_until(cluster.states, "the API")[worker] != "draining"


def test_an_erasure_that_was_refused_or_given_up_does_not_follow_a_revocation(cluster):
    admin = cluster.connect()
    cohort = cluster.connect(admin.add_user("staying")).upload(SMALL)

    def refused():
        with pytest.raises(kinmul.Refused, match="valid token"):
            admin.erase_user("staying")

    late = [late_copy_of(admin, refused), given_up(admin, lambda: admin.erase_user("staying"))]
    admin.revoke_user("staying")
    for arrive in late:
        arrive()
    assert [item.id for item in admin.user_data("staying")] == [cohort.id]


@pytest.mark.parametrize("stored", [False, True], ids=["computed", "reused"])
def test_a_late_copy_of_a_refused_submission_starts_no_job(cluster, stored):
    client, held = cluster.connect(new_user(cluster)), []

    def lose_first(request):
        if request.url.path == "/v1/jobs" and not held:
            held.append(request)
            raise httpx.ReadTimeout("it waits at a paused coordinator")

    cohort = client.upload(SMALL)
    earlier = [client.submit(cohort)] if stored else []
    for job in earlier:
        job.wait(120)
    client._service.http.event_hooks["request"].append(lose_first)
    with pytest.raises(kinmul.Refused, match="soon"):
        client.submit("soon", key="mine")
    cohort.rename("soon")
    with httpx.Client(timeout=60) as http:
        assert not http.send(held[0]).is_server_error
    assert [job.id for job in client.jobs()] == [job.id for job in earlier]
    assert np.array_equal(client.submit("soon", key="mine").result(120), matrices.product(SMALL, SMALL))


def test_changes_to_one_group_that_overtake_each_other_are_all_made(cluster):
    admin, names = cluster.connect(), [f"member{number}" for number in range(16)]
    for name in names:
        admin.add_user(name)
    with ThreadPoolExecutor(16) as threads:
        [group] = set(threads.map(lambda name: admin.add_to_group("crowd", name), names))
    assert {*names} < {*next(each for each in admin.groups() if each.name == group).members}


def test_nobody_overtakes_the_changes_of_another(cluster):
    """Or a user could keep their token from being revoked."""
    admin = cluster.connect()
    stubborn = cluster.connect(admin.add_user("stubborn"))
    revoke = given_up(admin, lambda: admin.revoke_user("stubborn"))
    groups = (f"stubborn:g{number}" for number in itertools.count())
    aimed = next(each for each in groups if (crc32(each.encode()) - crc32(b"stubborn")) % 4096 == 0)
    stubborn.delete_group(aimed)
    revoke()
    assert [user.revoked for user in admin.users() if user.name == "stubborn"] == [True]
