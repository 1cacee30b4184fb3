"""What can go wrong. Each fault starts now and ends by itself after `for_s`."""

from collections.abc import Callable, Iterable

from bench.protocol.cluster import NOTICE_CUT_S, REDIAL_S, Cluster, SimulatedCoordinator
from bench.protocol.ledger import NAME as LEDGER
from bench.protocol.network import Process, Weather

Fault = Callable[[Cluster, SimulatedCoordinator, float], None]
ELECTION_S = (0.25, 0.66)  # etcd's, as measured with the default timing


def crash(cluster: Cluster, victim: Process, for_s: float, noticed: bool = True) -> None:
    cluster.kill(victim, noticed)
    cluster.network.after(for_s, lambda: cluster.start(victim))


def pause(cluster: Cluster, victim: Process, for_s: float) -> None:
    victim.paused_until_s = max(victim.paused_until_s, cluster.network.now_s + for_s)


def lose_machine(cluster: Cluster, victim: Process, for_s: float) -> None:
    """The coordinator, the leading ledger member and some areas, without a word."""
    chance = cluster.network.chance
    areas = chance.sample(list(cluster.areas.values()), max(1, cluster.config.hostile_budget // 2))
    for process in (victim, *areas):
        crash(cluster, process, for_s, noticed=False)
    lose_quorum(cluster, victim, chance.uniform(*ELECTION_S))


def lose_quorum(cluster: Cluster, _: Process, for_s: float) -> None:
    ledger = cluster.ledger
    ledger.no_quorum_until_s = max(ledger.no_quorum_until_s, cluster.network.now_s + for_s)


def cut_from_areas(cluster: Cluster, victim: Process, for_s: float) -> None:
    _cut(cluster, victim.name, [area.name for area in cluster.areas.values()], for_s)


def cut_from_ledger(cluster: Cluster, victim: Process, for_s: float) -> None:
    _cut(cluster, victim.name, [LEDGER], for_s)


def cut_from_peers(cluster: Cluster, victim: Process, for_s: float) -> None:
    _cut(cluster, victim.name, cluster.coordinators, for_s)


def isolate(cluster: Cluster, victim: Process, for_s: float) -> None:
    areas = [area.name for area in cluster.areas.values()]
    _cut(cluster, victim.name, [LEDGER, *cluster.coordinators, *areas], for_s)


def wrong_clock(cluster: Cluster, victim: Process, for_s: float) -> None:
    chance = cluster.network.chance
    error_s = chance.choice((-1, 1)) * 10 ** chance.uniform(-1, 6)
    processes = (victim, chance.choice(list(cluster.areas.values())))

    def set_error(to_s: float) -> None:
        for process in processes:
            process.clock_error_s = to_s

    # A second wrong machine, with the third coordinator down, would be a majority.
    if not any(coordinator.clock_error_s for coordinator in cluster.coordinators.values()):
        set_error(error_s)
        cluster.network.after(for_s, lambda: set_error(0.0))


def late_samples(cluster: Cluster, _: Process, for_s: float) -> None:
    now_s = cluster.network.now_s
    for area in cluster.areas.values():
        area.held_back_s = (min(area.held_back_s[0], now_s), now_s + for_s)


def bad_weather(cluster: Cluster, _: Process, for_s: float) -> None:
    network, chance = cluster.network, cluster.network.chance
    network.weather = Weather(
        chance.uniform(0.002, 0.2), chance.uniform(0, 0.3), chance.uniform(0, 0.3)
    )
    network.after(for_s, lambda: setattr(network, "weather", Weather()))


def crash_everything(cluster: Cluster, _: Process, for_s: float) -> None:
    for process in (*cluster.coordinators.values(), *cluster.areas.values()):
        crash(cluster, process, for_s * cluster.network.chance.uniform(0.5, 1))


def _cut(
    cluster: Cluster, victim: str, others: Iterable[str], for_s: float, ways: tuple[int, ...] = ()
) -> None:
    """Outwards (1), inwards (-1) or both."""
    network, ways = cluster.network, ways or cluster.network.chance.choice(((1,), (-1,), (1, -1)))
    pairs = [(victim, other) if way == 1 else (other, victim) for other in others for way in ways]
    network.cuts.update(pairs)
    network.after(for_s, lambda: network.cuts.subtract(pairs))
    for delay_s in (NOTICE_CUT_S, for_s + REDIAL_S):
        network.after(delay_s, cluster.relink)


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
