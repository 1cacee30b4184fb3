"""What an operator can do from moment to moment, and how soon after a fault all is well again."""

import asyncio
import random
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterable
from itertools import groupby
from pathlib import Path

import msgspec
from msgspec import Struct

from bench.phases.run import Run
from swingwatch.arrays import DEADLINE_S
from swingwatch.cluster.survey import area_statuses, leading_coordinator
from swingwatch.config import NodeContext

FILE = "probes.jsonl"
PAUSE_S, REPLAYED_S = 1, 10


class Probe(Struct):
    name: str
    done_s: float
    took_s: float
    is_well: bool
    said: str


async def probe(context: NodeContext, folder: Path, duration_s: float) -> None:
    """The replays are of samples from before it began, so start it once the stores have those."""
    old_s = int(time.time()) - 2 * REPLAYED_S

    async def command(*words: object) -> tuple[bool, str]:
        process = await asyncio.create_subprocess_exec(
            *map(str, (sys.executable, "-m", "swingwatch", *words, "--dir", context.root)),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        said, _ = await process.communicate()
        return process.returncode == 0, said.decode()[-600:]

    async def replay() -> tuple[bool, str]:
        area, span = random.choice(context.config.area_ids()), (old_s, "--to", old_s + REPLAYED_S)
        with tempfile.TemporaryDirectory() as scratch:
            out = Path(scratch, "replay.c37")
            return await command("replay", "--area", area, "--out", out, "--from", *span)

    async def leader() -> tuple[bool, str]:
        return bool(name := await leading_coordinator(context)), name or ""

    async def backlog() -> tuple[bool, str]:
        areas = await area_statuses(context)
        waiting = sum(not area.is_reporting or area.backlog.waiting_s > 0 for area in areas)
        return bool(areas) and not waiting, f"{waiting} of {len(areas)} areas"

    async def repeat(name: str, ask: Callable[[], Awaitable[tuple[bool, str]]]) -> None:
        while (began_s := time.time()) < old_s + 2 * REPLAYED_S + duration_s:
            answer = await ask()
            with (folder / FILE).open("ab") as file:
                found = Probe(name, time.time(), time.time() - began_s, *answer)
                file.write(msgspec.json.encode(found) + b"\n")
            await asyncio.sleep(PAUSE_S)

    await asyncio.gather(
        repeat("A replay works", replay),
        repeat("`status --wait` passes", lambda: command("status", "--wait", PAUSE_S)),
        repeat("A coordinator leads", leader),
        repeat("No area has a backlog", backlog),
    )


def describe(run: Run, folder: Path, healed_s: float) -> str:
    """Give the run the span from the fault's start to the next fault's."""
    lines = (path.read_bytes() for path in folder.rglob(FILE))
    probes = [each for text in lines for each in msgspec.json.Decoder(Probe).decode_lines(text)]
    probes = [each for each in probes if run.from_s <= each.done_s <= run.until_s]
    states = {
        name: [(each.done_s, each.is_well) for each in probes if each.name == name]
        for name in sorted({each.name for each in probes})
    }
    states["Every client is current"] = [
        (
            end + min(max(window.clients_s, default=0), DEADLINE_S),
            len(window.clients_s) == run.clients and max(window.clients_s) < DEADLINE_S,
        )
        for end, window in zip(run.ends, run.windows, strict=True)
    ]
    rows = (f"| {name} | {_for_good(own, healed_s)} |" for name, own in states.items())
    records = (window.record for window in run.windows if window.record)
    epochs = [epoch for epoch, _ in groupby(each.solver.epoch for each in records if each.solver)]
    leaders = (each.said for each in probes if each.name == "A coordinator leads" and each.is_well)
    return "\n".join(
        (
            "| From then on | Seconds after the fault ended |\n| --- | --- |",
            *rows,
            f"\nThe leaders were {[name for name, _ in groupby(leaders)]}, in the epochs {epochs}.",
        )
    )


def _for_good(states: Iterable[tuple[float, bool]], healed_s: float) -> str:
    since_s = None
    for at_s, is_well in states:
        if at_s >= healed_s:
            since_s = (since_s or at_s) if is_well else None
    return f"{since_s - healed_s:.0f}" if since_s else "Not within the span"
