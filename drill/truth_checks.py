"""Checks the alarms against the simulated grid itself.

The other checks of alarms take the areas' reports and the gateways' own rules on trust.
"""

from collections.abc import Iterator, Sequence
from math import inf

from drill.history import Violation
from drill.swing_checks import (
    ALARM_GROUNDS,
    AlarmTimeline,
    grounds_span,
    is_covered,
    is_near,
)
from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.arrays import WINDOW_S
from swingwatch.signals.swing import WELL_DAMPED_PCT, same_swing
from swingwatch.simulator.events import Cycle
from swingwatch.simulator.scenario import Forced, LimitCycle
from swingwatch.simulator.setup import Simulation
from swingwatch.simulator.world import World

GOES_ON_S = 10  # after an alarm's end
NOTICEABLE_MHZ = 5.0
UNDAMPED_PCT = 0.5
PLAINLY_DAMPED_PCT = WELL_DAMPED_PCT + 1.5  # beyond what an estimate misses by chance


def check_against_truth(events: Sequence[AlarmEvent], simulation: Simulation) -> list[Violation]:
    return [*_kept_up(events, simulation), *_have_causes(events, simulation)]


def _kept_up(events: Sequence[AlarmEvent], simulation: Simulation) -> Iterator[Violation]:
    timeline = AlarmTimeline(events)
    for event in events:
        alarm, at_s = event.alarm, event.at - simulation.origin_s
        if event.event in ("cleared", "lapsed") and alarm.confirmed and alarm.kind in ALARM_GROUNDS:
            hz = alarm.frequency_hz or 0
            heirs = (each for each in timeline.up_at(event.at + 1) if each.confirmed)
            is_taken_over = is_covered(alarm, heirs)
            world, ends_s = simulation.world, (at_s, at_s + GOES_ON_S)
            goes_on = all(_swings_steadily(world, hz, end_s) for end_s in ends_s)
            if goes_on and event.event == "cleared" and _is_of_an_earlier_cause(alarm, simulation):
                later = timeline.up_at(event.at + WINDOW_S)
                is_taken_over |= any(
                    a.confirmed and is_near(a.frequency_hz or 0, hz) for a in later
                )
            if goes_on and not is_taken_over:
                yield Violation("promise 50", f"a swing went on, and its alarm ended: {event.id}")


def _is_of_an_earlier_cause(alarm: Alarm, simulation: Simulation) -> bool:
    """Whether it is about a damping that was read before a limit cycle began there. The simulated
    grid rings down beside such a cycle as it did before, which rightly clears that alarm. The
    cycle must then get its own."""
    if alarm.kind != "low_damping" or alarm.seen_at is None:
        return False
    seen_s, ended_s = (at - simulation.origin_s for at in (alarm.seen_at, alarm.changed_at))
    going_on = simulation.world.events.injections(ended_s - WINDOW_S, ended_s)
    steady = [each for each in going_on if isinstance(each.event, Forced | LimitCycle)]
    is_later = [isinstance(each.event, LimitCycle) and each.start_s > seen_s for each in steady]
    return bool(is_later) and all(is_later)


def _swings_steadily(world: World, hz: float, end_s: float) -> bool:
    """Throughout the window, at a noticeable size."""
    sources = world.events.injections(end_s - WINDOW_S, end_s)
    for source in sources:
        if isinstance(forced := source.event, Forced) and same_swing(source.tones_hz[0], hz):
            is_whole = source.start_s <= end_s - WINDOW_S and end_s <= source.end_s
            if is_whole and forced.size_mhz >= NOTICEABLE_MHZ:
                return True
    # A mode's amplitude includes any ringdown, which dies away beside a simulated limit cycle.
    cycles_mhz = {each.mode: each.size_mhz(end_s) for each in sources if isinstance(each, Cycle)}
    return any(
        same_swing(mode.frequency_hz, hz)
        and mode.damping_range_pct[1] < UNDAMPED_PCT
        and min(mode.amplitude_mhz, cycles_mhz.get(mode.index, inf)) >= NOTICEABLE_MHZ
        for mode in world.truth(end_s).modes
    )


def _have_causes(events: Sequence[AlarmEvent], simulation: Simulation) -> Iterator[Violation]:
    """No fault of the cluster may raise an alarm about a grid that has long been well."""
    world = simulation.world
    for event in events:
        alarm = event.alarm
        if event.event == "raised" and alarm.confirmed and alarm.kind in ALARM_GROUNDS:
            span = grounds_span(event, events)
            first_s, last_s = (max(int(at - simulation.origin_s), 0) for at in span)
            sources = (each.event for each in world.events.injections(first_s, last_s))
            if not (
                world.scenario.converters
                or any(isinstance(each, Forced | LimitCycle) for each in sources)
                or any(
                    mode.damping_pct < PLAINLY_DAMPED_PCT
                    for at_s in range(first_s, last_s + 1)
                    for mode in world.true_modes(at_s)
                )
            ):
                yield Violation("P7", f"the grid was well, and an alarm rose: {event.id}")
