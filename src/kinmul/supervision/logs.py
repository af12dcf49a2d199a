"""Logs as lines of JSON, in files of bounded size."""

import datetime
import json
import logging
import logging.handlers
import sys
from pathlib import Path

from kinmul.supervision.children import LOG_BYTES

FOLDER = Path("logs")  # in the node's directory, where all its processes run

_BUILT_IN = {*vars(logging.makeLogRecord({})), "message", "asctime", "color_message"}


class _JsonLines(logging.Formatter):
    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        """Whatever was passed as `extra`, such as the job's ID, becomes a field."""
        line = {
            "time": datetime.datetime.fromtimestamp(record.created, datetime.UTC).isoformat(
                "T", "milliseconds"
            ),
            "level": record.levelname.lower(),
            "node": self._node,
            "logger": record.name,
            "message": record.getMessage(),
            **{key: value for key, value in vars(record).items() if key not in _BUILT_IN},
        }
        if record.exc_info:
            line["error"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str)


class _BoundedFile(logging.handlers.RotatingFileHandler):
    def shouldRollover(self, record: logging.LogRecord) -> bool:
        """Goes by what has been written. The library would format each record twice, and stat the file."""
        return self.stream is not None and self.stream.tell() >= self.maxBytes


def configure(node: str, name: str, *, echo: bool = False) -> None:
    """Sends this process's records to NAME.jsonl, and with `echo` to stderr as well."""
    FOLDER.mkdir(exist_ok=True)
    file = _BoundedFile(FOLDER / f"{name}.jsonl", maxBytes=LOG_BYTES, backupCount=1)
    handlers: list[logging.Handler] = [file, logging.StreamHandler(sys.stderr)] if echo else [file]
    for handler in handlers:
        handler.setFormatter(_JsonLines(node))
    # Libraries log URLs, signed ones too, below the level of a warning.
    logging.basicConfig(level=logging.WARNING, handlers=handlers, force=True)
    logging.getLogger("kinmul").setLevel(logging.INFO)
