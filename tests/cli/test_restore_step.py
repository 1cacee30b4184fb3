"""The manual's command for starting one server after a restore."""

import subprocess

import pytest
from support.manual import examples

from tests.cli.test_up import SWINGWATCH, free_port


@pytest.mark.slow
def test_uw27_the_manuals_step_starts_a_folder_of_real_pmus(tmp_path):
    stream = f'host = "127.0.0.1", port = {free_port()}, idcode = 1'
    (tmp_path / "FILE").write_text(f"[[areas]]\nid = 0\nstreams = [{{ {stream} }}]")
    [steps] = examples("recovery.md", "Restore a backup")
    step = steps.splitlines()[-1].removeprefix("swingwatch ")
    for line in ("up --dir FOLDER --streams FILE", step):
        command = [*SWINGWATCH, *line.split(), f"--port={free_port()}", "--duration=0"]
        assert subprocess.run(command, cwd=tmp_path).returncode == 0, line
