"""Mutual TLS for etcd and Patroni, which is always on: etcd's peer port has no other kind of credential.

Every node derives the same authority from the ledger's password, so there is nothing more to hand out.
"""

import datetime
import hashlib
import ssl
from dataclasses import dataclass
from ipaddress import ip_address
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from kinmul.config import Config, Node
from kinmul.launch.configure import write_private

_VALID = datetime.datetime(2000, 1, 1), datetime.datetime(2200, 1, 1)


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


def issue(config: Config, node: Node, directory: Path) -> Credentials:
    seed = hashlib.sha256(f"replication authority {config.secrets.ledger_password}".encode()).digest()
    signer = ec.derive_private_key(int.from_bytes(seed[:31]), ec.SECP256R1())
    issuer = f"kinmul {config.cluster_id} replication"
    key = ec.generate_private_key(ec.SECP256R1())
    # etcd's JSON gateway calls its own gRPC port, by loopback.
    addresses = x509.SubjectAlternativeName([_address(host) for host in {node.host, "127.0.0.1"}])
    authority = _draft(issuer, issuer, signer).add_extension(x509.BasicConstraints(True, 0), critical=True)
    certificate = _draft(node.name, issuer, key).add_extension(addresses, critical=False)

    files, pem = Credentials.within(directory), serialization.Encoding.PEM
    for path, draft in ((files.authority, authority), (files.certificate, certificate)):
        write_private(Path(path), draft.sign(signer, hashes.SHA256()).public_bytes(pem).decode())
    secret = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    write_private(Path(files.key), secret.decode())
    return files


def _draft(subject: str, issuer: str, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        issuer_name=x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, issuer)]),
        subject_name=x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, subject)]),
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=_VALID[0],
        not_valid_after=_VALID[1],
    )


def _address(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ip_address(host))
    except ValueError:
        return x509.DNSName(host)
