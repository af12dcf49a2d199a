"""Writing files that hold secrets."""

import os
from pathlib import Path

import msgspec
import tomli_w

from kinmul import disks
from kinmul.config import Config


def write_private(path: Path, text: str) -> None:
    """Writes a file that only its owner can read: whole or not at all, and safe from a power cut."""
    draft = path.with_name(f".{path.name}.{os.getpid()}")
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    disks.sync(path.parent)


def save_config(config: Config, path: Path) -> None:
    write_private(path, tomli_w.dumps(msgspec.to_builtins(config), multiline_strings=True))
