"""The identity of a write."""

import re
import secrets
import time
from dataclasses import dataclass

Argument = bytes | str | int
MAX_TAG_BYTES = 960  # A token has at most 1,024 bytes.


@dataclass(frozen=True)
class Token:
    """Every send of one write must have equal fields. A field of 0 is not sent."""

    id: bytes | str
    issue_time_ms: int = 0
    retention_seconds: int = 0

    def list_arguments(self) -> list[Argument]:
        arguments: list[Argument] = [self.id]
        if self.issue_time_ms:
            arguments += ["ISSUED", self.issue_time_ms]
        if self.retention_seconds:
            arguments += ["RETAIN", self.retention_seconds]
        return arguments


def create_token(key: Argument = b"") -> Token:
    """Returns a unique token whose record is in the bucket of `key`, if a tag can name it."""
    key_bytes = key if isinstance(key, bytes) else str(key).encode()
    match = re.match(rb"[^{]*\{([^}]+)\}", key_bytes)
    tag = match[1] if match else key_bytes
    is_usable = 0 < len(tag) <= MAX_TAG_BYTES and b"}" not in tag
    prefix = b"{%s}" % tag if is_usable else b""
    return Token(prefix + secrets.token_urlsafe(16).encode(), time.time_ns() // 1_000_000)
