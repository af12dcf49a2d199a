"""Connections to the bucket. The settings alone decide where they lead, and never the environment."""

import os
import ssl
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from datetime import timedelta
from typing import TYPE_CHECKING, TypeVar

import httpx
from obstore.store import S3Store

from kinmul.config import Config
from kinmul.net import tls
from kinmul.net.addresses import can_bind
from kinmul.net.policy import Attempt, Policy, TryAgain, Unreachable
from kinmul.store import credentials, signatures

if TYPE_CHECKING:
    from obstore.store import ClientConfig, S3Config

T = TypeVar("T")

KEPT = 4
PROBE_S = 10
PROBE_URL_LIFE_S = 600  # as much as two clocks may differ
EVERY_HOST = "*,0.0.0.0/0,::/0"


def connect(
    config: Config, endpoint: str, keys: credentials.Keys | None = None, *, kept: int = KEPT
) -> S3Store:
    """The bucket at one endpoint, with obstore's own retries and timeout out of the policy's way.

    `kept` connections stay open while they are idle. Each further one costs a TLS handshake at its next use.
    """
    options: ClientConfig = {
        "allow_http": endpoint.startswith("http:"),
        "timeout": timedelta(hours=1),
        "pool_idle_timeout": timedelta(seconds=30),
        "pool_max_idle_per_host": str(kept),
        "default_content_type": "application/octet-stream",
        # obstore obeys HTTP_PROXY and its like unless it is given a proxy, if only one that serves no host.
        "proxy_url": config.external.store_proxy or endpoint,
        "proxy_excludes": "" if config.external.store_proxy else EVERY_HOST,
    }
    if authority := authority_of(config):
        options["root_certificate"] = authority
    # Given no keys, obstore would look for some at the machine's metadata address.
    keys = keys or credentials.current(config)
    signing: S3Config = {"access_key_id": keys.access_key_id, "secret_access_key": keys.secret_access_key}
    if keys.session_token:
        signing["session_token"] = keys.session_token
    _hide_aws_variables()
    return S3Store(
        config.bucket,
        config=signing,
        endpoint=config.bucket_url(endpoint),
        virtual_hosted_style_request=True,  # to obstore it means only that the URL already names the bucket
        region=config.external.store_region,
        unsigned_payload=True,  # readers check BLAKE3, so SHA-256 at both ends would buy nothing
        client_options=options,
        retry_config={"max_retries": 0},
    )


@dataclass(frozen=True)
class Endpoint:
    """Sends single requests to the bucket, whose answers the caller judges."""

    http: httpx.AsyncClient
    config: Config
    url: str

    async def send(
        self,
        method: str,
        key: str,
        query: Mapping[str, str] = {},
        signed: Mapping[str, str] = {},
        unsigned: Mapping[str, str] = {},
    ) -> httpx.Response:
        """Uses a signed URL, and sends both kinds of headers. A PUT writes one byte."""
        body = b"?" if method == "PUT" else b""
        signer = signatures.Signer(self.config, self.url, PROBE_URL_LIFE_S)
        url = signer.url(method, key, len(body) or None, signed, **query)
        return await self.http.request(method, url, content=body, headers={**signed, **unsigned})


async def probe(config: Config, endpoints: Sequence[str], ask: Callable[[Endpoint], Awaitable[T]]) -> T:
    """Runs `ask` at the first endpoint that answers. It is for requests that obstore cannot make."""
    trust = ssl.create_default_context(cadata=authority_of(config) or None)
    proxy = config.external.store_proxy or None
    async with httpx.AsyncClient(verify=trust, timeout=None, trust_env=False, proxy=proxy) as http:

        async def send(attempt: Attempt) -> T:
            await credentials.ready(config)
            try:
                return await ask(Endpoint(http, config, attempt.endpoint))
            except httpx.ConnectError as error:
                if "CERTIFICATE_VERIFY_FAILED" in str(error):
                    remedy = "see external.store_authority"
                    raise Unreachable(f"its certificate is not trusted ({error}); {remedy}") from error
                raise Unreachable(f"no connection: {error}") from error
            except httpx.TransportError as error:
                raise TryAgain(type(error).__name__) from error

        policy = Policy("endpoint of the store", min_delay_s=0.1)
        return await policy.call(2 * list(endpoints), send, timeout_s=PROBE_S)


def authority_of(config: Config) -> str:
    """Of the store's certificates. It is empty for an operator's store that the system trusts."""
    return config.external.store_authority if config.external.store_urls else tls.for_store(config).authority


def _hide_aws_variables() -> None:
    """Takes every AWS_* variable from native code. `os.environ` keeps them, for the programs that we start.

    obstore reads dozens of them, has no switch against that, and lets some override its arguments.
    """
    for name in list(os.environ):
        if name.startswith("AWS_"):
            os.unsetenv(name)


def near_endpoints(config: Config) -> set[str]:
    """Returns the endpoints of the bundled store that run on this machine, if its roles share machines."""
    nodes = config.nodes_of("store") if config.shared_machines else ()
    return {url for node, url in zip(nodes, config.store_urls, strict=False) if can_bind(0, node.host)}
