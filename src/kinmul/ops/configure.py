"""Making, changing and saving a cluster's configuration."""

import secrets
import tomllib
from collections.abc import Iterable
from pathlib import Path

import msgspec

from kinmul.config import BadSetting, Config, Node, Role, Secrets, parse, require_in_range
from kinmul.supervision.children import NodeFailed
from kinmul.supervision.private_files import save_config

LOOPBACK = "127.0.0.1"


def fresh(nodes: Iterable[Node]) -> Config:
    """A new cluster of these nodes, with secrets of its own."""
    made = Secrets(
        admin_token=secrets.token_hex(24),
        ray_token=secrets.token_hex(32),
        pool_key=secrets.token_hex(32),
        ledger_password=secrets.token_hex(24),
        ceph_key=secrets.token_hex(32),
        store_access_key=secrets.token_hex(10),
        store_secret_key=secrets.token_hex(20),
    )
    return Config(cluster_id=secrets.token_hex(8), nodes=tuple(nodes), secrets=made)


def node_name(role: Role, index: int) -> str:
    return f"{role}-{index:03d}" if role == "worker" else f"{role}-{index}"


def with_settings(config: Config, settings: Iterable[str]) -> Config:
    """Applies assignments such as `policy.quota_bytes=1000000`, whose values are TOML or plain text."""
    for setting in settings:
        path, equals, text = setting.partition("=")
        *sections, key = path.strip().split(".")
        if not equals or len(sections) > 1:
            raise NodeFailed(f"--set {path} is not of the form SECTION.KEY=VALUE")
        whole = msgspec.to_builtins(config)
        try:
            (whole.setdefault(sections[0], {}) if sections else whole)[key] = _value(text)
            config = parse(whole)
        except (TypeError, BadSetting) as error:
            raise NodeFailed(f"--set {path}: {error}; docs/settings.md lists the settings") from None
    return config


def _value(text: str) -> object:
    try:
        value = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        return text
    return int(value) if isinstance(value, float) and value.is_integer() else value  # allows 1e9 bytes


def save_with_pool(config: Config, path: Path) -> None:
    """Saves the whole at `path`, and beside it the part that heads and workers get."""
    require_in_range(config)
    save_config(config, path)
    save_config(config.for_pool(), pool_path(path))


def pool_path(path: Path) -> Path:
    return path.with_suffix(".pool.toml")
