"""A minimal RESP client that keeps reply types, and a proxy that loses one reply."""

import contextlib
import os
import socket
import socketserver
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

NODE_PROJECT = Path(__file__).parent / "node"
# Debian's redis-py predates RESP3 and automatic resends; this variable names a newer one's Python.
RECENT_PYTHON = os.environ.get("PAIRKV_RECENT_PYTHON")


@dataclass(frozen=True)
class Error:
    text: str

    @property
    def prefix(self):
        return self.text.split()[0]


def encode_command(*arguments):
    parts = [each if isinstance(each, bytes) else str(each).encode() for each in arguments]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(p), p) for p in parts)


class RespConnection:
    """Returns str for a status, bytes for a bulk string, and Error for an error."""

    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=30)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.reader.close()
        self.socket.close()

    def read_reply(self):
        line = self.reader.readline()
        if not line:
            raise EOFError
        marker, text = line[:1], line[1:-2].decode()
        if marker in b"+-":
            return text if marker == b"+" else Error(text)
        if marker == b":":
            return int(text)
        if marker == b"_" or text == "-1":
            return None
        if marker in b"$=":
            return self.reader.read(int(text) + 2)[:-2]
        if marker == b"%":
            return {self.read_reply(): self.read_reply() for _ in range(int(text))}
        if marker in b"#,":
            return (marker, text)
        assert marker in b"*~", line
        elements = [self.read_reply() for _ in range(int(text))]
        return elements if marker == b"*" else frozenset(elements)

    def run_pipeline(self, commands):
        self.socket.sendall(b"".join(encode_command(*command) for command in commands))
        return [self.read_reply() for _ in commands]

    def run_command(self, *arguments):
        return self.run_pipeline([arguments])[0]

    def run_transaction(self, *commands):
        return self.run_pipeline([("MULTI",), *commands, ("EXEC",)])[-1]

    def scan_keys(self, *options):
        keys, cursor = [], 0
        while cursor != b"0":
            cursor, page = self.run_command("SCAN", cursor, *options)
            keys += page
        return keys


def get_resp_ports(cluster):
    return [node["resp_port"] for node in cluster.nodes]


def run_node_script(script, *arguments):
    assert (NODE_PROJECT / "node_modules").is_dir(), f"run `npm ci` in {NODE_PROJECT}"
    environment = {**os.environ, "NODE_PATH": str(NODE_PROJECT / "node_modules")}
    return run_program("node", script, *arguments, env=environment)


def run_program(*arguments, **options):
    result = subprocess.run(
        [str(argument) for argument in arguments],
        capture_output=True,
        text=True,
        timeout=120,
        check=False,
        **options,
    )
    sys.stderr.write(result.stderr)
    return result


# Copies replies from the server's socket (first) to the client's (second). Returning closes both.
ReplyForwarder = Callable[[socket.socket, socket.socket], None]


@contextlib.contextmanager
def run_proxy(target_port: int, forward_replies: ReplyForwarder) -> Iterator[int]:
    """Yield the port of a loopback proxy that passes requests to `target_port` unchanged."""

    def run_until_closed(function, source, destination):
        with contextlib.suppress(OSError):
            function(source, destination)
        for each in (source, destination):
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def forward_requests(client, server):
        while data := client.recv(65536):
            server.sendall(data)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", target_port)) as server:
                arguments = (forward_requests, self.request, server)
                thread = threading.Thread(target=run_until_closed, args=arguments)
                thread.start()
                run_until_closed(forward_replies, server, self.request)
                thread.join()

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.02,)).start()
        try:
            yield proxy.server_address[1]
        finally:
            proxy.shutdown()
