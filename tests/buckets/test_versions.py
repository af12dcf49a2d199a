"""N367: a bucket that keeps versions is refused, whichever sign of them our key may see."""

import pytest

from kinmul.errors import Refused, Unavailable
from kinmul.store import upload_guard, versions
from tests.buckets.mock import config_for, serving

STATUS = "<VersioningConfiguration><Status>{}</Status></VersioningConfiguration>"
DENIED = 403, {}, "<Error><Code>AccessDenied</Code></Error>"


@pytest.mark.parametrize(
    "answers",
    [
        {"GET": (200, {}, STATUS.format("Enabled"))},
        {"GET": (200, {}, STATUS.format("Suspended"))},
        {"GET": DENIED, "PUT": (200, {"x-amz-version-id": "3HL4"}, "")},
        {"GET": DENIED, "DELETE": (204, {"x-amz-delete-marker": "true"}, "")},
    ],
)
async def test_a_bucket_with_versions_is_refused_with_the_remedy(answers):
    with serving(lambda request: answers.get(request.command)) as s3:
        with pytest.raises(Unavailable, match=r"versioning.*copy the current objects"):
            await upload_guard.UploadGuard().require_safe(config_for(s3.url))
        with pytest.raises(Refused, match=r"cannot erase.*versioning"):
            await versions.refuse(config_for(s3.url), "erase")


@pytest.mark.parametrize("asked", [(200, {}, "<VersioningConfiguration/>"), (501, {}, "")])
async def test_one_without_them_passes_even_if_it_knows_no_versioning(asked):
    answers = {"GET": asked, "PUT": (200, {"x-amz-version-id": "null"}, "")}
    with serving(lambda request: answers.get(request.command)) as s3:
        assert await versions.problem(config_for(s3.url), [s3.url]) == ""


async def test_one_that_denies_the_question_may_have_them_suspended():
    with serving(lambda request: DENIED if request.command == "GET" else None) as s3:
        with pytest.raises(Unavailable, match="s3:GetBucketVersioning"):
            await upload_guard.UploadGuard().require_safe(config_for(s3.url))
        with pytest.raises(Refused, match=r"cannot erase.*s3:GetBucketVersioning"):
            await versions.refuse(config_for(s3.url), "erase")


async def test_no_erasure_is_confirmed_once_versioning_has_been_switched_on():
    answers = {}
    with serving(lambda request: answers.get(request.command)) as s3:
        await versions.refuse(config := config_for(s3.url), "erase")
        answers["GET"] = 200, {}, STATUS.format("Enabled")
        with pytest.raises(Refused, match="versioning"):
            await versions.refuse(config, "erase")


async def test_no_erasure_is_confirmed_while_the_bucket_is_too_busy_to_say(monkeypatch):
    monkeypatch.setattr("kinmul.store.connection.PROBE_S", 0.5)
    with serving(lambda _: (503, {}, "")) as s3, pytest.raises(Unavailable):
        await versions.refuse(config_for(s3.url), "erase")
