"""Times a coordinator through the windows of one ringdown, with stand-ins for the areas."""

import argparse
import asyncio
import gc
import hashlib
import tempfile
import time
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
import psutil

from bench.delay import audience, timeline
from bench.delay.stage import Stage
from bench.leader.crowd import BULK_S, CYCLE_S, SCENARIO, Crowd, fit_all
from bench.leader.replay import STAGES, Replay
from swingwatch.arrays import DEADLINE_S
from swingwatch.cluster.survey import gateway_urls, leading_coordinator, process_of
from swingwatch.gateway.overdue import has_deadline
from swingwatch.nodes.coordinator import OBJECTS_BEFORE_COLLECTING
from swingwatch.record import Record

SETTLE_S = 8


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=400)
    add("--seed", type=int, default=1000)
    add("--scenario", default=SCENARIO)
    add("--standbys", action="store_true", help="each area has one, which rests. Not with --live")
    add("--cycles", type=int, default=2, help=f"of {CYCLE_S} s, with one ringdown each")
    add("--keep", type=Path, metavar="FOLDER", help="keep the areas' fits here, for the next run")
    add("--tail", type=float, default=0.06, metavar="S", help="for the last tenth of the reports")
    add("--exact", action="store_true", help="computing takes no time, so the records repeat")
    add("--live", action="store_true", help="run all the services, with real links and clocks")
    add("--fail-every", type=float, metavar="S", help="with --live: fail the leader's machine")


def run(options: argparse.Namespace) -> None:
    cycles = fit_all(options.areas, options.seed, options.keep, options.scenario)
    crowd = Crowd(cycles, options.seed, options.tail, options.scenario)
    gc.freeze()  # the fits are no part of a coordinator
    (_live if options.live else _replay)(crowd, options)


def _replay(crowd: Crowd, options: argparse.Namespace) -> None:
    gc.set_threshold(OBJECTS_BEFORE_COLLECTING)
    replay = Replay(crowd, options.areas, not options.exact, options.standbys)
    replay.run(SETTLE_S + options.cycles * CYCLE_S)
    firsts = [record for record in replay.records if has_deadline(record)]
    firsts = firsts[-options.cycles * CYCLE_S // 2 - 1 : -1]
    answered = [record for record in firsts if record.modes] or firsts  # as on a quiet grid
    print(f"{'mean ms of processor time':<26}{len(answered):4} answered{len(firsts):6} in all")
    for stages in [*([stage] for stage in STAGES), STAGES[1:-1], STAGES]:
        name = stages[0] if len(stages) == 1 else f"{stages[0]} to {stages[-1]}"[:25]
        means_s = (
            np.mean([sum(replay.used[r.window.end][stage] for stage in stages) for r in records])
            for records in (answered, firsts)
        )
        print(f"{name:<26}" + "".join(f"{1e3 * each:13.2f}" for each in means_s))
    digest = hashlib.sha256(msgspec.json.encode(replay.records)).hexdigest()[:16]
    late_s = [replay.appended_at_s[r.window.end] - r.window.end - BULK_S[1] for r in answered]
    print(f"from 90% of the reports to the append: mean {1e3 * np.mean(late_s):.1f} ms", end=", ")
    print(f"worst {1e3 * max(late_s):.1f}")
    print(f"{len(replay.records)} records, with the hash {digest}")


def _live(crowd: Crowd, options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as scratch:
        stage = Stage(Path(scratch), options.areas, options.scenario, options.seed)
        stage.replay_areas(crowd, processes=2)
        stage.keep_timeline()
        context = stage.context
        with stage.running():
            asyncio.run(stage.wait_for_areas())
            time.sleep(SETTLE_S)
            print(f"{asyncio.run(leading_coordinator(context))} leads", flush=True)
            until_s = (from_s := time.time()) + (for_s := options.cycles * CYCLE_S)
            with audience.listening([gateway_urls(context.config)], until_s + DEADLINE_S) as got:
                if options.fail_every:
                    asyncio.run(stage.fail_leaders_machine(options.fail_every, until_s, 0.1))
                else:
                    before = _used_s(stage)
                    time.sleep(for_s)
                    for name, used_s in sorted((_used_s(stage) - before).items()):
                        print(f"{name:<16}{2e3 * used_s / for_s:6.1f} ms a window")
        decoded = [(msgspec.json.decode(min(d.bodies), type=Record), d) for d in got.values()]
        due = {
            r.window.end: (r, d) for r, d in decoded if has_deadline(r) and r.window.end > from_s
        }
        print(timeline.describe(context.root, {e: d for e, (r, d) in due.items() if r.modes}))
        delays_s = sorted(round(d.last_at_s - end, 2) for end, (_, d) in due.items())
        print(f"the slowest of {len(due)} windows took {delays_s[-12:]} s")


def _used_s(stage: Stage) -> Counter[str]:
    """Only a process's first thread is counted."""
    used_s = Counter[str]()
    for node in stage.context.config.with_role("coordinator", "ledger"):
        process = psutil.Process(process_of(stage.context, node))
        used_s[node.name] = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[0]) / 1e9  # type: ignore[assignment]
    return used_s
