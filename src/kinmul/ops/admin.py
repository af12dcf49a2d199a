"""An HTTP client for asking one particular coordinator, where `kinmul.connect` would fail over to another."""

import ssl

import httpx

from kinmul.config import Config
from kinmul.net.proof import ChallengingClient


def admin_client(config: Config, timeout_s: float) -> httpx.Client:
    trust = ssl.create_default_context()  # the API may show the operator's own certificate
    if config.tls:
        trust.load_verify_locations(cadata=config.tls.authority)
    headers = {"Authorization": f"Bearer {config.secrets.admin_token}"}
    return ChallengingClient(
        allow_proxy=False, headers=headers, verify=trust, trust_env=False, timeout=timeout_s
    )
