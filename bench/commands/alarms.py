"""Runs simulated hours through the estimator and the alarm rules, and counts nuisance alarms."""

import argparse
import math
import os
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from types import SimpleNamespace
from typing import cast

from swingwatch.alarms.alarm import Alarm
from swingwatch.alarms.judge import alarm_events
from swingwatch.arrays import WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.errors import UserError
from swingwatch.offline.analysis import analyze, plan_jobs
from swingwatch.phasor.recording import Recording
from swingwatch.record import Record
from swingwatch.signals.swing import same_swing
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World

SETTINGS = GatewaySettings()


@dataclass
class Tally:
    records: int = 0
    nuisances: int = 0
    lines: list[str] = field(default_factory=list)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--scenario", default="quiet", help="default: quiet")
    add("--grids", type=int, default=24, help="default: 24")
    add("--minutes", type=int, default=60, help="on each grid; default: 60")
    add("--areas", type=int, default=10, help="default: 10")
    add("--seed", type=int, default=0, help="of the first grid")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)))


def run(options: argparse.Namespace) -> int:
    """Exits with 1 if an alarm had no cause in the simulated grid."""
    if min(options.grids, options.minutes, options.jobs) < 1:
        raise UserError("--grids, --minutes and --jobs must be at least 1")
    if load_scenario(options.scenario).liars:
        raise UserError("this benchmark runs forged waveforms but no [[liars]]: use `up` for those")
    total = Tally()
    seeds = range(options.seed, options.seed + options.grids)
    with ProcessPoolExecutor(options.jobs) as pool:
        for tally in pool.map(partial(_run_grid, options), seeds):
            print(*tally.lines, sep="\n", flush=True)
            total.records += tally.records
            total.nuisances += tally.nuisances
    print(f"{options.grids * options.minutes / 60:.1f} h, {total.records} records")
    print(f"nuisance alarms: {total.nuisances}")
    return int(total.nuisances > 0)


def _run_grid(options: argparse.Namespace, seed: int) -> Tally:
    world = World(load_scenario(options.scenario), options.areas, seed)
    modes = (f"{m.frequency_hz:.2f} Hz {m.damping_pct:.1f}%" for m in world.true_modes(0))
    tally = Tally(lines=[f"grid {seed}: {', '.join(modes)}"])
    records = list(_records(world, 60 * options.minutes))
    tally.records = len(records)
    for event in alarm_events(records, SETTINGS, {}):
        is_nuisance = event.event == "raised" and not _has_cause(event.alarm, world)
        tally.nuisances += is_nuisance
        what = f"{event.event} {event.alarm.level}{' (NUISANCE)' * is_nuisance}"
        tally.lines.append(f"  {event.at:5.0f} s {what}: {event.alarm.text}")
    return tally


def _records(world: World, seconds: int) -> Iterator[Record]:
    span_s = 0.0, float(seconds)
    source = SimpleNamespace(
        area_ids=list(range(world.areas)),
        start_s=0.0,
        end_s=span_s[1],
        spans=[span_s],
        samples=world.samples,
        terminals=world.terminals,
        readings=lambda *_: [],
    )
    recording, roster = cast(Recording, source), range(world.areas)
    jobs, lines = plan_jobs(recording), {area: world.line_settings(area) for area in roster}
    for job, verdict in analyze(recording, jobs, roster, world.areas // 10, lines=lines):
        yield verdict.as_record(job.window)


def _has_cause(alarm: Alarm, world: World) -> bool:
    """By the simulator's truth."""
    hz = alarm.frequency_hz or 0.0
    dampings = [
        m.damping_pct for m in world.true_modes(alarm.raised_at) if same_swing(m.frequency_hz, hz)
    ]
    damping_pct = min(dampings, default=math.inf)
    truths = (world.truth(end) for end in (alarm.raised_at, alarm.raised_at - WINDOW_S) if end > 0)
    is_forced = any(same_swing(tone.frequency_hz, hz) for truth in truths for tone in truth.tones)
    match alarm.kind:
        case "low_damping":
            return damping_pct < SETTINGS.alert_below_pct
        case "growing":  # as a forced swing does at first
            return is_forced or damping_pct < 0
        case "forced":
            return is_forced
        case "withheld" | "poorly_damped" | "sustained":
            return is_forced or damping_pct < SETTINGS.alert_below_pct
        case "unconfirmed":
            is_lie = not world.hostile.isdisjoint(alarm.areas)
            return is_forced or damping_pct < SETTINGS.alert_below_pct or is_lie
        case "areas_excluded":
            return not (world.hostile | world.sensor_faults.keys()).isdisjoint(alarm.areas)
    return bool(world.hostile or world.link_faults)
