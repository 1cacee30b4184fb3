"""The log is the one book of alarms, late reports count as prompt ones, and no record is early.

For further seeds, set ONE_BOOK_SEEDS to the first and the last, such as `100-119`.
"""

import asyncio
import json
import os
import random
import tempfile
import time
from base64 import b64decode
from copy import deepcopy
from pathlib import Path

import msgspec
import pytest

from bench.simulation.kernel import ORIGIN_S
from bench.simulation.plan import Fault, Plan
from bench.simulation.runs import simulate
from drill import observations as seen
from drill.history import of_kind
from drill.receiver import Receiver
from swingwatch.alarms.rules import Level
from swingwatch.ledger import keys
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.stored import head_writes
from swingwatch.protocol.clock import LAST_FRAME_S

pytestmark = pytest.mark.slow

FIRST_SEED, LAST_SEED = map(int, os.environ.get("ONE_BOOK_SEEDS", "1-1").split("-"))
SEEDS = range(FIRST_SEED, LAST_SEED + 1)
FINDINGS = "findings.json"
SWING_AT_S = 50
ROUGH_HZ = 0.1  # by which the first notices of a swing can miss it


def findings_of(plan, story):
    """What the story noted. These faults go beyond what the other promises allow for."""
    with tempfile.TemporaryDirectory() as folder:
        outcome = simulate(plan, story, root := Path(folder, "run"))
        assert [each for each in outcome.breaches if each.promise in ("error", "crash")] == []
        return json.loads((root / FINDINGS).read_text())


def note(trial, findings):
    (trial.cluster.root / FINDINGS).write_text(json.dumps(findings))


def forcing(seed, *lengths_s):
    """A tone of each length, in a band of its own."""
    chance = random.Random(seed)
    tones = [
        {"kind": "forced", "at_s": SWING_AT_S, "for_s": for_s}
        | {"size_mhz": chance.choice([9, 15, 40]), "frequency_hz": chance.uniform(*band_hz)}
        for for_s, band_hz in zip(lengths_s, [(0.9, 1.2), (1.4, 1.7)], strict=False)
    ]
    return {"grid": {"least_damping_pct": 6, "ambient_mhz": 0.25}, "events": tones}


async def until(at_s):
    await asyncio.sleep(ORIGIN_S + at_s - time.time())


async def answer(trial, path, gateway=0):
    return json.loads(await trial.operator.ask(trial.operator.urls[gateway], path))


async def backed_up(trial):
    """The ledger, with the mark of a loss that `restore` gives it."""
    await asyncio.sleep((1 - time.time()) % 2)  # between two records
    async with Ledger(trial.cluster.context) as ledger:
        head = await ledger.head()
    copy = deepcopy(trial.cluster.etcd.keys)
    steps = head_writes(msgspec.structs.replace(head, lost_after=head.last_window_end))
    copy.transact(json.loads(msgspec.json.encode({"success": steps})))
    return copy


async def faults_and_a_restore(trial):
    chance, cluster = random.Random(trial.plan.seed), trial.cluster
    await until(SWING_AT_S + chance.choice([-10, 24]))  # before the alarm, or with it
    backup = await backed_up(trial)
    kinds = [("stall-ledger", ""), ("receiver-down", ""), ("cut", "gateway-0")]
    kinds += [("empty-disk", "gateway-1"), ("kill", "coordinator"), ("pause", "gateway-0")]
    await trial.episode(
        *(
            Fault(*each, chance.uniform(5, 40), chance.uniform(0, 20))
            for each in chance.sample(kinds, 3)
        )
    )
    down = asyncio.create_task(trial.episode(Fault("kill", "all", for_s=10)))
    await asyncio.sleep(5)
    cluster.etcd.restore(backup)
    for node in cluster.config.with_role("gateway"):
        cluster.disks.replace(node.name, None)
    await asyncio.sleep(7 + 60)
    receiver = Receiver()
    for post in (each for each in of_kind(cluster.history, seen.Posted) if each.is_taken):
        receiver.take(json.loads(post.body))
    listed = [(await answer(trial, "v1/alarms", number))["alarms"] for number in range(2)]
    up = [{each["id"]: each["level"] for each in own if not each["ended_at"]} for own in listed]
    note(trial, [receiver.up(time.time()), *up])
    await down


@pytest.mark.parametrize("seed", SEEDS)
def test_a_minute_after_a_restore_the_receiver_and_the_gateways_hold_the_same_alarms(seed):
    plan = Plan(seed, scenario=forcing(seed, 900, 40), calm_s=0)
    received, first, second = findings_of(plan, faults_and_a_restore)
    assert received and received == first == second


