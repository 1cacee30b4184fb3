"""Liars against the alarms of a running cluster."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).parent


@pytest.mark.slow
def test_liars_neither_invent_an_alarm_by_their_votes_nor_hide_one_by_moving_its_swing(tmp_path):
    paths = os.pathsep.join(map(str, [HERE.parents[1], HERE.parents[2]]))
    command = [sys.executable, HERE / "scripted_cluster.py", tmp_path]
    environment = os.environ | {"PYTHONPATH": paths}
    done = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True, timeout=150)
    alarms = [each["alarm"] for each in json.loads(done.stdout)["events"]]
    of_swings = {(a["kind"], a["level"], *a["areas"]) for a in alarms if a["frequency_hz"]}
    assert of_swings == {("unconfirmed", "alert", 11), ("unconfirmed", "alert", 12)}
