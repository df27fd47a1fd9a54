"""The code of docs/guide.md runs as it is written."""

import os
import re
import sys

from harness import REPOSITORY
from resp_support import run_program


def test_code_of_the_guide_passes_its_assertions(default_settings, cluster, start_gateway):
    guide = (REPOSITORY / "docs/guide.md").read_text()
    source = "".join(re.findall(r"```python\n(.*?)```", guide, re.DOTALL))
    assert "assert " in source
    source = source.replace(":7379", f":{start_gateway(cluster)}")
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY / "clients/python")}
    result = run_program(sys.executable, "-c", source, env=environment)
    assert result.returncode == 0, result.stdout
