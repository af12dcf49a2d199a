"""Mutual TLS among the nodes of one service, which is always on: their inner ports take no other credential.

Every node derives the same authority from a secret of the cluster's, so there is nothing more to hand out.
"""

import hashlib
import ssl
from dataclasses import astuple, dataclass
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.net import certificates
from kinmul.supervision.private_files import write_private


@dataclass(frozen=True)
class Credentials:
    """PEM files. The certificate serves for both ends of a connection."""

    authority: str
    certificate: str
    key: str

    @classmethod
    def within(cls, directory: Path) -> "Credentials":
        return cls(*(str(directory / name) for name in ("peers.crt", "node.crt", "node.key")))

    def context(self, *, server: bool) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(self.authority)
        context.load_cert_chain(self.certificate, self.key)
        return context


def issue(config: Config, node: Node, directory: Path, service: str = "replication") -> Credentials:
    """Each service has an authority of its own. That of etcd and Patroni is "replication"."""
    secret = config.secrets.ceph_key if service == "ceph" else config.secrets.ledger_password
    seed = hashlib.sha256(f"{service} authority {secret}".encode()).digest()
    tls = certificates.new_authority(f"{config.cluster_id} {service}", [node.host], seed=seed)
    files = Credentials.within(directory)
    for path, text in zip(astuple(files), (tls.authority, tls.certificate, tls.key), strict=True):
        write_private(Path(path), text)
    return files
