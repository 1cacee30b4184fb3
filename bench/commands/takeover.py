"""Compares an area's reports with those of a resting standby that is called in each window."""

import argparse
import copy
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from swingwatch.arrays import STEP_S
from swingwatch.cluster.local import lay_out
from swingwatch.config import NodeContext
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import OSCILLATING, LocalFit
from swingwatch.nodes.area_samples import FIT_SPAN_S, AreaSamples
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.raw import new_run
from swingwatch.protocol.messages import Subject
from swingwatch.signals.swing import same_swing
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import Simulation

AREAS, ORIGIN_S = 10, 1_800_000_000
NOTABLE_MHZ = 5.0
SCENARIOS = ["default", "quiet", "forced", "unstable", "limit-cycle", "converter"]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--scenarios", nargs="+", default=SCENARIOS)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1000, 1010))
    parser.add_argument("--seconds", type=int, default=300)


def run(options: argparse.Namespace) -> None:
    for name in options.scenarios:
        counts = Counter[str]()
        for seed in options.seeds:
            simulation = Simulation.of(load_scenario(name), AREAS, seed, ORIGIN_S)
            for first, standby in both_reports(simulation, seed % AREAS, options.seconds):
                counts["windows"] += 1
                counts["with a warning"] += _warns(first)
                counts["warning missed"] += _warns(first) and not _warns(standby)
                counts["warning added"] += _warns(standby) and not _warns(first)
                counts["swing of 5 mHz missed"] += _lacks(standby, first)
                counts["added"] += _lacks(first, standby)
                counts["other votes"] += first.modes.tobytes() != standby.modes.tobytes()
                counts["other tones"] += len(first.tones_hz) != len(standby.tones_hz)
        print(f"{name}: " + ", ".join(f"{n} {what}" for what, n in counts.items()), flush=True)


def both_reports(
    simulation: Simulation, area: int, seconds: int
) -> Iterator[tuple[LocalFit, LocalFit]]:
    config, fits = lay_out(AREAS, "127.0.0", 0, standbys=True), list[LocalFit]()
    stream = config.named(f"area-{area}").streams[0].name
    configuration = encode_configuration(simulation.layout(area).configuration)

    def note(fit: LocalFit) -> Participant:
        fits.append(fit)
        return Participant(fit)

    with tempfile.TemporaryDirectory() as folder:
        first, standby = (
            AreaSamples(NodeContext(Path(folder), config, f"{role}-{area}"), note)
            for role in ("area", "standby")
        )
    for end in range(ORIGIN_S + STEP_S, ORIGIN_S + seconds, STEP_S):
        frames = new_run(stream, configuration, [simulation.frames(area, end - STEP_S, end)])
        frames.arrival_s = end
        for half in first, standby:
            half._buffer.add(frames)
        called = copy.copy(standby)
        called._monitor, called._turns = copy.deepcopy((standby._monitor, standby._turns))
        fits.clear()
        for half in first, called:
            half.fit(Subject("window", end), end, lambda: 0.0)
        standby.rest(end, end + 1)
        if len(fits) == 2 and end >= ORIGIN_S + FIT_SPAN_S:
            yield fits[0], fits[1]


def _warns(fit: LocalFit) -> bool:
    return bool((fit.swings["kind"] != OSCILLATING).any())


def _lacks(fit: LocalFit, other: LocalFit) -> bool:
    """Whether the other has a notable swing that this has not."""
    notable_hz = other.swings["hz"][other.swings["mhz"] >= NOTABLE_MHZ].tolist()
    own_hz = fit.swings["hz"].tolist()
    return not all(any(same_swing(hz, own) for own in own_hz) for hz in notable_hz)
