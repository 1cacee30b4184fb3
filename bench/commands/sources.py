"""How often energy flow names the simulator's source, told the swing's frequency."""

import argparse
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from swingwatch.arrays import LEAD_S, WINDOW_S
from swingwatch.estimator.area.energy_flow import energy_flows
from swingwatch.estimator.certify.sources import find_source
from swingwatch.estimator.flows import Flow, Flows
from swingwatch.record import Source
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World

SCENARIOS = "forced", "limit-cycle"
SPAN_S = LEAD_S + WINDOW_S
ENDS_S = range(64, 125, 12)
OUTCOMES = "right", "right, corroborated", "wrong", "wrong, corroborated", "nobody"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--areas", type=int, default=40)
    parser.add_argument("--seeds", type=int, nargs=2, default=(200, 230), metavar=("FROM", "TO"))


def run(options: argparse.Namespace) -> None:
    print("| Scenario | Case | " + " | ".join(OUTCOMES) + " |\n" + "|---" * 7 + "|")
    for name in SCENARIOS:
        tallies: dict[str, Counter[str]] = defaultdict(Counter)
        for seed in range(*options.seeds):
            world = World(load_scenario(name), options.areas, seed)
            [driver] = [one for one in world.events.injections(100, 101) if one.end_s > 125]
            for case, source in _trials(world, driver.area, driver.rates[0].imag / (2 * np.pi)):
                at = 4 if source is None else 0 if source.area == driver.area else 2
                tallies[case].update(OUTCOMES[at : at + 1 + bool(source and source.corroborated)])
        for case, tally in tallies.items():
            print(f"| `{name}` | {case} | " + " | ".join(str(tally[o]) for o in OUTCOMES) + " |")


def _trials(world: World, driver: int, hz: float) -> Iterator[tuple[str, Source | None]]:
    lines = {area: world.line_settings(area) for area in range(world.areas)}
    neighbour = int(world.lines(driver).far_areas[0])
    for end_s in ENDS_S:
        flows = {
            area: energy_flows(world.terminals(area, end_s - SPAN_S, end_s), [hz])[0].flows
            for area in lines
        }
        size = 10 * abs(flows[driver][0].mw_rad_s)
        yield "no lines configured", find_source(flows, {})
        yield "far ends configured", find_source(flows, lines)
        for case, liar, claim in (
            ("the source denies it", driver, -size / 100),
            ("a neighbour claims it", neighbour, size),
            ("a neighbour blames others", neighbour, -size),
        ):
            yield case, find_source(flows | {liar: _claiming(flows[liar], claim)}, lines)


def _claiming(flows: Flows, mw_rad_s: float) -> Flows:
    return tuple(Flow(flow.terminal, mw_rad_s, flow.draws_power) for flow in flows)
