"""Whole clusters in virtual time. These check promises, never a hash, which any change may move."""

import asyncio
import time

import msgspec
import pytest
from support.known import xfail_always

from bench.simulation.draws import draw
from bench.simulation.plan import Fault, Plan
from bench.simulation.runs import HISTORY_FILE, simulate
from drill import observations
from drill.history import of_kind
from drill.observations import load_history
from swingwatch.arrays import STEP_S
from swingwatch.protocol.timing import latest_end

pytestmark = pytest.mark.slow
SI9 = xfail_always(reason="SI9: each new link makes a dark area seem to start")


def storm(seed):
    return draw(seed, episodes=1, longest_s=30)


@pytest.mark.parametrize("seed", [7, 8, 23])  # with a liar, two centres, and standbys
def test_a_drawn_plan_keeps_every_promise(seed):
    outcome = simulate(storm(seed))
    assert outcome.breaches == []
    assert outcome.faults
    assert all(outcome.counts[kind] for kind in ("Streamed", "LookedUp", "Replayed", "Asked"))


def test_one_seed_gives_the_same_ledger_and_alarms_in_two_processes():
    first, second = simulate(storm(13)), simulate(storm(13))  # with several streams, and disks
    assert first.breaches == []
    assert first.counts["Posted"]
    assert first == second


async def look_during_a_stall(trial):
    stall = asyncio.create_task(trial.episode(Fault("stall-ledger", for_s=20)))
    await asyncio.sleep(18)
    swings = msgspec.json.decode(await trial.operator.ask(trial.operator.urls[0], "v1/swings"))
    assert swings["state"] == "blind"
    await stall


def test_a_gateway_says_that_it_is_blind_while_the_ledger_stalls():
    assert simulate(Plan(1, scenario="quiet", calm_s=4), look_during_a_stall).breaches == []


async def acknowledge_during_a_stall(trial):
    stall = asyncio.create_task(trial.episode(Fault("stall-ledger", for_s=45)))
    await asyncio.sleep(20)
    url, path = trial.operator.urls[0], "v1/alarms/any/acknowledge"
    await asyncio.gather(stall, *(trial.operator.ask(url, path, "POST") for _ in range(8)))


def test_acknowledgements_do_not_queue_up_while_the_ledger_stalls():
    assert simulate(Plan(1, scenario="quiet", calm_s=4), acknowledge_during_a_stall).breaches == []


def test_a_gateway_that_doubts_its_time_says_overdue_before_it_says_late():
    faults = [Fault("mute", "gateway-1", after_s=0.08)]
    faults += [Fault("step-clock", "gateway-1", for_s=8, amount=30, after_s=2.05)]
    plan = Plan(1, [[Fault("pause", "store-3", for_s=20)], faults], calm_s=4)
    assert simulate(plan).breaches == []


def test_a_client_that_connects_after_a_doubt_is_told_overdue_before_late():
    faults = [Fault("power-cut", "machine-0", for_s=3, after_s=18.561)]
    faults += [Fault("step-clock", "machine-0", for_s=3.5, amount=30, after_s=20.789)]
    for seed in range(1, 6):  # it depends on the order in which the nodes start
        assert simulate(Plan(seed, [faults], scenario="default", calm_s=2)).breaches == []


def test_each_window_gets_its_word_in_time_after_all_links_were_slow():
    faults = [Fault("slow-link", "all", for_s=14, amount=1.4, after_s=6)]
    faults += [Fault("stall-ledger", for_s=8, after_s=20)]
    assert simulate(Plan(1, [faults], calm_s=4)).breaches == []


def test_a_stream_that_ends_a_silence_of_five_seconds_loses_no_further_frame():
    silence = Fault("lose-stream", "area-0", for_s=5.7, after_s=11.04)
    plan = Plan(11, [[silence]], sensors=4, pmus_a_stream=2, calm_s=10)
    assert simulate(plan).breaches == []


