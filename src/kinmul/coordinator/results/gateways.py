"""The gateways to which a coordinator sends its users."""

from collections.abc import Callable, Sequence

from kinmul.config import Config, Node
from kinmul.gateway import signing
from kinmul.ledger.records.segments import Segments
from kinmul.protocol import models


class Gateways:
    def __init__(
        self,
        config: Config,
        node: Node,
        node_start: str,
        segments: Segments,
        is_silent: Callable[[str], bool],
    ) -> None:
        self._is_silent = is_silent
        self._config, self._node, self._node_start, self._segments = config, node, node_start, segments
        self._own = signing.Signer(config, node_start)
        self._others: dict[Node, signing.Signer] = {}

    async def refresh(self) -> None:
        """Tells the other coordinators how to sign for this one's gateway, and learns the same of theirs."""
        starts = await self._segments.announce_gateway(self._node.name, self._node_start)
        self._others = {
            node: signing.Signer(self._config, starts[node.name])
            for node in self._config.gateways
            if node.name != self._node.name and node.name in starts
        }

    def addresses(self, host: str | None) -> list[str]:
        """Of all gateways, for a user who reached this coordinator as `host`."""
        listed = [signing.address(self._config, node) for node in self._config.gateways]
        return list(dict.fromkeys([*self._signers(host), *listed]))

    def urls(self, paths: Sequence[str], user: str, host: str | None) -> list[list[str]]:
        """For each path, a signed URL at every gateway but a silent coordinator's. This node's is first."""
        signers = self._signers(host).items()
        return [[at + signer.sign(path, user, models.URL_LIFE_S) for at, signer in signers] for path in paths]

    def _signers(self, host: str | None) -> dict[str, signing.Signer]:
        """An operator's own certificate is valid for the name that the user gave, and perhaps no other."""
        config = self._config
        if config.tls and config.tls.api_certificate_file and not config.external.gateway_urls:
            return {signing.address(config, self._node, host): self._own}
        signers = {self._node: self._own, **self._others}
        return {
            signing.address(config, node): signers[node] for node in signers if not self._is_silent(node.name)
        }
