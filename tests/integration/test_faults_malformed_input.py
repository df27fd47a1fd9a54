"""Malformed input on the native ports gets an explanation, and harms nothing."""

import random

import pytest
from native_protocol import (
    FRAME_HEADER,
    MessageType,
    NativeConnection,
    OpCode,
    ReplyCode,
    encode_fields,
    encode_frame,
    encode_hello,
    encode_operation,
    encode_request,
    read_string,
    read_varint,
)

# Each case is whether a valid Hello comes first, the input, and a part of the expected refusal.
REFUSED_INPUTS = {
    "http": (False, b"GET / HTTP/1.1\r\n\r\n", "native protocol"),
    "resp": (False, b"*1\r\n$4\r\nPING\r\n", "native protocol"),
    "no_hello": (False, encode_request(0, 1, []), "must be a Hello"),
    "truncated_hello": (False, encode_frame(MessageType.HELLO, b"\x01"), "malformed Hello"),
    "future_version": (False, encode_hello(wire_version=99), "version 99"),
    "oversized_frame": (True, FRAME_HEADER.pack(2**32 - 1, MessageType.REQUEST), "exceeds"),
    "unknown_type": (True, encode_frame(200, b""), "type 200"),
    "peer_message": (True, encode_frame(20, b""), "type 20"),
    "endless_varint": (True, encode_frame(MessageType.REQUEST, b"\xff" * 32), "malformed"),
    "bad_protobuf": (True, encode_frame(MessageType.CONTROL, b"\xff" * 32), "malformed"),
}


@pytest.fixture
def guarded_cluster(shared_cluster):
    """Checks afterwards that the data is intact and that every process still answers."""
    shared_cluster.connect().set("canary", "intact")
    yield shared_cluster
    manifest = shared_cluster.read_manifest()
    for process in manifest["nodes"] + manifest["controllers"]:
        with NativeConnection(process["port"]):
            pass
    assert shared_cluster.connect().get("canary") == b"intact"
    shared_cluster.run("verify")


@pytest.mark.parametrize("kind", ["nodes", "controllers"])
@pytest.mark.parametrize("case", REFUSED_INPUTS)
def test_bad_frame_is_refused_with_a_reason(guarded_cluster, kind, case):
    send_hello, data, expected_text = REFUSED_INPUTS[case]
    for process in guarded_cluster.read_manifest()[kind]:
        with NativeConnection(process["port"], send_hello) as connection:
            connection.socket.sendall(data)
            refusal = connection.read_frame(MessageType.REFUSAL)
            read_varint(refusal)
            assert expected_text in read_string(refusal).decode()
            assert connection.input.read() == b""


@pytest.mark.parametrize(
    "bad_operation",
    [
        encode_fields(200, 0, b"canary", b"", b"", 0),
        encode_operation(OpCode.SET, "k" * 2000),
        encode_operation(OpCode.SET, "canary", b"v" * (4 * 2**20 + 1)),
        encode_operation(OpCode.INCREMENT, "canary", number=1),
    ],
    ids=["unknown_code", "large_key", "large_value", "not_an_integer"],
)
def test_invalid_operation_aborts_its_whole_transaction(guarded_cluster, bad_operation):
    route = guarded_cluster.locate_key("canary")
    operations = [encode_operation(OpCode.SET, "canary", b"overwritten"), bad_operation]
    with NativeConnection(guarded_cluster.get_node(route["primary"])["port"]) as connection:
        code = connection.execute_request(route["bucket"], route["epoch"], operations)
    assert code == ReplyCode.INVALID


def test_corrupted_requests_are_answered_or_refused(guarded_cluster):
    route = guarded_cluster.locate_key("scratch")
    port = guarded_cluster.get_node(route["primary"])["port"]
    operations = [encode_operation(code, "scratch", b"1", 1) for code in OpCode]
    generator = random.Random(1)
    for _ in range(300):
        frame = bytearray(encode_request(route["bucket"], route["epoch"], operations))
        frame[-generator.randrange(1, 45)] = generator.randrange(256)
        with NativeConnection(port) as connection:
            connection.socket.sendall(frame)
            _, message_type = FRAME_HEADER.unpack(connection.input.read(FRAME_HEADER.size))
            assert message_type in (MessageType.REPLY, MessageType.REFUSAL)
