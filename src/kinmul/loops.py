"""The owner of a background loop."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from kinmul.errors import Refused, Unavailable

log = logging.getLogger(__name__)

RETRY_S = 0.5


async def keep_doing(step: Callable[[], Awaitable[object]]) -> None:
    """Calls `step` again whenever it returns or fails. A failure is logged, and takes nothing else down."""
    while True:
        try:
            await step()
            continue
        except (Unavailable, Refused) as error:
            log.warning("%s is put off: %s", step.__qualname__, error)
        except Exception:
            log.exception("%s failed", step.__qualname__)
        await asyncio.sleep(RETRY_S)
