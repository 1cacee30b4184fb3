"""The process of one run. It takes a folder with a plan, and leaves the outcome there."""

import logging
import os
import runpy
import sys
import traceback
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

import msgspec

from bench.simulation import tls, workers
from bench.simulation.disk import Disks
from bench.simulation.kernel import Process, kernel
from bench.simulation.network import network
from bench.simulation.plan import Plan
from bench.simulation.runs import HISTORY_FILE, LOG_FILE, OUTCOME_FILE, PLAN_FILE


def _stamp(record: logging.LogRecord) -> bool:
    record.stamp = f"{kernel.now_s:9.3f} {kernel.current.name if kernel.current else ''}"
    return True


def main(root: Path, story_file: str = "", story_name: str = "") -> None:
    plan = msgspec.json.decode((root / PLAN_FILE).read_bytes(), type=Plan)
    (handler := logging.FileHandler(root / LOG_FILE)).addFilter(_stamp)
    logging.basicConfig(level="INFO", format="%(stamp)s: %(message)s", handlers=[handler])
    with ExitStack() as undo:
        kernel.install(plan.seed, undo)
        from bench.simulation.cluster import Cluster, install
        from bench.simulation.trial import Trial
        from drill.observations import HistoryFile

        story = runpy.run_path(story_file)[story_name] if story_file else None
        config, disks = install(root, plan), Disks(root)
        disks.install(undo)
        network.install(undo)
        tls.install(undo)
        workers.install(undo)
        trial = Trial(cluster := Cluster(root, config, disks), plan)
        client = Process("client", cluster.client_machine, partial(trial.run, story))
        kernel.run_until(client.task.done)
    with closing(HistoryFile(root / HISTORY_FILE)) as history:
        for observation in trial.history():
            history.add(observation)
    client.task.result()
    (root / OUTCOME_FILE).write_bytes(msgspec.json.encode(trial.outcome()))


try:
    main(Path(sys.argv[1]), *sys.argv[2:])
except BaseException:
    traceback.print_exc()
    os._exit(1)
os._exit(0)  # the nodes' finalizers would miss their kernel
