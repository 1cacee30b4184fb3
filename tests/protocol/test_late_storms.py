"""Whatever overlaps, each honest swing is soon in the ledger: in its own window, if that can be."""

from collections import defaultdict
from itertools import pairwise

import pytest

from bench.notices.cluster import QUIET, fit_of
from bench.protocol import faults
from bench.protocol.trial import warmed_up
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import GROWING
from swingwatch.protocol.messages import HandedOver
from swingwatch.protocol.timing import latest_end

pytestmark = pytest.mark.slow

HZ, MHZ, LIAR = 1.13, 200, 0
SWINGING = Participant(fit_of([(HZ, MHZ, GROWING)]))
STORM_S, TOLD_WITHIN_S = 120, 60


def cut_off(cluster, area, for_s):
    names = list(cluster.coordinators)
    faults._cut(cluster, area.name, cluster.network.chance.choice([names, names, names[:2]]), for_s)


def deaf_leader(cluster, area, for_s):
    faults._cut(cluster, area.name, [cluster.leader().name], for_s)


def failover(cluster, _, for_s):
    faults.crash(cluster, cluster.leader(), for_s / 4)


def no_coordinator(cluster, _, for_s):
    for coordinator in cluster.coordinators.values():
        faults.crash(cluster, coordinator, for_s)


FAULTS = [
    *[cut_off] * 4,
    *[failover] * 2,
    deaf_leader,
    no_coordinator,
    faults.lose_quorum,
    faults.bad_weather,
]


def storm(seed):
    """Gives the cluster once all is well again, and each window's areas that swung."""
    cluster = warmed_up(seed)
    network, chance = cluster.network, cluster.network.chance
    start, areas = latest_end(network.now_s) + 4, chance.sample(range(1, 10), chance.randint(1, 5))
    calm_at_s, swung = start + STORM_S, defaultdict(set)
    for area in areas:
        first = start + 2 * chance.randrange(15)
        for end in range(first, first + chance.choice([2, 20, 80]), 2):
            swung[end].add(area)
    silent = {LIAR: None}
    cluster.respondent = lambda area, end: (
        SWINGING if area in swung.get(end, ()) else silent.get(area, QUIET)
    )
    cluster.sealed_end = 0
    while network.now_s < calm_at_s:
        if chance.random() < 0.15:
            for_s = min(chance.choice([3, 10, 40, 100]), calm_at_s - network.now_s)
            chance.choice(FAULTS)(cluster, cluster.areas[chance.choice(areas)], for_s)
        if seed % 2 and chance.random() < 0.05:
            cluster.sealed_end = cluster.ledger.head.last_window_end - 62
            cluster.ledger.seal(cluster.sealed_end)
        lie = Participant(fit_of([(chance.uniform(1.5, 3), 50, GROWING)])).report
        lies = [(end, chance.random() < 0.5, lie) for end in chance.choices(list(swung), k=2)]
        for name in cluster.coordinators:
            cluster.areas[LIAR]._send(name, HandedOver(lies))
        network.run_until(network.now_s + 1)
    return cluster, swung


def told(cluster):
    """By window: the areas in its standing version, those listed later, and its versions."""
    own, listed, versions = {}, defaultdict(set), defaultdict(list)
    for record in (entry.record() for _, entry in cluster.ledger.written):
        if record.series == "window":
            versions[record.window.end].append(record)
            claims = (claim for notice in record.notices for claim in notice.claims)
            own[record.window.end] = {c.area for c in claims if c.amplitude_mhz == MHZ}
        for each in record.earlier_swings:
            assert (each.kind, each.frequency_hz, each.amplitude_mhz) == ("growing", HZ, MHZ)
            for end in range(each.first_end, each.last_end + 1, 2):
                listed[end].add(each.area)
    return own, listed, versions


SLOW = [pytest.param(n, marks=pytest.mark.slow) for n in range(4, 40)]


@pytest.mark.parametrize("seed", [*range(4), *SLOW])
def test_every_swing_is_in_the_ledger_a_minute_after_the_faults(seed):
    cluster, swung = storm(seed)
    cluster.network.run_until(cluster.network.now_s + TOLD_WITHIN_S)
    own, listed, versions = told(cluster)
    for end, areas in swung.items():
        assert own[end] | listed[end] == areas
        standing = versions[end][-1]
        confirmed = {notice.frequency_hz for notice in standing.notices if notice.confirmed}
        assert confirmed == ({HZ} if len(own[end]) > standing.hostile_budget else set())
        for old, new in pairwise(versions[end]):
            assert new.notices[: len(old.notices)] == old.notices


@pytest.mark.parametrize("seed", range(40, 48))
def test_every_swing_ends_up_in_its_own_window_unless_that_was_sealed(seed):
    cluster, swung = storm(seed)
    cluster.network.run_until(max(swung) + 665)
    own, _, _ = told(cluster)
    assert all(own[end] == areas for end, areas in swung.items() if end > cluster.sealed_end)
    for area in cluster.areas.values():
        owed = area.machine._owed
        assert owed.since() is None and owed.old_swing(cluster.network.now_s) is None
