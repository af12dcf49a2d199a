"""Patroni's configuration, and its keys in etcd."""

import json
import shlex
import sys
from pathlib import Path

from kinmul.config import Config
from kinmul.launch import postgres
from kinmul.launch.configure import write_private
from kinmul.launch.postgres import Server
from kinmul.launch.replication.credentials import Credentials
from kinmul.launch.replication.etcd import Etcd
from kinmul.ledger.connect import SUPERUSER

PREFIX = "/kinmul/ledger/"
CONFIG_KEY = PREFIX + "config"
HISTORY_KEY = PREFIX + "history"  # the timelines so far
LEADER_KEY = PREFIX + "leader"

SHARED_SETTINGS = {
    "ttl": 20,
    "loop_wait": 1,
    "retry_timeout": 6,
    "primary_start_timeout": 20,
    "check_timeline": True,
    # The primary's last position includes what no standby confirmed; `promotion` judges the lag.
    "maximum_lag_on_failover": 1 << 62,
    "postgresql": {
        "use_pg_rewind": True,
        "use_slots": False,  # a slot would fill the primary's disk for a standby that is gone
        "parameters": {"max_connections": postgres.MAX_CONNECTIONS, "wal_keep_size": "512MB"},
    },
}


def standbys_needed(config: Config) -> int:
    """With the primary they make a majority, which every commit waits for."""
    return len(config.nodes_of("ledger")) // 2


def leader(etcd: Etcd) -> str | None:
    """The node that is the primary, or is about to be."""
    return etcd.read(LEADER_KEY).get("")


def make_way(etcd: Etcd, leader: str, successor: str) -> bool:
    """In one step: a leader that saw the nomination would shut down first, and as a standby with followers
    ahead of it would wait for them for ever."""
    return etcd.delete_if(
        LEADER_KEY, leader, absent=PREFIX + "failover", put_instead=json.dumps({"member": successor})
    )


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


def _postgresql(server: Server) -> dict[str, object]:
    config, node = server.config, server.node
    account = {"username": SUPERUSER, "password": config.secrets.ledger_password}
    if config.tls:
        write_private(authority := server.directory / "authority.crt", config.tls.authority)
        account |= {"sslmode": "verify-ca", "sslrootcert": str(authority)}
    names = ", ".join(f'"{replica.name}"' for replica in config.nodes_of("ledger"))
    gate = [sys.executable, "-m", "kinmul.launch.replication.promotion", str(server.directory), node.name]
    return {
        "listen": f"{node.host}:{node.port}",
        "connect_address": f"{node.host}:{node.port}",
        "data_dir": str(server.data),
        "bin_dir": str(postgres.programs(config)),
        "pgpass": str(server.directory / "pgpass"),
        "authentication": {"superuser": account, "replication": account},
        "pre_promote": shlex.join(gate),
        "remove_data_directory_on_rewind_failure": True,
        "remove_data_directory_on_diverged_timelines": True,
        "basebackup": {"checkpoint": "fast"},
        "parameters": {
            **server.settings(),
            # Fixed, where Patroni's synchronous mode would leave it empty after a bootstrap.
            "synchronous_standby_names": f"ANY {standbys_needed(config)} ({names})",
            "wal_retrieve_retry_interval": "500ms",
            "wal_receiver_status_interval": "1s",
            "wal_sender_timeout": "10s",
            "wal_receiver_timeout": "10s",
        },
    }