def test_a_paused_area_owes_its_frames_unless_an_earlier_fault_took_its_connection(tmp_path):
    faults = [Fault("no-frames", "area-0", 14), Fault("no-frames", "area-1", 1, after_s=11)]
    faults += [Fault("pause", area, for_s=28, after_s=13) for area in ("area-0", "area-1")]
    plan = Plan(1, [faults], scenario="quiet", sensors=4, calm_s=44)
    assert simulate(plan, keep=tmp_path / "run").breaches == []
    history = load_history(tmp_path / "run" / HISTORY_FILE)
    (episode,) = of_kind(history, observations.Fault)
    fed = of_kind(history, observations.Fed)
    assert {each.area for each in fed if each.from_s < episode.from_s + 38 < each.to_s} == {1, 2, 3}


async def kill_an_area_that_is_cut_off(trial):
    await asyncio.sleep(20)  # the forcing has begun
    unheard_end = latest_end(time.time()) + 2 * STEP_S
    cut = Fault("cut", "area-1", for_s=4, after_s=0.5, nodes_only=True)
    await trial.episode(cut, Fault("kill", "area-1", for_s=2, after_s=STEP_S + 0.05))
    await asyncio.sleep(15)
    body = await trial.operator.ask(trial.operator.urls[0], f"v1/windows/{unheard_end}")
    record = msgspec.json.decode(body)
    assert record["version"] > 1
    assert any(1 in notice["areas"] for notice in record["notices"])


def test_the_last_report_of_an_area_that_is_killed_while_cut_off_reaches_its_window():
    events = [{"kind": "forced", "at_s": 5, "for_s": 200, "size_mhz": 20}]
    plan = Plan(1, areas=5, scenario={"events": events}, sensors=4, calm_s=2)
    plan.settings = {"hostile_budget": 1}  # so that one area's return orders no refit
    assert simulate(plan, kill_an_area_that_is_cut_off).breaches == []


async def lose_the_frames_during_a_forcing(trial):
    await trial.episode(Fault("no-frames", "all", for_s=35, after_s=66))
    await asyncio.sleep(30)
    log = msgspec.json.decode(await trial.operator.ask(trial.operator.urls[0], "v1/alarms/log"))
    of_the_swing = [each["event"] for each in log["events"] if each["alarm"]["frequency_hz"]]
    assert of_the_swing.count("raised") == 1


def test_a_forced_swing_keeps_its_alarm_through_a_gap_and_a_short_circuit():
    events = [{"kind": "short_circuit", "at_s": 7, "every_s": 36, "size_mhz": 60}]
    events += [{"kind": "forced", "at_s": 40, "for_s": 200, "size_mhz": 20}]
    scenario = {"grid": {"least_damping_pct": 5.8, "ambient_mhz": 0.25}, "events": events}
    plan = Plan(1, scenario=scenario, calm_s=4)
    assert simulate(plan, lose_the_frames_during_a_forcing).breaches == []


def test_an_area_that_starts_cut_off_with_a_wrong_clock_has_its_frames_acknowledged():
    faults = [Fault("cut", "area-0", for_s=40, others="coordinator", nodes_only=True)]
    faults += [Fault("step-clock", "area-0", for_s=40, amount=3600), Fault("kill", "area-0", 1)]
    assert simulate(Plan(1, [faults], scenario="quiet", sensors=4, calm_s=24)).breaches == []


async def ask_for_a_lost_stream(trial):
    log = msgspec.json.decode(await trial.operator.ask(trial.operator.urls[0], "v1/alarms/log"))
    assert "stream_lost" in {each["alarm"]["kind"] for each in log["events"]}


@pytest.mark.parametrize("are_restarted", [False, pytest.param(True, marks=SI9)])
def test_a_dark_area_gets_its_alarm(are_restarted):
    faults = [Fault("stop", "coordinator", for_s=0.5, after_s=at) for at in range(1, 45, 10)]
    faults = [Fault("no-frames", "area-1", for_s=45), *faults * are_restarted]
    plan = Plan(1, [faults], scenario="quiet", sensors=4, calm_s=2)
    assert simulate(plan, ask_for_a_lost_stream).breaches == []
