"""Stand-ins for many areas. Each says what a real one would, from fits that were made once."""

import os
import pickle
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from itertools import cycle, islice
from pathlib import Path
from random import Random

import numpy as np
from msgspec.structs import replace

from swingwatch.arrays import LEAD_S, STEP_S, WINDOW_S
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.consensus.participant import Participant, Respondent, answer
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.turns import Turns
from swingwatch.nodes.lying_area import scripts
from swingwatch.phasor.delivery import Delivery
from swingwatch.phasor.fingerprints import EVERY_S, FINGERPRINT
from swingwatch.protocol.messages import (
    Ask,
    FromArea,
    Health,
    Mailbox,
    Replies,
    Reply,
    Reported,
    Table,
    Target,
    ToArea,
    WindowClosed,
)
from swingwatch.protocol.tables import Addressee
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import Simulation

SCENARIO = "hostile"
CYCLE_S = 36  # from one of its ringdowns to the next
SPAN_S = LEAD_S + WINDOW_S
ENDS = range(CYCLE_S, 2 * CYCLE_S, STEP_S)
SENSORS = 30
BULK_S = (-0.02, 0.04)
MOST_FITTED = 1000  # their fits take a gigabyte, so further areas repeat them

Cycle = list[LocalFit | None]  # one area's fit of each window


@cache
def _simulation(scenario: str, areas: int, seed: int) -> Simulation:
    return Simulation.of(load_scenario(scenario), areas, seed, origin_s=0)


def _cycle(scenario: str, areas: int, seed: int, area: int) -> Cycle:
    world = _simulation(scenario, areas, seed).world
    monitor, turns = Monitor(areas=areas), Turns(area, areas)
    fits = []
    for end in range(CYCLE_S - 4 * STEP_S, ENDS.stop, STEP_S):
        samples = world.samples(area, end - SPAN_S, end)
        terminals = world.terminals(area, end - SPAN_S, end)
        fits.append(monitor.observe(end, samples, terminals, partial(turns.fit, end, samples)))
    return fits[-len(ENDS) :]


def fit_all(
    areas: int, seed: int, folder: Path | None = None, scenario: str = SCENARIO
) -> list[Cycle]:
    """They are kept in `folder`, and read from there the next time."""
    if areas > MOST_FITTED:
        return list(islice(cycle(fit_all(MOST_FITTED, seed, folder, scenario)), areas))
    path = folder and folder / f"{scenario}-{areas}-{seed}.pickle"
    if path and path.exists():
        return list(pickle.loads(path.read_bytes()))
    _simulation(scenario, areas, seed)  # once, for all the workers
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        cycles = list(pool.map(partial(_cycle, scenario, areas, seed), range(areas), chunksize=8))
    if path:
        path.write_bytes(pickle.dumps(cycles))
    return cycles


class Crowd:
    """It offers no late swings, and has no ambient votes. Its standbys rest, even when called."""

    def __init__(
        self, cycles: Sequence[Cycle], seed: int, tail_s: float, scenario: str = SCENARIO
    ) -> None:
        """Nine tenths of the areas report within BULK_S, and the rest up to `tail_s` later."""
        self._tail_s, self._chance = tail_s, Random(seed)
        self._cycles = cycles
        self._scripts = scripts(_simulation(scenario, min(len(cycles), MOST_FITTED), seed))
        self._respondents: dict[int, dict[int, Respondent]] = {}  # by end, then by area
        self._addressees: dict[tuple[str, int], Addressee] = {}

    def lag_s(self) -> float:
        """When an area reports, from the window's end."""
        if self._chance.random() < 0.9:
            return self._chance.uniform(*BULK_S)
        return BULK_S[1] + self._chance.uniform(0, self._tail_s)

    def link_up(self, coordinator: str, area: int, key: bytes) -> None:
        self._addressees[coordinator, area] = Addressee(Mailbox(b"%016d" % area, 0, key))

    def closed(self, area: int, end: int) -> WindowClosed:
        """The caller sets its times, and then calls `address`."""
        self._respondents.pop(end - 3 * STEP_S, None)
        report = b""
        if fit := self._cycles[area][end % CYCLE_S // STEP_S]:
            script = self._scripts.get(area % MOST_FITTED)
            liar = script and script.respondent(fit, ENDS[end % CYCLE_S // STEP_S])
            respondent = self._respondents.setdefault(end, {})[area] = liar or Participant(fit)
            report = respondent.report
        prints = np.random.default_rng([area, end // EVERY_S]).bytes(SENSORS * FINGERPRINT.itemsize)
        health = Health(SENSORS, SENSORS, streams=[Delivery(f"area-{area}", 20, 100.0)])
        health.settings_version, health.nominal_hz, health.fingerprints = 1, 60, prints
        return WindowClosed(end, report, end, end - 1 / 30, None, health)

    def resting(self, first: WindowClosed) -> WindowClosed:
        """What the standby says, beside the first half's message."""
        first.whole_sensors = SENSORS
        return replace(first, report=b"", is_resting=True)

    def address(self, coordinator: str, area: int, said: WindowClosed) -> WindowClosed:
        said.mailbox = self._addressees[coordinator, area].mailbox
        return said

    def received(self, coordinator: str, area: int, message: ToArea) -> FromArea | None:
        if isinstance(message, Ask):
            return Reported(message.subject, b"", 0)
        if isinstance(message, Target):
            return self._reply(area, message)
        if not isinstance(message, Table):
            return None
        rows = []
        for half, _, row in message.rows:
            own = self._addressees[coordinator, half]
            if isinstance(target := own.read(row), Target) and (reply := self._reply(half, target)):
                rows.append((half, own.seal.sign(own.number, reply)))
        return Replies(rows) if rows else None

    def _reply(self, area: int, target: Target) -> Reply | None:
        respondent = self._respondents.get(target.subject.end, {}).get(area)
        reply = respondent and answer(respondent, target.plan, target.target, target.probes)
        return Reply(target.epoch, target.subject, target.round, reply) if reply else None
