"""What a window costs an area, by stage. Frames are replayed through many areas, woken in turn."""

import argparse
import asyncio
import gc
import json
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import ExitStack, nullcontext
from functools import partial
from multiprocessing import get_context
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np

from bench.cost.area import STAGES, replayed_area
from bench.cost.frames import ORIGIN_S, Source, real, simulated
from bench.cost.meter import Meter, counting_arrays
from swingwatch.arrays import STEP_S
from swingwatch.config import default_hostile_budget
from swingwatch.errors import UserError
from swingwatch.estimator.solve import Solve
from swingwatch.estimator.turns import FEWEST_AREAS
from swingwatch.nodes.area import BUFFER_ITEMS
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import Simulation
from swingwatch.system.linux import keep_freed_memory

WARM_UP_S = 40  # these windows are compared, but their cost is not counted
DRAFT_S, TEND_S = -0.1, 0.3  # from a window's close
CLOSE = "at the close"
SAME = 1e-3  # numbers that differ by a smaller share count as the same

Call = Callable[..., Any]  # of an area's method, by name, in its process
Answers = dict[str, dict[str, Any]]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenarios", nargs="*", default=["hostile", "quiet"])
    parser.add_argument("--areas", type=int, default=24)
    parser.add_argument("--seconds", type=int, default=160)
    parser.add_argument("--seed", type=int, default=8101)
    parser.add_argument(
        "--pmus", type=int, help="real PMUs in each area. They ring, unless the scenario is `quiet`"
    )
    parser.add_argument("--streams", type=int, help="in which each area's real PMUs come")
    parser.add_argument("--arrays", action="store_true", help="count the arrays made, not the time")
    parser.add_argument("--save", type=Path, metavar="FILE", help="keep the answers")
    parser.add_argument("--compare", type=Path, metavar="FILE", help="with answers that were kept")


def run(options: argparse.Namespace) -> None:
    if options.seconds < WARM_UP_S + STEP_S or options.areas < 1:
        raise UserError(f"it takes an area, and --seconds of {WARM_UP_S + STEP_S} or more")
    if options.streams is not None and not 0 < options.streams <= (options.pmus or 0):
        raise UserError("--streams takes --pmus, with one or more for each stream")
    answers: Answers = {}
    columns = [*STAGES, "all", CLOSE]
    print("arrays made" if options.arrays else "CPU ms", "for each area and window")
    print(" " * 14, *(f"{name:>7}" for name in columns))
    for scenario in options.scenarios:
        spent = _replay(scenario, options, answers)
        digits = 0 if options.arrays else 2
        print(f"{scenario:14}", *(f"{spent[name]:7.{digits}f}" for name in columns), flush=True)
    if options.save:
        options.save.write_text(json.dumps(answers))
    if options.compare:
        _compare(json.loads(options.compare.read_text()), answers)


def _replay(scenario: str, options: argparse.Namespace, answers: Answers) -> dict[str, float]:
    roster, spent = range(options.areas), defaultdict[str, float](float)
    if options.pmus:
        rings = scenario != "quiet"
        sources = [real(number, options.pmus, rings, options.streams) for number in roster]
    else:
        simulation = Simulation.of(load_scenario(scenario), len(roster), options.seed, ORIGIN_S)
        sources = [simulated(simulation, number) for number in roster]
    fleet = load_scenario(scenario).fleet
    wait_s = max(fleet.latency_s) if fleet else 0.0  # for the last frames
    counted = len(roster) * ((options.seconds - WARM_UP_S) // STEP_S)

    def charge(end: int, *totals: str) -> None:
        for stage, amount in (each for call in areas for each in call("take_spent").items()):
            for name in (stage, "all", *totals):
                spent[name] += (end > WARM_UP_S) * amount / counted

    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        areas = [_start(stack, folder, n, options, sources[n]) for n in roster]
        for end in range(STEP_S, options.seconds + 1, STEP_S):
            draft_s, close_s = end + wait_s + DRAFT_S, end + wait_s
            for call, own in zip(areas, sources, strict=True):
                call("draft", draft_s, [source.take(draft_s) for source in own])
            charge(end)
            reports = {
                n: areas[n]("close", end, close_s, [source.take(close_s) for source in sources[n]])
                for n in roster
            }
            charge(end, CLOSE)
            _play_rounds(areas, {n: report for n, report in reports.items() if report})
            for n in roster:
                areas[n]("tend", close_s + TEND_S)
                answers[f"{scenario}, area {n}, {end} s"] = areas[n]("answers")
            charge(end)
    return spent


def _play_rounds(areas: list[Call], reports: dict[int, bytes]) -> None:
    solve = Solve("window", range(len(areas)), default_hostile_budget(len(areas)), reports, b"")
    while not solve.done:
        probes = b"" if solve.round else solve.probes
        for number, target in solve.targets().items():
            if reply := areas[number]("reply", solve.plan, target, probes):
                solve.accept(number, solve.round, reply)
        solve.advance()


def _start(
    stack: ExitStack, folder: Path, number: int, options: argparse.Namespace, sources: list[Source]
) -> Call:
    async def serve() -> None:
        gc.freeze()  # as the supervisor's children do
        keep_freed_memory()
        np.setbufsize(BUFFER_ITEMS)
        clock = nullcontext(lambda: time.process_time_ns() / 1e6)
        configurations = [source.configuration for source in sources]
        with counting_arrays() if options.arrays else clock as read:
            size = max(options.areas, FEWEST_AREAS)  # so that it drafts
            async with replayed_area(folder, number, size, configurations, Meter(read)) as area:
                while True:
                    method, arguments = theirs.recv()
                    theirs.send(getattr(area, method)(*arguments))

    ours, theirs = get_context("fork").Pipe()
    process = get_context("fork").Process(target=lambda: asyncio.run(serve()), daemon=True)
    process.start()
    theirs.close()
    stack.callback(process.join)
    stack.callback(process.kill)
    _call(ours, "take_spent")
    return partial(_call, ours)


def _call(pipe: Connection, method: str, *arguments: object) -> Any:
    pipe.send((method, arguments))
    return pipe.recv()


def _compare(kept: Answers, answers: Answers) -> None:
    shared = [window for window in answers if window in kept]
    differing, first = Counter[str](), dict[str, str]()
    for window in shared:
        for name, old in kept[window].items():
            if not _are_same(old, new := answers[window].get(name)):
                differing[name] += 1
                first.setdefault(name, f"{window}: {_brief(old)}, and now {_brief(new)}")
    print(
        f"Of {len(shared)} windows, {'these' if differing else 'none'} differ by over {SAME:.1%}."
    )
    for name, count in sorted(differing.items()):
        print(f"  {name}: {count}. First in {first[name]}")


def _are_same(old: Any, new: Any) -> bool:
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        return np.allclose(old, new, rtol=SAME, atol=1e-9, equal_nan=True)
    return bool(old == new)


def _brief(value: Any) -> str:
    return str([float(f"{each:.4g}") for each in value[:8]] if isinstance(value, list) else value)
