"""The ambient series of a real cluster, in which a tenth of the areas lie and then a mode falls."""

import json
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

import msgspec

from bench.ambient import paced, trial
from bench.ambient.trial import SPAN_S, Outcome, Truth
from bench.live import LiveCluster
from drill import SWINGWATCH
from drill.scoring import judge_against_honest
from swingwatch.cluster.local import create_local
from swingwatch.net.addresses import free_port
from swingwatch.record import Record
from swingwatch.simulator.setup import load_simulation

WATCHED_S = 300  # before the fall, with a full span, and after it
FALL_AT_S = SPAN_S + WATCHED_S
SCENARIO = f"""
[grid]
family = "{{family}}"
least_damping_pct = 8.0

[[events]]
kind = "damping"
at_s = {FALL_AT_S}
damping_pct = 2.0

[[forgeries]]
kind = "invented"

[[liars]]
attack = "spoiled_ballots"
"""


def run_live(areas: int, family: str, seed: int) -> tuple[list[Outcome], list[str]]:
    """An outcome for each record with a full span before the fall, and the alarms raised."""
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as folder:
        root, scenario, port = Path(folder) / "cluster", Path(folder) / "fall.toml", free_port()
        scenario.write_text(SCENARIO.format(family=family))
        create_local(root, areas, port)
        with LiveCluster(root, areas, scenario=scenario, seed=seed, port=port) as cluster:
            simulation = load_simulation(root)
            origin_s, world = simulation.origin_s, simulation.world
            records = _watch(cluster.urls[0], Path(folder), origin_s + FALL_AT_S + WATCHED_S)
            with urllib.request.urlopen(f"{cluster.urls[0]}/v1/alarms/log") as answer:
                events = json.load(answer)["events"]
    alarms = [
        f"{event['at'] - origin_s - FALL_AT_S:+.0f} s from the fall: {event['alarm']['text']}"
        for event in events
        if event["event"] == "raised"
    ]
    # The honest areas alone, on the same schedule, are the reference of P4.
    honest = dict(paced.verdicts(world, FALL_AT_S, absent=world.hostile, origin_s=origin_s))
    truth, outcomes = Truth.of(world, 0), []
    for record in records:
        if SPAN_S <= (at_s := record.window.end - origin_s) < FALL_AT_S:
            outcome = trial.judge(f"at {at_s} s", truth, record.modes, record.withheld, SPAN_S)
            reference = honest[min(honest, key=lambda end: abs(end - record.window.end))]
            outcome.breaches = judge_against_honest(record.modes, reference).failures
            outcome.counts["honest excluded"] = sum(
                exclusion.area not in world.hostile for exclusion in record.excluded
            )
            outcomes.append(outcome)
    return outcomes, alarms


def _watch(url: str, folder: Path, until_s: float) -> list[Record]:
    path = folder / "records.json"
    with path.open("wb") as file:
        watcher = subprocess.Popen([*SWINGWATCH, "watch", f"--url={url}", "--json"], stdout=file)
        try:
            time.sleep(until_s - time.time())
        finally:
            watcher.terminate()
            watcher.wait()
    lines = [
        line
        for line in path.read_bytes().splitlines()
        if json.loads(line).get("series") == "ambient"
    ]
    return [msgspec.json.decode(line, type=Record) for line in lines]
