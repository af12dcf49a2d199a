"""How a coordinator without TLS shows that it is one, before it is sent the administrator's token.

Any account of a machine can listen on a free port. So each connection begins with a challenge, which only a
holder of that token can answer.
"""

import hmac
import ipaddress
from collections.abc import Sequence
from typing import Any

CHALLENGE, PROOF = "kinmul-challenge", "kinmul-proof"  # headers of `GET /healthz` and of its answer


def answer(token: str, challenge: str, client: Sequence[Any], server: Sequence[Any]) -> str:
    """It names the connection's ends, so an impostor gains nothing by passing the challenge on.

    The address of a caller on another machine is left out, since a router may have changed it.
    """
    is_local = client[0] == server[0] or ipaddress.ip_address(client[0]).is_loopback
    ends = [*server[:2], *(client[:2] if is_local else ())]
    return hmac.digest(token.encode(), f"coordinator {ends} {challenge}".encode(), "sha256").hex()