async def levels_and_sizes(trial):
    alarms = [each["alarm"] for each in (await answer(trial, "v1/alarms/log"))["events"]]
    alarms = [each for each in alarms if each["frequency_hz"]]
    events = (await answer(trial, f"v1/events?from={ORIGIN_S}&to={ORIGIN_S + SWING_AT_S + 30}"))[
        "events"
    ]
    ranks = [(Level[each["level"].upper()], each["kind"] != "unconfirmed") for each in alarms]
    # A healthy ringdown is known by its fits, which no late report brings.
    dangers = [each for each in events if each["kind"] not in ("ringdown", "oscillating")]
    sizes = [each["confirmed_mhz"] for each in dangers if each["confirmed"]]
    records = [json.loads(each.body) for each in of_kind(trial.cluster.history, seen.Streamed)]
    (tone,) = trial.plan.scenario["events"]
    notices = (each for record in records for each in record["notices"] if each["confirmed"])
    own = (each for each in notices if abs(each["frequency_hz"] - tone["frequency_hz"]) < ROUGH_HZ)
    findings = {"level": max(ranks, default=None), "event_mhz": max(sizes, default=0)}
    note(trial, findings | {"notice_mhz": max((each["confirmed_mhz"] for each in own), default=0)})


async def report_promptly(trial):
    await until(SWING_AT_S + 110)
    await levels_and_sizes(trial)


async def report_late(trial):
    """Some areas are cut off from before the swing. The cluster is stopped for most of a long
    delay, which is far quicker to simulate."""
    chance = random.Random(trial.plan.seed)
    stopped_s = [0, 700, 3400][trial.plan.seed % 3]
    areas = chance.sample(range(trial.plan.areas), chance.randint(1, trial.plan.areas))
    await until(SWING_AT_S - 8)
    cut = {"for_s": 80 + stopped_s, "others": "coordinator", "nodes_only": True}
    stop = [Fault("stop", "all", stopped_s, after_s=75)] * bool(stopped_s)
    await trial.episode(*(Fault("cut", f"area-{area}", **cut) for area in areas), *stop)
    await asyncio.sleep(40)
    await levels_and_sizes(trial)


@pytest.mark.parametrize("seed", SEEDS)
def test_late_reports_give_the_levels_and_sizes_of_the_prompt_run(seed):
    plan = Plan(seed, areas=4 if seed % 2 else 10, scenario=forcing(seed, 30), calm_s=0)
    prompt, late = (findings_of(plan, story) for story in (report_promptly, report_late))
    assert prompt["level"] and late["level"] == prompt["level"]
    # A fit that finds a steady tone takes its first swell out, and no late report brings a fit.
    assert 0.98 * prompt["event_mhz"] <= late["event_mhz"] <= prompt["notice_mhz"]


async def wrong_clocks(trial):
    chance, cluster, leads_s = random.Random(trial.plan.seed), trial.cluster, []
    machines = {node.machine for node in await cluster.nodes("all")}

    async def watch():
        read = 0
        while True:
            await asyncio.sleep(0.02)
            puts = cluster.etcd.keys.puts
            for key in (b64decode(each["key"]) for each in puts[read:]):
                if key.startswith(b"1/slot/window/"):
                    leads_s.append(keys.slot_of("window", key).end - time.time())
            read = len(puts)

    watching = asyncio.create_task(watch())
    for _ in range(4):
        shared_s = chance.choice([3, 8, 25, 3600, -8])
        for name in sorted(machines):
            own_s = chance.choice([shared_s] * 6 + [0, chance.uniform(-40, 40)])
            cluster.machines[name].clock_error_s = own_s
        if target := chance.choice(["all", "all", "coordinator", "coordinator-0", None]):
            for node in await cluster.nodes(target):
                cluster.processes[node.name].kill()
                with cluster.held([node]):  # which starts it again
                    pass
        await asyncio.sleep(25)
    for name in machines:
        cluster.machines[name].clock_error_s = 0
    await trial.episode()
    watching.cancel()
    note(trial, leads_s)


@pytest.mark.parametrize("seed", SEEDS)
def test_under_any_machines_clocks_no_record_precedes_its_windows_end(seed):
    leads_s = findings_of(Plan(seed, scenario="quiet", calm_s=0), wrong_clocks)
    assert len(leads_s) > 50 and max(leads_s) <= LAST_FRAME_S
