"""N366: only the settings decide where and how a node calls the store."""

import pytest

from kinmul.store import versions
from kinmul.store.client import Store
from tests.buckets.mock import config_for, serving
from tests.store.signed import download_urls


async def use(config):
    store = Store(config, deadline_s=20)
    await store.put("probes/a", b"?")
    assert await versions.problem(config, config.store_urls) == ""
    return (await download_urls(store, ["probes/a"], 60))[0][0]


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
@pytest.mark.parametrize(
    "name",
    ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_PROXY_URL", "http_proxy", "HTTP_PROXY", "ALL_PROXY"],
)
async def test_no_variable_leads_requests_elsewhere(monkeypatch, name, host):
    for each in "no_proxy", "http_proxy", "all_proxy":
        monkeypatch.delenv(each, raising=False)
        monkeypatch.delenv(each.upper(), raising=False)
    with serving() as own, serving() as other:
        monkeypatch.setenv(name, other.url)
        url = f"http://{host}:{own.server_port}"
        assert (await use(config_for(url))).startswith(f"{url}/kinmul/")
    assert own.heard and not other.heard


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("AWS_SESSION_TOKEN", "dummytoken"),
        ("AWS_SKIP_SIGNATURE", "true"),
        ("AWS_SERVER_SIDE_ENCRYPTION", "aws:kms"),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true"),
        ("AWS_REQUEST_PAYER", "true"),
    ],
)
async def test_no_variable_changes_a_request(monkeypatch, name, value):
    async def requests():
        with serving() as own:
            await use(config_for(own.url))
        return {(each.command, each.path.partition("?")[0], *sorted(each.headers)) for each in own.heard}

    plain = await requests()
    monkeypatch.setenv(name, value)
    assert await requests() == plain


async def test_a_proxy_in_the_settings_carries_every_request(monkeypatch):
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    with serving() as own, serving() as proxy:
        await use(config_for(own.url, f"external.store_proxy={proxy.url}"))
    assert not own.heard and all(each.path.startswith(own.url) for each in proxy.heard)
