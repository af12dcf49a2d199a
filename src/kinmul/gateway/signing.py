"""Signed URLs of gateways. A coordinator signs one for a user who may read or upload.

Each start of a gateway's node has a key of its own. So whoever takes the port of a stopped gateway hears only
URLs that no gateway will ever honour. Workers know too little to make a key.
"""

import hmac
import time
from collections.abc import Mapping, Sequence
from urllib.parse import quote

from blake3 import blake3

from kinmul.config import Config, Node


def address(config: Config, node: Node, host: str | None = None) -> str:
    """Where users reach this node's gateway."""
    proxies = dict(zip(config.gateways, config.external.gateway_urls, strict=False))
    return proxies.get(node, "").rstrip("/") or (
        f"{'https' if config.tls else 'http'}://{host or node.host}:{node.gateway_port}"
    )


def tile_path(table_id: str, segment: int, tile: int) -> str:
    return f"/tables/{table_id}/segments/{segment}/tiles/{tile}"


def tiles_path(table_id: str, segments: Sequence[int], tiles: Sequence[int]) -> str:
    """Of a bundle of these tiles, which lie in these segments."""
    return f"/tables/{table_id}/bundle/" + ",".join(map("{}.{}".format, segments, tiles))


def segments_path(table_id: str, start: int, stop: int) -> str:
    """Of a bundle of the small segments whose first tiles are in this range."""
    return f"/tables/{table_id}/bundle/{start}/{stop}"


def chunk_path(upload_id: str, samples: int, markers: int, chunk: int) -> str:
    return f"/uploads/{upload_id}/{samples}/{markers}/{chunk}"


class Signer:
    def __init__(self, config: Config, node_start: str) -> None:
        secret = f"{config.secrets.admin_token} {node_start}".encode()
        self._key = blake3(secret, derive_key_context="kinmul gateway URLs").digest()
        self._is_plain = not config.tls

    def sign(self, path: str, user: str, seconds: float) -> str:
        """The path with its query. Without TLS, an upload's also has its `proof` as a fragment."""
        expires = str(int(time.time() + seconds))
        signature = self._signature(path, user, expires)
        fragment = f"#{self.proof(signature)}" if self._is_plain and path.startswith("/uploads/") else ""
        return f"{path}?user={quote(user)}&expires={expires}&signature={signature}{fragment}"

    def proof(self, signature: str) -> str:
        """What only this gateway can tell the holder of a URL. See `net/proof.py`."""
        return self._signature("proof", "", signature)

    def user_of(self, path: str, query: Mapping[str, str]) -> str | None:
        """None unless this was signed here, and has not expired."""
        user, expires, offered = (query.get(name, "") for name in ("user", "expires", "signature"))
        right = self._signature(path, user, expires).encode()
        is_signed = hmac.compare_digest(offered.encode(errors="replace"), right)
        return user if is_signed and time.time() <= int(expires) else None

    def _signature(self, path: str, user: str, expires: str) -> str:
        return blake3(ascii((path, user, expires)).encode(), key=self._key).hexdigest(20)
