"""Fetches tiles for a draft, which must know what each was checked against."""

from kinmul.client.tiles.download import Brought, Download
from kinmul.client.transport.service import ServiceConnection
from kinmul.protocol import bundles, models


class NotingDownload(Download):
    def __init__(self, service: ServiceConnection, outline: models.Outline, name: str) -> None:
        super().__init__(service, outline, name)
        self.listed: dict[int, str] = {}  # the digest of each tile that has been asked for

    def _bring(self, bundle: bundles.Signed) -> Brought:
        self.listed.update(zip(bundle.numbers, bundle.digests, strict=True))
        return super()._bring(bundle)


class EarlyDownload(NotingDownload):
    """Reads while the job runs. Its tiles are checked, but the done job may list others."""

    def _list(self, asked: bundles.Asked) -> bundles.Listing:
        self._is_long = True
        return super()._list(asked.model_copy(update={"early": True}))

    def _alone(self, number: int, digest: str) -> bytes:
        """A tile that its bundle did not bring comes without bytes. Nothing waits for it, or reports it."""
        return b""
