"""Patroni's configuration, and its keys in etcd."""

import json
import shlex
import sys
from pathlib import Path

from kinmul.bundled.postgres import erasing
from kinmul.bundled.postgres import server as postgres
from kinmul.bundled.postgres.etcd import Etcd
from kinmul.bundled.postgres.server import Server
from kinmul.config import Config
from kinmul.ledger.connect import SUPERUSER
from kinmul.net.tls import for_ledger
from kinmul.supervision.credentials import Credentials
from kinmul.supervision.private_files import write_private

PREFIX = "/kinmul/ledger/"
CONFIG_KEY = PREFIX + "config"
HISTORY_KEY = PREFIX + "history"  # the timelines so far
LEADER_KEY = PREFIX + "leader"
_FAILOVER_KEY = PREFIX + "failover"


def shared_settings(config: Config) -> dict[str, object]:
    return {
        "ttl": 20,
        "loop_wait": 1,
        "retry_timeout": 6,
        "primary_start_timeout": 20,
        "check_timeline": True,
        # The primary's last position includes what no standby confirmed; `promotion` judges the lag.
        "maximum_lag_on_failover": 1 << 62,
        "postgresql": {
            "use_pg_rewind": False,  # it overwrites the data in place; see `copying`
            "use_slots": False,  # a slot would fill the primary's disk for a standby that is gone
            "parameters": {
                "max_connections": postgres.MAX_CONNECTIONS,
                "wal_keep_size": f"{16 * erasing.kept_segments(config)}MB",
            },
        },
    }


def leader(etcd: Etcd) -> str | None:
    """The node that is the primary, or is about to be."""
    return etcd.read(LEADER_KEY).get("")


def hand_over(etcd: Etcd, leader: str, successor: str) -> bool:
    """Gives up the leader's lock and nominates a successor, in one transaction.

    A leader that saw the nomination would first shut down. As a standby with followers ahead of it, it would
    then wait for them for ever.
    """
    nomination = json.dumps({"member": successor})
    return etcd.swap({LEADER_KEY: leader, _FAILOVER_KEY: None}, {LEADER_KEY: None, _FAILOVER_KEY: nomination})


def depose(etcd: Etcd, leader: str, unless: str) -> bool:
    """Frees the leader's lock, unless that key exists.

    The standbys are told whom they replace, or each would first wait 2 s for a frozen leader's opinion.
    """
    notice = json.dumps({"leader": leader})
    return etcd.swap({LEADER_KEY: leader, unless: None}, {LEADER_KEY: None, _FAILOVER_KEY: notice})


def configure(server: Server, credentials: Credentials, etcd: Etcd) -> Path:
    """Writes the node's file. It has no `bootstrap` section, so Patroni can never start an empty ledger."""
    node, files = server.node, credentials
    api = f"{node.host}:{node.port + 1}"
    whole = {
        "namespace": "/kinmul/",
        "scope": "ledger",
        "name": node.name,
        "restapi": {
            "listen": api,
            "connect_address": api,
            "cafile": files.authority,
            "certfile": files.certificate,
            "keyfile": files.key,
            "verify_client": "required",
        },
        "ctl": {"cacert": files.authority, "certfile": files.certificate, "keyfile": files.key},
        "etcd3": {
            # Patroni does not start unless the first answers, and this one answered last.
            "hosts": [f"{member.host}:{member.port}" for member in etcd.members],
            "use_proxies": True,  # keeps to this list, which etcd's own shrinks from while a member rejoins
            "protocol": "https",
            "cacert": files.authority,
            "cert": files.certificate,
            "key": files.key,
        },
        "watchdog": {"mode": "off"},
        "log": {"deduplicate_heartbeat_logs": True},
        "postgresql": _postgresql(server),
    }
    path = server.directory / "patroni.yml"
    write_private(path, json.dumps(whole, indent=2))
    return path


def account(server: Server) -> dict[str, str]:
    """How this node logs in to the others. Also writes the file that it names."""
    login = {"username": SUPERUSER, "password": server.config.secrets.ledger_password}
    if tls := for_ledger(server.config):
        write_private(authority := server.directory / "authority.crt", tls.authority)
        login |= {"sslmode": "verify-ca", "sslrootcert": str(authority)}
    return login


def _postgresql(server: Server) -> dict[str, object]:
    config, node = server.config, server.node
    names = [f'"{replica.name}"' for replica in config.nodes_of("ledger")]
    script = [sys.executable, "-m", "kinmul.bundled.postgres.promotion", str(server.directory), node.name]
    return {
        "listen": f"{node.host}:{node.port}",
        "connect_address": f"{node.host}:{node.port}",
        "data_dir": str(server.data),
        "bin_dir": str(postgres.programs(config)),
        "pgpass": str(server.directory / "pgpass"),
        "authentication": dict.fromkeys(("superuser", "replication"), account(server)),
        "pre_promote": shlex.join(script),
        # The supervisor copies the data. Patroni's own way would write straight into the data folder.
        "use_pg_rewind": False,  # here too, since a node of an earlier release may write the shared settings
        "create_replica_methods": ["never"],
        "never": {"command": "false", "no_params": True, "keep_data": True},
        "parameters": {
            **server.settings(),
            # A majority, with the primary. Patroni's synchronous mode would leave it empty at first.
            "synchronous_standby_names": f"ANY {len(names) // 2} ({', '.join(names)})",
            "wal_retrieve_retry_interval": "500ms",
            "wal_receiver_status_interval": "1s",
            "wal_sender_timeout": "10s",
            "wal_receiver_timeout": "10s",
        },
    }
