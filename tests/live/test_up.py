import json
import os
import signal
import subprocess
from collections import Counter

import psutil
from support.waiting import wait_until

from bench.scoring import judge_records
from drill import SWINGWATCH
from swingwatch.events.lines import COLUMNS
from swingwatch.simulator.setup import load_simulation


def test_the_true_modes_reach_the_terminal(cluster, published):
    records = [item.record for item in published if item.record.version == 1]
    score = judge_records(load_simulation(cluster.root), records[-2:])
    assert score.counts["right"] >= 2, score.failures
    assert score.counts["misleading"] == 0, score.failures
    weakest = min(records[-1].modes, key=lambda mode: mode.damping_pct)
    figure = f"{weakest.frequency_hz:.2f} Hz {weakest.damping_pct:.1f}%"
    wait_until(lambda: figure in cluster.output.read_text())
    assert max(map(len, cluster.output.read_text().splitlines())) <= COLUMNS


def test_status_names_every_process_and_both_leaders(cluster):
    command = [*SWINGWATCH, "status", f"--dir={cluster.root}", "--json"]
    nodes = json.loads(subprocess.check_output(command))["nodes"]
    roles = {"area": 20, "coordinator": 3, "ledger": 3, "store": 4, "gateway": 2, "sensors": 1}
    assert Counter(node["role"] for node in nodes) == roles
    assert sorted(node["role"] for node in nodes if node["leader"]) == ["coordinator", "ledger"]
    for node in nodes:
        name = psutil.Process(node["pid"]).name()
        assert name.startswith("etcd") if node["role"] == "ledger" else name == node["name"]
    first_gateway = next(node for node in nodes if node["role"] == "gateway")
    assert first_gateway["url"] == f"http://127.0.0.1:{cluster.port}"


def test_a_killed_node_comes_back(cluster, published):
    os.kill(pid := cluster.pid("area-3"), signal.SIGKILL)
    wait_until(lambda: cluster.pid("area-3") not in (None, pid))
    assert "area-3 ended" in cluster.errors.read_text()


def test_a_folder_in_use_is_refused(cluster):
    second = subprocess.run([*SWINGWATCH, "up", f"--dir={cluster.root}"], capture_output=True)
    assert second.returncode == 1
    assert second.stderr.decode().endswith(f"already in use by process {cluster.process.pid}\n")
