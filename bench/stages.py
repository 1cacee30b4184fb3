"""Where a study's processor time goes, by sampling the stack of one process that does it all."""

import math
import signal
import time
from collections import Counter
from pathlib import Path
from traceback import walk_stack
from types import FrameType

from swingwatch.config import GatewaySettings
from swingwatch.offline.options import Options
from swingwatch.record import Record
from swingwatch.study.catalogue import Catalogue
from swingwatch.study.judging import Judged, judge_stretch
from swingwatch.study.listing import find_files, look_into
from swingwatch.study.parts import Leftovers, plan_parts, work_out
from swingwatch.study.recipe import Recipe
from swingwatch.study.store import unpack_records

EVERY_S = 0.01
# A sample counts for the first stage that has a function anywhere in its stack.
STAGES = {
    "Listing": ("listing.py", "look_into"),
    "Opening": ("reel.py", "_wind"),
    "Cutting out": ("reel.py", None),
    "Ambient": ("ambient.py", "solve"),
    "Watching": ("windows.py", "work_ahead"),
    "Solving": ("windows.py", "_solve"),
    "Judging": ("judging.py", None),
}
REST = "The rest"


def seconds_by_stage(folder: Path, options: Options) -> dict[str, float]:
    spent, last_s = Counter[str](), time.process_time()

    def sample(_: int, frame: FrameType | None) -> None:
        nonlocal last_s
        codes = [each.f_code for each, _ in walk_stack(frame)]
        stack = {(c.co_filename.rpartition("/")[2], n) for c in codes for n in (c.co_name, None)}
        stage = next((name for name, mark in STAGES.items() if mark in stack), REST)
        spent[stage] += math.ceil(1e6 * (time.process_time() - last_s))
        last_s = time.process_time()

    before = signal.signal(signal.SIGPROF, sample)
    signal.setitimer(signal.ITIMER_PROF, EVERY_S, EVERY_S)
    try:
        _study(folder, options)
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
        signal.signal(signal.SIGPROF, before)
    return {name: spent[name] / 1e6 for name in (*STAGES, REST)}


def judged_at_once(records: list[Record], names: dict[int, str]) -> Judged:
    def periods(from_end: float, to_end: float) -> list[tuple[int, list[Record]]]:
        return [(0, [each for each in records if from_end <= each.window.end <= to_end])]

    return judge_stretch(periods, (0, records[-1].window.end), GatewaySettings(), names)


def _study(folder: Path, options: Options) -> None:
    recipe, periods = Recipe.of(options), list[tuple[int, list[Record]]]()
    files = [look_into(folder, recipe, *each) for each in find_files(folder).items()]
    catalogue = Catalogue(files, recipe)
    left = Leftovers()
    for part in plan_parts(catalogue, recipe):
        done, packed, _ = work_out(folder, recipe, part, lambda _: None, left)
        assert done.failure is None, done.failure
        periods += ((start, unpack_records(body)) for start, body in packed.items())
    judged_at_once([record for _, own in periods for record in own], catalogue.area_names)
