"""A blocking RESP2 client that never resends, so that the record shows every send."""

import socket
from typing import Any

LOOPBACK = "127.0.0.1"
Command = list[str]
# None, an int, a str, a list of replies, or {"error": text}. All of them are valid JSON.
Reply = Any


def encode_command(command: Command) -> bytes:
    parts = "".join(f"${len(argument)}\r\n{argument}\r\n" for argument in command)
    return f"*{len(command)}\r\n{parts}".encode("latin-1")


class RespConnection:
    """Every method raises OSError after a timeout or a closed connection."""

    def __init__(self, port: int, timeout: float) -> None:
        self.socket = socket.create_connection((LOOPBACK, port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")

    def close(self) -> None:
        self.input.close()
        self.socket.close()

    def send_commands(self, commands: list[Command]) -> None:
        self.socket.sendall(b"".join(map(encode_command, commands)))

    def read_reply(self) -> Reply:
        line = self.input.readline().decode("latin-1")
        if not line.endswith("\r\n") or line == "=99EOF\r\n":
            raise ConnectionError("the connection closed before the end of a reply")
        marker, text = line[0], line[1:-2]
        if marker == "+":
            return text
        if marker == "-":
            return {"error": text}
        number = int(text)
        if marker == ":":
            return number
        if number < 0:
            return None
        if marker == "*":
            return [self.read_reply() for _ in range(number)]
        value = self.input.read(number + 2)
        if len(value) != number + 2:
            raise ConnectionError(f"the connection closed inside a string of {number} bytes")
        return value[:-2].decode("latin-1")
