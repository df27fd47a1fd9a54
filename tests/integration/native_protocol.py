"""A minimal client of the native protocol (docs/formats.md), for requests that no library sends."""

import enum
import secrets
import socket
import struct
from collections.abc import Iterator
from typing import Self

from harness import LOOPBACK

WIRE_VERSION = 1
NO_NODE = 65_535
FRAME_HEADER = struct.Struct("<IB")


class MessageType(enum.IntEnum):
    HELLO = 1
    REFUSAL = 2
    STATUS_REQUEST = 14
    STATUS_REPLY = 15
    REQUEST = 17
    REPLY = 18
    CONTROL = 40


class OpCode(enum.IntEnum):
    GET = 0
    SET = 14
    INCREMENT = 16


class ReplyCode(enum.IntEnum):
    OK = 0
    CONFLICT = 1
    CHECK_FAILED = 2
    INVALID = 3
    WRONG_ROUTE = 4
    UNAVAILABLE = 5
    OVERLOADED = 6
    UNKNOWN = 7


def encode_fields(*fields: int | bytes) -> bytes:
    output = bytearray()
    for field in fields:
        number = len(field) if isinstance(field, bytes) else field
        while number >= 0x80:
            output.append(number & 0x7F | 0x80)
            number >>= 7
        output.append(number)
        output += field if isinstance(field, bytes) else b""
    return bytes(output)


def read_varint(payload: Iterator[int]) -> int:
    number = shift = 0
    while (byte := next(payload)) >= 0x80:
        number |= (byte & 0x7F) << shift
        shift += 7
    return number | byte << shift


def read_string(payload: Iterator[int]) -> bytes:
    return bytes(next(payload) for _ in range(read_varint(payload)))


def encode_frame(message_type: int, payload: bytes) -> bytes:
    return FRAME_HEADER.pack(len(payload), message_type) + payload


def encode_hello(wire_version: int = WIRE_VERSION, cluster_id: int = 0) -> bytes:
    client_id = 1 + secrets.randbits(62)
    fields = encode_fields(wire_version, 0, cluster_id, b"", NO_NODE, NO_NODE, client_id, 1, 0)
    return encode_frame(MessageType.HELLO, fields)


def encode_operation(code: OpCode, key: str, value: bytes = b"", number: int = 0) -> bytes:
    return encode_fields(code, 0, key.encode(), b"", value, number << 1 ^ number >> 63)


def encode_request(bucket: int, epoch: int, operations: list[bytes]) -> bytes:
    body = encode_fields(len(operations)) + b"".join(operations)
    request_id = 1 + secrets.randbits(62)
    kind = mode = 0  # RequestKind::kExecute and ExecuteMode::kPlain.
    header = encode_fields(request_id, kind, bucket, epoch, mode)
    return encode_frame(MessageType.REQUEST, header + body)


class NativeConnection:
    def __init__(self, port: int, send_hello: bool = True) -> None:
        self.socket = socket.create_connection((LOOPBACK, port), timeout=30)
        self.input = self.socket.makefile("rb")
        if send_hello:
            self.socket.sendall(encode_hello())
            self.read_frame(MessageType.HELLO)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.input.close()
        self.socket.close()

    def read_frame(self, expected_type: MessageType) -> Iterator[int]:
        size, message_type = FRAME_HEADER.unpack(self.input.read(FRAME_HEADER.size))
        payload = self.input.read(size)
        assert message_type == expected_type, f"type {message_type}: {payload!r}"
        return iter(payload)

    def read_reply_code(self) -> ReplyCode:
        payload = self.read_frame(MessageType.REPLY)
        read_varint(payload)
        return ReplyCode(read_varint(payload))

    def execute_request(self, bucket: int, epoch: int, operations: list[bytes]) -> ReplyCode:
        self.socket.sendall(encode_request(bucket, epoch, operations))
        return self.read_reply_code()

    def fetch_gauges(self) -> dict[str, int]:
        self.socket.sendall(encode_frame(MessageType.STATUS_REQUEST, b""))
        payload = self.read_frame(MessageType.STATUS_REPLY)
        _node, _incarnation, _is_ready, controller_count = (read_varint(payload) for _ in range(4))
        for _ in range(controller_count):
            read_string(payload)
        gauge_count = read_varint(payload)
        return {read_string(payload).decode(): read_varint(payload) for _ in range(gauge_count)}
