"""What users are told when an operator's S3 turns a request down, or its settings do not fit."""

import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import test_utils, web

from kinmul.client.cohorts.sending import Sender
from kinmul.client.transport.service import ServiceConnection
from kinmul.data.chunks import digest
from kinmul.errors import Refused
from kinmul.gateway.receiving import Receiver
from kinmul.gateway.signing import Signer, chunk_path
from kinmul.net.listener import Listener
from kinmul.ops.configure import fresh, with_settings
from kinmul.protocol import models
from kinmul.store import durability
from kinmul.store.input_chunks import ChunkWriter
from kinmul.supervision.children import NodeFailed
from tests.buckets.mock import config_for, serving


def error(status, code, message=""):
    return status, {}, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>"


@pytest.mark.parametrize(
    ("answer", "reason", "words"),
    [
        (error(403, "AccessDenied"), "unauthorized", r"denied the upload.*operator"),
        (error(400, "XMinioAdminBucketQuotaExceeded"), "no-room", "the store is full"),
    ],
)
async def test_an_uploader_is_told_a_denial_from_a_full_store(answer, reason, words):
    """N371. From the store, through a gateway's route, to the client."""
    with serving(lambda _: answer) as s3:
        writer, signer = ChunkWriter(config_for(s3.url)), Signer(config_for(s3.url), "start")
        intake = SimpleNamespace(take=lambda upload, run: writer.put(upload.id, run[0].claimed, run[0].body))
        (app := web.Application()).add_routes(Receiver(signer, intake, Listener()).routes())
        async with test_utils.TestServer(app) as gateway:
            url = f"http://127.0.0.1:{gateway.port}{signer.sign(chunk_path('c-1', 5, 4, 0), 'ann', 600)}"
            service = ServiceConnection(s3.url, "token", ca=None, timeout_s=20)
            service.call = lambda *_: models.Urls(urls=[[url]])
            sender = Sender(service, models.Upload(id="c-1", chunks=1, staged=[]))
            with pytest.raises(Refused, match=words) as refusal:
                await asyncio.to_thread(sender.put, 0, b"chunk", digest(b"chunk"))
    assert refusal.value.reason == reason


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
