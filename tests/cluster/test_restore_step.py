"""The manual's command for starting one server after a restore."""

import re
import subprocess
from pathlib import Path

import pytest

from tests.cluster.test_up import SWINGWATCH, free_port

MANUAL = Path(__file__).parents[2] / "docs" / "deployment.md"


@pytest.mark.slow
def test_uw27_the_manuals_step_starts_a_folder_of_real_pmus(tmp_path):
    stream = f'host = "127.0.0.1", port = {free_port()}, idcode = 1'
    (tmp_path / "FILE").write_text(f"[[areas]]\nid = 0\nstreams = [{{ {stream} }}]")
    (step,) = re.findall("restore into a new folder, and run `(.+?)`", MANUAL.read_text())
    for line in ("up --dir FOLDER --streams FILE", step):
        command = [*SWINGWATCH, *line.split(), f"--port={free_port()}", "--duration=0"]
        assert subprocess.run(command, cwd=tmp_path).returncode == 0, line
