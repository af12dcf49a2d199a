"""The keys with which a process signs its requests to the store: fixed ones, or temporary ones that renew.

Temporary ones come from the operator's command, which prints them as AWS's `credential_process` does. There
is no other source, and none to fall back on.
"""

import asyncio
import logging
import math
import os
import subprocess
import threading
import time
from datetime import datetime
from functools import cache
from typing import Annotated

import msgspec

from kinmul.config import Config
from kinmul.errors import Refused, Unavailable
from kinmul.net.policy import POLL_S, Unreachable

COMMAND_S = 30
# Keys are renewed halfway through their life, within these limits. The longer also finds rotated ones.
SOONEST_S, LATEST_S = 1.0, 900.0

log = logging.getLogger(__name__)


class Keys(msgspec.Struct, frozen=True, rename="pascal"):
    access_key_id: str
    secret_access_key: str
    session_token: str | None = None
    expiration: Annotated[datetime, msgspec.Meta(tz=True)] | None = None

    @property
    def left_s(self) -> float:
        return self.expiration.timestamp() - time.time() if self.expiration else math.inf

    def __repr__(self) -> str:
        return "Keys(...)"


def current(config: Config) -> Keys:
    """Keys that are valid now, or else `Unavailable`. It never waits for the command."""
    if renewer := _renewer(config):
        return renewer.current()
    if not config.secrets.store_secret_key:
        raise Refused("unauthorized", "this needs secrets.store_secret_key, which only cluster.toml has")
    return Keys(config.secrets.store_access_key, config.secrets.store_secret_key)


async def ready(config: Config) -> None:
    """Waits until `current` has keys. A failure of the command ends one attempt at a request."""
    while renewer := _renewer(config):
        try:
            renewer.current()
            return
        except Unavailable as error:
            if renewer.failure:
                raise Unreachable(str(error)) from None
        await asyncio.sleep(POLL_S)


class _Renewer:
    """Runs one command in the background whenever its keys are used and due. Valid keys outlast a failure."""

    def __init__(self, command: tuple[str, ...]) -> None:
        self.failure = ""  # of the last run
        self._command, self._due_at = command, 0.0
        self._keys: Keys | None = None
        self._running = threading.Lock()

    def current(self) -> Keys:
        if time.time() >= self._due_at and self._running.acquire(blocking=False):
            threading.Thread(target=self._renew, name="kinmul-credentials", daemon=True).start()
        if (keys := self._keys) and keys.left_s > 0:
            return keys
        raise Unavailable(f"external.store_credentials_command {self.failure or 'has not answered yet'}")

    def _renew(self) -> None:
        try:
            self._keys, self.failure = _run(self._command), ""
        except Unavailable as error:
            self.failure = str(error)
        finally:
            left_s = self._keys.left_s if self._keys else 0
            self._due_at = time.time() + min(max(left_s / 2, SOONEST_S), LATEST_S)
            self._running.release()


_renewer_of = cache(_Renewer)


def _renewer(config: Config) -> _Renewer | None:
    command = config.external.store_credentials_command
    return _renewer_of(command) if command and config.external.store_urls else None


def _run(command: tuple[str, ...]) -> Keys:
    """Researchers may read its errors, so these hold nothing that the command has printed."""
    try:  # `os.environ` still has the AWS_* variables that `connection` hides
        done = subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, timeout=COMMAND_S, env=os.environ
        )
        if done.returncode:
            log.warning("%s gave no credentials: %s", command[0], done.stderr.decode(errors="replace")[-500:])
            raise Unavailable(f"exited with {done.returncode}")
        keys = msgspec.json.decode(done.stdout, type=Keys)
    except OSError as error:
        raise Unavailable(f"cannot be run ({error.strerror})") from None
    except subprocess.TimeoutExpired:
        raise Unavailable(f"did not end in {COMMAND_S} s") from None
    except (msgspec.DecodeError, UnicodeError) as error:
        raise Unavailable(f"did not print credentials as JSON ({error})") from None
    if keys.left_s <= 0:
        raise Unavailable(f"printed credentials that expired at {keys.expiration}")
    return keys
