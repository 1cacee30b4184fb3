"""Rolls an upgrade and each kind of change through a deployment, and checks every promise.

Each machine is a `swingwatch node` with its own bundle and loopback address.
"""

import asyncio
import json
import logging
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import AsyncExitStack, closing
from functools import partial
from pathlib import Path

from drill import SWINGWATCH
from drill.earlier_release import EarlierRelease
from drill.history import Seen, of_kind, window_ends
from drill.judge import judge
from drill.observations import Fault, HistoryFile, load_history
from drill.recorder import Recorder
from drill.report import OUTAGE_REASONS, DrillReport, summarize
from drill.runner import HISTORY_FILE
from swingwatch.archive.client import Archive
from swingwatch.arrays import DEADLINE_S, WINDOW_S
from swingwatch.cluster.bundles import bundle_of
from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.description import Simulated
from swingwatch.cluster.local import private_loopback_subnet
from swingwatch.cluster.readiness import wait_until_healthy
from swingwatch.cluster.users import SUFFIX
from swingwatch.config import NodeContext, load_config
from swingwatch.errors import UserError

log = logging.getLogger(__name__)

MACHINES = [f"m{number}" for number in range(10)]
NEWCOMER = "new"
UPGRADE = "upgrade"
MOST_LOST_WINDOWS = 10  # in the order that the manual gives
# Two ringdowns. The one that was under way at the start says nothing of an upgrade: no area saw
# its disturbance, so its modes may pass for tones and be withheld.
MIXED_S = 72
Step = Callable[["Site", Recorder, AsyncExitStack], Awaitable[None]]


def roll_out(old_python: str | None, root: Path, grid: Simulated) -> DrillReport:
    """Each order of upgrade leaves its deployment and its history in a folder under `root`."""
    program = [old_python or sys.executable, "-m", "swingwatch"]
    report, _ = _drill(Site(root / "in-turn", program, grid), _upgrade_in_turn, _change_everything)
    at_once, lost = _drill(Site(root / "at-once", program, grid), _upgrade_at_once)
    for promise, breaches in at_once.broken.items():
        report.broken[promise] += breaches
    report.kinds |= {name: tally for name, tally in at_once.kinds.items() if UPGRADE in name}
    report.failures += at_once.failures
    report.failures += [f"the upgrade lost {lost} windows"] * (lost > MOST_LOST_WINDOWS)
    report.passed = report.passed and at_once.passed and not report.failures
    return report


def _drill(site: "Site", *steps: Step) -> tuple[DrillReport, int]:
    """On a new deployment. Also gives the number of windows that its upgrade lost."""
    site.folder.mkdir(parents=True)
    path, areas, old_python = site.folder / HISTORY_FILE, site.grid.areas, site.program[0]
    with closing(site), closing(HistoryFile(path)) as history:
        asyncio.run(_record(site, history, steps))
    observed = load_history(path)
    faults = [fault for fault in of_kind(observed, Fault) if fault.kind.startswith(UPGRADE)]
    earlier = EarlierRelease(old_python, faults[-1].to_s)
    judgement = judge(site.root, observed, [range(areas + 1)], earlier)
    lost = _lost_to_the_upgrade(judgement.seen, faults)
    log.info("this upgrade lost %d windows: %s", lost.total(), dict(lost))
    return summarize(judgement, areas), lost.total()


def _lost_to_the_upgrade(seen: Seen, steps: list[Fault]) -> Counter[str]:
    """Windows that came late or were refused for an outage, whether they were answerable or not."""
    lost: Counter[str] = Counter()
    for end in window_ends(steps[0].from_s, steps[-1].to_s):
        receipt = seen.first.get(("window", end, 1))
        if receipt is None or receipt.at_s > end + DEADLINE_S:
            lost["late"] += 1
        elif (reason := receipt.record.reason) in OUTAGE_REASONS:
            lost[reason] += 1
    return lost


