import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kinmul.errors import Unavailable
from kinmul.store import upload_guard


async def test_a_bucket_that_loses_its_policy_gets_no_more_uploads(monkeypatch: pytest.MonkeyPatch) -> None:
    guard, config, later = upload_guard.UploadGuard(), SimpleNamespace(store_urls=[]), time.monotonic() + 3600
    monkeypatch.setattr(upload_guard, "problem", AsyncMock(side_effect=["", "it copies"]))
    await guard.require_safe(config)
    monkeypatch.setattr(upload_guard, "time", SimpleNamespace(monotonic=lambda: later), raising=False)
    with pytest.raises(Unavailable, match="it copies"):
        await guard.require_safe(config)
