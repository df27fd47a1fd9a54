"""A process of update_client.cc, which calls Client::Update of the C++ library."""

import socket
import subprocess

from resp_connection import Reply

ERROR_BY_OUTCOME = {"conflict": "TRYAGAIN", "unavailable": "TRYAGAIN", "unknown": "UNKNOWN"}


class UpdateConnection:
    """Every method raises OSError after a timeout or the end of the process."""

    def __init__(self, command: list[str], timeout: float) -> None:
        self.socket, child_socket = socket.socketpair()
        with child_socket:
            descriptor = child_socket.fileno()
            self.process = subprocess.Popen(command, stdin=descriptor, stdout=descriptor)
        self.socket.settimeout(timeout)
        self.input = self.socket.makefile("r")
        try:
            self.read_line()
        except OSError:
            self.close()
            raise

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        self.input.close()
        self.socket.close()

    def read_line(self) -> str:
        line = self.input.readline()
        if not line.endswith("\n"):
            raise ConnectionError("the update client exited")
        return line[:-1]

    def update_lists(self, keys: list[str], append_count: int, element: str) -> tuple[str, Reply]:
        """Returns the final element, and the reply of a MULTI with such APPENDs and GETs."""
        self.socket.sendall(f"{element} {append_count} {' '.join(keys)}\n".encode())
        outcome, element, *values = self.read_line().split(",")
        if outcome != "committed":
            return element, {"error": ERROR_BY_OUTCOME.get(outcome, outcome)}
        lengths = [len(value + element) for value in values[:append_count]]
        return element, lengths + values[append_count:]
