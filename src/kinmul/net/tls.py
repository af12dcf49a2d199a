"""TLS for connections between a cluster's nodes, and for its API.

Ray, the workers and the bundled store always use it. In a cluster that has no authority of its own, each node
issues itself a certificate from a key that the nodes share, so there is nothing to hand out.
"""

import ssl
from functools import cache

from kinmul import disks
from kinmul.config import BadSetting, Config, Tls


class PoolContext(ssl.SSLContext):
    credentials: Tls  # that it was made from, for a library that has a TLS of its own


def for_ray(config: Config, host: str = "127.0.0.1") -> Tls:
    """For Ray, the drivers and the workers."""
    return config.pool_tls or _self_issued(config.secrets.pool_key, host)


def for_store(config: Config, host: str = "127.0.0.1") -> Tls:
    """For the bundled store's node at `host`. Its callers need only the authority."""
    return config.tls or _self_issued(f"store {config.secrets.store_secret_key}", host)


def for_ledger(config: Config) -> Tls | None:
    """Returns the ledger's certificates.

    PostgreSQL does without TLS only on loopback. Its callers need only the authority.
    """
    if config.tls or not config.ledger_tls:
        return config.tls
    return _self_issued(f"ledger {config.secrets.ledger_password}", "127.0.0.1")


def pool_context(config: Config, *, server: bool = False) -> PoolContext:
    """Trusts any worker, head or coordinator at any address: the pool's authority signs for nobody else."""
    return _mutual(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT, for_ray(config))


def gateway_trust(config: Config) -> PoolContext:
    """Returns the context for a worker's calls to the gateways.

    A gateway without a certificate of its own shows the pool's.
    """
    if config.tls is None:
        return pool_context(config)
    trust = PoolContext(ssl.PROTOCOL_TLS_CLIENT)
    trust.load_default_certs()  # it may show the operator's own
    trust.load_verify_locations(cadata=config.tls.authority)
    return trust


def api_context(config: Config, host: str) -> ssl.SSLContext | None:
    """For the API and the gateway of the node at `host`. Callers show a token instead of a certificate.

    The cluster's own nodes call it as `host`. If the operator's certificate lacks that name, as a public one
    lacks an inner name, then whoever calls under that name gets the cluster's.
    """
    if config.tls is None:
        return None
    _present(clusters := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), config.tls)
    if not config.tls.api_certificate_file:
        return clusters
    from kinmul.net.certificates import is_address, is_valid_for  # 10 MB that other clusters do not need

    def choose(connection: ssl.SSLSocket | ssl.SSLObject, name: str | None, _: object) -> None:
        if name.lower() == host.lower() if name else is_address(host):  # no caller names an address
            connection.context = clusters

    operators = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    operators.load_cert_chain(config.tls.api_certificate_file, config.tls.api_key_file or None)
    if not is_valid_for(config.tls.api_certificate_file, host):
        operators.set_servername_callback(choose)
    return operators


def require_public_gateways(config: Config) -> None:
    """Refuses a certificate under which a user could reach only the gateway of the coordinator called."""
    own = config.tls and not config.external.gateway_urls and config.tls.api_certificate_file
    if not (own and config.gateways[1:]):
        return
    from kinmul.net.certificates import is_valid_for

    if not any(is_valid_for(own, each.host) for each in config.gateways):
        raise BadSetting(
            f"{own} names none of the gateways' hosts, so transfers would depend on one gateway; give "
            "their public addresses in external.gateway_urls"
        )


@cache
def _self_issued(secret: str, host: str) -> Tls:
    from kinmul.net.certificates import from_secret  # 10 MB that a node with a certificate does not need

    return from_secret(secret, host)


def _mutual(side: ssl._SSLMethod, tls: Tls) -> PoolContext:
    context = PoolContext(side)
    context.credentials = tls
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # The curve of the certificates. A machine that prefers P-384 spends three times as much on a handshake.
    context.set_ecdh_curve("prime256v1")
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=tls.authority)
    _present(context, tls)
    return context


def _present(context: ssl.SSLContext, tls: Tls) -> None:
    """`ssl` loads keys only from files. This one never touches a disk."""
    with open(disks.memory_file((tls.key + tls.certificate).encode())) as file:
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
