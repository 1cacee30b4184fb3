"""Quiet hours through the ambient series and the alarm rules, at the live cluster's pace."""

from collections.abc import Iterator
from functools import partial

from swingwatch.config import GatewaySettings
from swingwatch.estimator.area.ambient.history import History
from swingwatch.estimator.area.ambient.trace import PIECE_S
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.gateway.alarms.judge import alarm_events
from swingwatch.nodes.area_ambient import PIECES_A_FIT
from swingwatch.protocol.background import AMBIENT_EVERY_S
from swingwatch.record import Record, Window
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World

SPAN_S = 1200
FIT_EVERY_S = PIECES_A_FIT * PIECE_S


def alarms_raised(areas: int, seconds: int, seed: int) -> list[str]:
    """No mode of the scenario `quiet` is under 6.5%, so every alarm is a nuisance."""
    events = alarm_events(_records(areas, seconds, seed), GatewaySettings(), {})
    return [f"grid {seed} at {e.at} s: {e.alarm.text}" for e in events if e.event == "raised"]


def _records(areas: int, seconds: int, seed: int) -> Iterator[Record]:
    world = World(load_scenario("quiet"), areas, seed)
    histories = [History(SPAN_S) for _ in range(areas)]
    for fitted_s in range(FIT_EVERY_S, seconds, FIT_EVERY_S):
        fits = (
            history.fit_samples(partial(world.samples, area), 0, fitted_s)
            for area, history in enumerate(histories)
        )
        voters = {area: Participant(fit) for area, fit in enumerate(fits) if fit}
        verdict = solve_in_process("ambient", range(areas), areas // 10, voters)
        first = fitted_s + -fitted_s % AMBIENT_EVERY_S
        for end in range(first, fitted_s + FIT_EVERY_S, AMBIENT_EVERY_S):
            yield verdict.as_record(Window(max(0, end - SPAN_S), end))
