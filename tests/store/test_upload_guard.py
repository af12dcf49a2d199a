import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kinmul.errors import Unavailable
from kinmul.store import upload_guard


async def test_a_bucket_that_gets_versions_gets_no_more_uploads(monkeypatch: pytest.MonkeyPatch) -> None:
    guard, config, later = upload_guard.UploadGuard(), SimpleNamespace(store_urls=[]), time.monotonic() + 3600
    monkeypatch.setattr(upload_guard.versions, "problem", AsyncMock(side_effect=["", "versioning"]))
    await guard.require_safe(config)
    monkeypatch.setattr(upload_guard, "time", SimpleNamespace(monotonic=lambda: later), raising=False)
    with pytest.raises(Unavailable, match="versioning"):
        await guard.require_safe(config)
