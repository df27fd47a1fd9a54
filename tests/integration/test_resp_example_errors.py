"""An example reports "not applied" only for a failed check."""

import pytest
from resp_support import run_proxy
from test_resp_examples import run_example


@pytest.mark.parametrize("language", ["python", "node", "go"])
def test_an_unexpected_error_is_no_definite_answer(resp_port, language, tmp_path):
    def forward_replies(server, client):
        while data := server.recv(65536):
            client.sendall(data.replace(b"-CHECKFAILED", b"-NOPERM"))

    with run_proxy(resp_port, forward_replies) as port:
        result = run_example(language, port, language, tmp_path)
    assert (result.returncode, result.stdout) == (2, "unknown\n")
