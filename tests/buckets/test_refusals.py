"""What users are told when an operator's S3 turns a request down, or its settings do not fit."""

import pytest

from kinmul.data.chunks import digest
from kinmul.errors import Refused, Unavailable
from kinmul.ops.configure import fresh, with_settings
from kinmul.store import durability
from kinmul.store.input_chunks import ChunkWriter
from kinmul.supervision.children import NodeFailed
from tests.buckets.mock import config_for, serving


def error(status, code, message=""):
    return status, {}, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>"


@pytest.mark.parametrize(
    ("answer", "kind", "words"),
    [
        (error(403, "AccessDenied"), Unavailable, "HTTP 403 AccessDenied"),
        (error(400, "XMinioAdminBucketQuotaExceeded"), Refused, "the store is full"),
    ],
)
async def test_an_uploader_is_told_a_denial_from_a_full_store(answer, kind, words):
    """N371. A gateway passes these words on."""
    with serving(lambda _: answer) as s3, pytest.raises(kind, match=words):
        await ChunkWriter(config_for(s3.url), deadline_s=1).put("a", digest(b"chunk"), b"chunk")


@pytest.mark.parametrize(
    ("answer", "cause"),
    [
        (error(301, "PermanentRedirect"), "external.store_region"),
        (error(403, "SecondLevelDomainForbidden"), "external.store_virtual_hosted"),
        (error(403, "AccessDenied", "Request has expired"), "run NTP"),
        (error(400, "ExpiredToken"), "external.store_credentials_command"),
        ((200, {}, "<html>a console</html>"), "does not answer as an S3 does"),
    ],
)
def test_doctor_names_the_cause(answer, cause):
    with serving(lambda _: answer) as s3:
        [problem] = durability.problems(config_for(s3.url))
    assert cause in problem


@pytest.mark.parametrize(
    ("settings", "words"),
    [
        (["store_endpoint=s3.example.org"], "must begin with http"),
        (["store_endpoint=http://127.0.0.1:9", "store_virtual_hosted=true"], "needs a host's name"),
        (["store_virtual_hosted=true", "store_endpoint=http://[::1]:9"], "needs a host's name"),
    ],
)
def test_settings_that_cannot_work_are_refused(settings, words):
    with pytest.raises(NodeFailed, match=words):
        with_settings(fresh([]), [f"external.{each}" for each in settings])
