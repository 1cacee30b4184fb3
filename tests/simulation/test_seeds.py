"""Whole clusters in virtual time. These check promises, never a hash, which any change may move."""

import asyncio

import msgspec
import pytest

from bench.simulation.draws import draw
from bench.simulation.plan import Fault, Plan
from bench.simulation.runs import simulate

pytestmark = pytest.mark.slow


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


@pytest.mark.xfail(strict=True, reason="SI4: a gateway that doubted its time calls a record late")
def test_a_client_that_connects_after_a_doubt_gets_a_prompt_estimate_as_current():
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
