"""What an intake writes beside an object's bytes, so that they can be traced back to their name."""

from dataclasses import dataclass
from typing import Self
from urllib.parse import quote, unquote

from xxhash import xxh3_64_hexdigest


@dataclass(frozen=True)
class Label:
    began_ns: int
    file_id: str  # the volume server's name for the bytes
    key: str

    def __str__(self) -> str:
        """SeaweedFS's checksum does not cover it, so it has one of its own."""
        text = f"{self.began_ns}-{self.file_id}-{quote(self.key, safe='')}"
        return f"{xxh3_64_hexdigest(text.encode())}-{text}"

    @classmethod
    def parse(cls, text: str) -> Self | None:
        """None if it is damaged, or not ours."""
        try:
            _, began_ns, file_id, key = text.split("-", 3)
            label = cls(int(began_ns), file_id, unquote(key))
        except ValueError:
            return None
        return label if str(label) == text else None
