"""What can go wrong. Each fault starts now and ends by itself after `for_s`."""

from collections.abc import Callable, Iterable

from bench.protocol.cast import NOTICE_CUT_S, REDIAL_S, Cast, SimulatedCoordinator
from bench.protocol.ledger import NAME as LEDGER
from bench.protocol.network import Process, Weather

Fault = Callable[[Cast, SimulatedCoordinator, float], None]
ELECTION_S = (0.25, 0.66)  # etcd's, as measured with the default timing


def crash(cast: Cast, victim: Process, for_s: float, noticed: bool = True) -> None:
    cast.kill(victim, noticed)
    cast.network.after(for_s, lambda: cast.start(victim))


def pause(cast: Cast, victim: Process, for_s: float) -> None:
    victim.paused_until_s = max(victim.paused_until_s, cast.network.now_s + for_s)


def lose_machine(cast: Cast, victim: Process, for_s: float) -> None:
    """The coordinator, the leading ledger member and some areas, without a word."""
    chance = cast.network.chance
    areas = chance.sample(list(cast.areas.values()), max(1, cast.config.hostile_budget // 2))
    for process in (victim, *areas):
        crash(cast, process, for_s, noticed=False)
    lose_quorum(cast, victim, chance.uniform(*ELECTION_S))


def lose_quorum(cast: Cast, _: Process, for_s: float) -> None:
    ledger = cast.ledger
    ledger.no_quorum_until_s = max(ledger.no_quorum_until_s, cast.network.now_s + for_s)


def cut_from_areas(cast: Cast, victim: Process, for_s: float) -> None:
    _cut(cast, victim.name, [area.name for area in cast.areas.values()], for_s)


def cut_from_ledger(cast: Cast, victim: Process, for_s: float) -> None:
    _cut(cast, victim.name, [LEDGER], for_s)


def cut_from_peers(cast: Cast, victim: Process, for_s: float) -> None:
    _cut(cast, victim.name, cast.coordinators, for_s)


def isolate(cast: Cast, victim: Process, for_s: float) -> None:
    areas = [area.name for area in cast.areas.values()]
    _cut(cast, victim.name, [LEDGER, *cast.coordinators, *areas], for_s)


def wrong_clock(cast: Cast, victim: Process, for_s: float) -> None:
    chance = cast.network.chance
    error_s = chance.choice((-1, 1)) * 10 ** chance.uniform(-1, 6)
    processes = (victim, chance.choice(list(cast.areas.values())))

    def set_error(to_s: float) -> None:
        for process in processes:
            process.clock_error_s = to_s

    # A second wrong machine, with the third coordinator down, would be a majority.
    if not any(coordinator.clock_error_s for coordinator in cast.coordinators.values()):
        set_error(error_s)
        cast.network.after(for_s, lambda: set_error(0.0))


def late_samples(cast: Cast, _: Process, for_s: float) -> None:
    now_s = cast.network.now_s
    for area in cast.areas.values():
        area.held_back_s = (min(area.held_back_s[0], now_s), now_s + for_s)


def bad_weather(cast: Cast, _: Process, for_s: float) -> None:
    network, chance = cast.network, cast.network.chance
    network.weather = Weather(
        chance.uniform(0.002, 0.2), chance.uniform(0, 0.3), chance.uniform(0, 0.3)
    )
    network.after(for_s, lambda: setattr(network, "weather", Weather()))


def crash_everything(cast: Cast, _: Process, for_s: float) -> None:
    for process in (*cast.coordinators.values(), *cast.areas.values()):
        crash(cast, process, for_s * cast.network.chance.uniform(0.5, 1))


def _cut(cast: Cast, victim: str, others: Iterable[str], for_s: float) -> None:
    """Outwards, inwards or both."""
    network, ways = cast.network, cast.network.chance.choice(((1,), (-1,), (1, -1)))
    pairs = [(victim, other) if way == 1 else (other, victim) for other in others for way in ways]
    network.cuts.update(pairs)
    network.after(for_s, lambda: network.cuts.subtract(pairs))
    for delay_s in (NOTICE_CUT_S, for_s + REDIAL_S):
        network.after(delay_s, cast.relink)


ONE_MACHINE: list[Fault] = [
    crash,
    pause,
    lose_machine,
    cut_from_areas,
    cut_from_ledger,
    cut_from_peers,
    isolate,
    wrong_clock,
]
ANY: list[Fault] = [*ONE_MACHINE, lose_quorum, late_samples, bad_weather, crash_everything]
