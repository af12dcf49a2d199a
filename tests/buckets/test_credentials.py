"""Temporary credentials come from the operator's command, are renewed, and have no fallback."""

import asyncio
import json
import time
from datetime import UTC, datetime
from types import SimpleNamespace

import httpx
import pytest

from kinmul.errors import Unavailable
from kinmul.net.policy import TryAgain
from kinmul.store import credentials, keys, signatures
from kinmul.store.client import Store
from tests.buckets.mock import config_for, serving
from tests.store.signed import download_urls, upload_urls
from tests.waiting import wait_until

KEY = keys.staged("cohort", 0)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=time.time())
    monkeypatch.setattr(credentials, "time", SimpleNamespace(time=lambda: clock.now))
    return clock


def issue(path, name, until):
    fields = {"AccessKeyId": name, "SecretAccessKey": f"secret-{name}", "SessionToken": f"{name}+/="}
    ending = datetime.fromtimestamp(until, UTC).isoformat()
    path.write_text(json.dumps({"Version": 1, **fields, "Expiration": ending}))


def with_command(url, *command):
    return config_for(url, f"external.store_credentials_command={json.dumps(list(map(str, command)))}")


async def signers(store, s3):
    """Whose token and secret are behind a node's own request, a signed upload and a signed download."""
    s3.heard.clear()
    await store.put("probes/a", b"?")
    httpx.put(upload_urls(store, [(KEY, 1)], 60)[0][0], content=b"?", trust_env=False)
    httpx.get((await download_urls(store, [KEY], 60))[0][0], trust_env=False)
    names = set()
    for request in s3.heard:
        headers = {name.lower(): value for name, value in request.headers.items()}
        token = headers.get("x-amz-security-token") or httpx.URL(request.path).params["X-Amz-Security-Token"]
        names.add(name := token.removesuffix("+/="))
        assert signatures.signed_until(f"secret-{name}", request.command, request.path, headers)
    return names


async def test_keys_are_renewed_before_they_end_and_outlast_a_failed_renewal(tmp_path, clock, caplog):
    with serving() as s3:
        store = Store(config := with_command(s3.url, "cat", file := tmp_path / "keys.json"))
        issue(file, "first", clock.now + 600)
        assert await signers(store, s3) == {"first"}

        issue(file, "second", clock.now + 1000)
        assert await signers(store, s3) == {"first"}
        clock.now += 400
        wait_until(lambda: credentials.current(config).access_key_id == "second", "the renewal")
        assert await signers(store, s3) == {"second"}

        file.unlink()
        clock.now += 400
        wait_until(lambda: credentials.current(config) and "No such file" in caplog.text, "a failed renewal")
        assert await signers(store, s3) == {"second"}

        clock.now += 400
        with pytest.raises(Unavailable, match="store_credentials_command exited with 1"):
            upload_urls(store, [(KEY, 1)], 60)
        waiting = asyncio.create_task(signers(store, s3))
        issue(file, "third", clock.now + 100_000)
        while not waiting.done():
            clock.now += 1
            await asyncio.sleep(0.05)
        assert await waiting == {"third"}


@pytest.mark.parametrize(
    ("command", "cause"),
    [
        (["false"], "exited with 1"),
        (["/no/such/program"], "cannot be run"),
        (["echo", "hunter2"], "did not print credentials"),
        (["echo", '{"AccessKeyId": "hunter2"}'], "SecretAccessKey"),
        (
            [
                "echo",
                '{"AccessKeyId": "a", "SecretAccessKey": "hunter2", "Expiration": "2020-01-01T00:00:00Z"}',
            ],
            "expired at 2020",
        ),
    ],
)
async def test_a_command_that_fails_is_named_and_nothing_is_sent_with_other_keys(command, cause):
    with serving() as s3:
        with pytest.raises(TryAgain):
            await credentials.ready(config := with_command(s3.url, *command))
        with pytest.raises(Unavailable, match=f"store_credentials_command.*{cause}") as error:
            await Store(config, deadline_s=0.5).put("probes/a", b"?")
    assert not s3.heard and "hunter2" not in str(error.value)


async def test_the_command_sees_the_aws_variables_that_the_store_ignores(tmp_path, monkeypatch):
    issue(file := tmp_path / "profile", "own", time.time() + 3600)
    monkeypatch.setenv("AWS_CONFIG_FILE", str(file))
    with serving() as s3:
        await Store(config_for(s3.url)).put("probes/a", b"?")
        config = with_command(s3.url, "sh", "-c", 'cat "$AWS_CONFIG_FILE"')
        assert await signers(Store(config), s3) == {"own"}