class Site:
    def __init__(self, folder: Path, program: list[str], grid: Simulated) -> None:
        self.folder, self.root, self.program = folder, folder / "init", program
        self.grid = grid
        self.services = {
            "coordinator": [0, 1, 2],
            "ledger": [0, 1, 2],
            "store": [0, 1, 2],
            "gateway": [0, 1],
        }
        self._subnet = private_loopback_subnet()
        self._running: dict[str, subprocess.Popen[bytes]] = {}

    def init(self, *options: str, newcomer: list[str] | None = None, area: bool = False) -> None:
        description = self.folder / "description.toml"
        description.write_text("\n".join(self._describe(newcomer, area)))
        command = [*self.program, "init", str(description), f"--dir={self.root}", *options]
        if (done := subprocess.run(command, capture_output=True, text=True)).returncode:
            raise UserError(f"`init` failed: {done.stderr.strip().splitlines()[-1:]}")

    def _describe(self, newcomer: list[str] | None, area: bool) -> Iterator[str]:
        yield 'api = "network"'
        for key in ("areas", "scenario", "seed"):
            yield f"simulation.{key} = {json.dumps(getattr(self.grid, key), ensure_ascii=False)}"
        yield f'machines.grid = {{ host = "{self._subnet}.100", roles = ["sensors"] }}'
        for n in range(len(MACHINES)):
            roles = [
                "simulated-areas",
                *(role for role, held in self.services.items() if n in held),
            ]
            yield f'machines.m{n} = {{ host = "{self._subnet}.{n + 1}", roles = {roles} }}'
        if newcomer:
            yield f'machines.{NEWCOMER} = {{ host = "{self._subnet}.99", roles = {newcomer} }}'
        if area:
            stream = f'{{ host = "{self._subnet}.100", port = 7415, idcode = 1 }}'
            number = self.grid.areas
            yield f'areas = [{{ id = {number}, machine = "{NEWCOMER}", streams = [{stream}] }}]'

    def install(self, machine: str) -> Path:
        return shutil.copytree(
            bundle_of(self.root, machine), self.folder / machine, dirs_exist_ok=True
        )

    def operator(self) -> NodeContext:
        bundle = self.install(OPERATOR)
        return NodeContext(bundle, load_config(bundle), OPERATOR)

    def restart(self, machine: str) -> None:
        self.stop(machine)
        # The sensors stand for equipment. They run the simulator that the checker will.
        program = SWINGWATCH if machine == "grid" else self.program
        for name in machine, machine + SUFFIX:
            if bundle_of(self.root, name).exists():
                command = [*program, "node", f"--dir={self.install(name)}"]
                self._running[name] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def stop(self, machine: str) -> None:
        for name in machine + SUFFIX, machine:
            if process := self._running.pop(name, None):
                process.terminate()
                process.wait()

    def close(self) -> None:
        for machine in list(self._running):
            self.stop(machine)


async def _record(site: Site, history: HistoryFile, steps: Sequence[Step]) -> None:
    site.init()
    for machine in ["grid", *MACHINES]:
        site.restart(machine)
    await _until_healthy(context := site.operator())
    async with Recorder.open(context, history.add) as recorder, AsyncExitStack() as archives:
        async with recorder.watching():
            await asyncio.sleep(WINDOW_S)  # until the areas have a whole window to lose
            site.program = SWINGWATCH
            for step in steps:
                await step(site, recorder, archives)
        await recorder.read_everything_back()


async def _roll(
    site: Site, recorder: Recorder, change: str, context: NodeContext, machines: list[str]
) -> None:
    log.info("%s", change)
    for machine in machines:
        from_s = time.time()
        await asyncio.to_thread(site.restart, machine)
        await _until_healthy(context)
        recorder.note(Fault(change, machine, from_s, time.time()))


async def _upgrade_in_turn(site: Site, recorder: Recorder, _: AsyncExitStack) -> None:
    """The two releases vote and keep the ledger together, in every proportion."""
    roll = partial(_roll, site, recorder, f"{UPGRADE} in turn", site.operator())
    await roll(MACHINES[: len(MACHINES) // 2])
    await asyncio.sleep(MIXED_S)  # a new leader, with areas of both releases
    await roll(MACHINES[len(MACHINES) // 2 :])


async def _upgrade_at_once(site: Site, recorder: Recorder, _: AsyncExitStack) -> None:
    """A gateway's machine, and then all others at once, so two releases never vote together."""
    context = site.operator()
    await _roll(site, recorder, f"{UPGRADE} one", context, MACHINES[:1])
    await asyncio.sleep(MIXED_S)
    from_s, recorder.one_failure_at_most = time.time(), False
    await asyncio.gather(*(asyncio.to_thread(site.restart, machine) for machine in MACHINES[1:]))
    await _until_healthy(context)
    recorder.one_failure_at_most = True
    await asyncio.sleep(WINDOW_S)  # until no window has the restart's gap
    recorder.note(Fault(f"{UPGRADE} the rest", "all", from_s, time.time(), several_machines=True))


async def _change_everything(site: Site, recorder: Recorder, archives: AsyncExitStack) -> None:
    roll, context = partial(_roll, site, recorder), site.operator()
    await asyncio.to_thread(site.init, "--renew", "--separate-areas")
    await roll("renew", context, MACHINES)

    await asyncio.to_thread(site.init, newcomer=["store"], area=True)
    await roll("add a store and an area", context, [NEWCOMER, *MACHINES])
    await _until_healthy(context := site.operator())
    recorder.archive = await archives.enter_async_context(Archive(context))

    await asyncio.to_thread(site.init, newcomer=["retiring-store"], area=True)
    await roll("retire the store", site.operator(), [NEWCOMER, *MACHINES])

    await asyncio.to_thread(site.init)
    await asyncio.to_thread(site.stop, NEWCOMER)
    await roll("remove both", context := site.operator(), MACHINES)
    recorder.archive = await archives.enter_async_context(Archive(context))

    site.services["ledger"] = [0, 1, 3]
    await asyncio.to_thread(site.init, "--separate-areas")  # it is m3's first service
    await asyncio.to_thread(site.restart, "m2")
    await roll("move a ledger member", site.operator(), ["m3", "m0", "m1"])


async def _until_healthy(context: NodeContext) -> None:
    if problems := await wait_until_healthy(context):
        raise UserError(f"the cluster did not become healthy: {problems}")
