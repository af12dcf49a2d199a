"""Keeps uploads from an operator's bucket that has versions, and so could never erase them."""

import time

from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.store import versions

TRUSTED_S = 60  # an operator may switch versioning on at any time


class UploadGuard:
    """Keeps a coordinator from signing uploads unless the store has lately been seen to be safe."""

    def __init__(self) -> None:
        self._trusted_until = 0.0

    async def require_safe(self, config: Config) -> None:
        if time.monotonic() < self._trusted_until:
            return
        if found := await versions.problem(config, config.store_urls):
            raise Unavailable(f"uploads are switched off: {found}")
        self._trusted_until = time.monotonic() + TRUSTED_S
