"""Areas with standbys, on the simulated network."""

from collections import Counter
from math import inf

import numpy as np
import pytest
from support.pmu import ORIGIN_S, configuration, frames, run_of

from bench.protocol.trial import AREAS, warmed_up
from swingwatch.cluster.local import lay_out
from swingwatch.config import NodeContext
from swingwatch.config.halves import standbys_in
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.model import SWING, SWING_KINDS, LocalFit
from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.protocol.messages import Checkpoint, Health, Reply, Subject, Target
from swingwatch.protocol.pairs import WHOLE_S
from swingwatch.protocol.timing import latest_end

CONFIG = lay_out(AREAS, "127.0.0", 0, standbys=True)


def settled(seed=1):
    cluster = warmed_up(seed, config=CONFIG)
    wait(cluster, WHOLE_S + 2)
    return cluster


def wait(cluster, seconds):
    cluster.network.run_until(cluster.network.now_s + seconds)


def records(cluster, since_s):
    written = ((at_s, entry.record()) for at_s, entry in cluster.ledger.written)
    return [(at_s, r) for at_s, r in written if r.series == "window" and r.window.end > since_s]


def resting(cluster):
    return {~half for half, area in cluster.areas.items() if area.machine.is_resting}


def statuses(cluster):
    cluster.network.run_until(latest_end(cluster.network.now_s) + 3.2)
    return cluster.leader().machine.status(cluster.leader().steady_s).areas


def swinging(hz=1.9, mhz=40, mw=0, kind="growing"):
    swings = np.zeros(1, SWING)
    swings["mw"] = mw
    swings["hz"], swings["width_hz"], swings["mhz"], swings["over_ambient"] = hz, 0.02, mhz, 50
    swings["kind"], swings["log_odds"] = SWING_KINDS.index(kind), 0.1
    swings["damping_pct"], swings["image_hz"] = -0.8, np.nan
    return Participant(LocalFit("quiet", swings=swings))


def report_a_swing(cluster, halves):
    usual, swing = cluster.respondent, swinging()
    cluster.respondent = lambda half, end: swing if half in halves else usual(half, end)


def notices(cluster, since_s):
    standing = {r.window.end: r for _, r in records(cluster, since_s)}
    return {end: [n for n in r.notices if n.frequency_hz > 1.8] for end, r in standing.items()}


def test_standbys_rest_while_all_is_well():
    cluster = settled()
    assert not any(each.absent_half or each.is_starting for each in statuses(cluster))
    assert resting(cluster) == set(range(AREAS))


@pytest.mark.slow
@pytest.mark.parametrize("noticed", [True, False])
@pytest.mark.parametrize("count", [1, 3, 5, AREAS])
@pytest.mark.parametrize("before_s", [0.04, 0.9, 1.7])
def test_a_standby_votes_in_the_very_window_that_its_area_misses(before_s, count, noticed):
    cluster = settled()
    end = latest_end(cluster.network.now_s) + 4
    cluster.network.run_until(end - before_s)
    for area in range(count):
        cluster.kill(cluster.areas[area], noticed)
    wait(cluster, 9)
    since = records(cluster, end - 1)
    assert len(since) >= 4
    for at_s, record in since:
        assert (record.version, record.status, record.silent) == (1, "estimate", [])
        assert set(range(count)) <= set(record.solver.standbys)
        assert at_s - record.window.end < (1 if record.window.end == end and not noticed else 0.3)
    assert statuses(cluster)[0].absent_half == "area-0"


@pytest.mark.parametrize("noticed", [True, False])
def test_the_solve_waits_for_a_standby_that_is_slower_than_all_the_areas(noticed):
    cluster = settled()
    standby, send = cluster.areas[~4], cluster.areas[~4]._send
    standby._send = lambda *what: cluster.network.after(0.06, lambda: send(*what))
    cluster.kill(cluster.areas[4], noticed)
    since_s = cluster.network.now_s
    wait(cluster, 6)
    assert [(r.version, r.silent) for _, r in records(cluster, since_s)] == [(1, [])] * 3


def test_a_standby_that_is_as_slow_as_its_area_rests_until_that_fails():
    cluster = settled()
    area, fit, fitted = cluster.areas[4], cluster.areas[~4].fit, []
    slow_down(cluster, 4, 0.4)
    slow_down(cluster, ~4, 0.4)
    cluster.areas[~4].fit = lambda subject, *rest: fitted.append(subject) or fit(subject, *rest)
    wait(cluster, 4)
    fitted.clear()
    wait(cluster, 10)
    assert not [subject for subject in fitted if subject.attempt is None]
    cluster.kill(area, noticed=False)
    end = latest_end(cluster.network.now_s) + 2
    wait(cluster, 2.5)
    assert Subject("window", end) in fitted


def test_an_area_that_returns_takes_over_only_once_its_window_is_whole():
    cluster = settled()
    cluster.kill(cluster.areas[4], noticed=True)
    wait(cluster, 6)
    cluster.start(cluster.areas[4])
    since_s = cluster.network.now_s
    wait(cluster, WHOLE_S - 6)
    assert all(4 in record.solver.standbys for _, record in records(cluster, since_s))
    assert statuses(cluster)[4].is_starting
    wait(cluster, 8)
    assert not statuses(cluster)[4].is_starting and 4 in resting(cluster)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_halves_that_flap_cost_no_vote(seed):
    cluster = settled(seed)
    chance, since_s = cluster.network.chance, cluster.network.now_s
    for _ in range(6):
        victims = [cluster.areas[chance.choice([a, ~a])] for a in chance.sample(range(AREAS), 4)]
        for _ in range(3):
            cluster.network.run_until(latest_end(cluster.network.now_s) + chance.uniform(2.8, 3.9))
            for victim in victims:
                cluster.kill(victim, noticed=True)
            wait(cluster, chance.uniform(0.1, 4))
            for victim in victims:
                cluster.start(victim)
        wait(cluster, 6)
    seen = Counter((r.version, r.status, len(r.silent)) for _, r in records(cluster, since_s))
    assert list(seen) == [(1, "estimate", 0)]


def test_a_standby_watches_by_itself_while_it_hears_no_coordinator():
    cluster = settled()
    cluster.kill(cluster.areas[4], noticed=True)
    for coordinator in cluster.coordinators.values():
        cluster.kill(coordinator, noticed=True)
    report_a_swing(cluster, swinging_halves := {~4})
    since_s = cluster.network.now_s
    wait(cluster, 10)
    assert not resting(cluster)
    swinging_halves.clear()
    for coordinator in cluster.coordinators.values():
        cluster.start(coordinator)
    wait(cluster, 20)
    assert [len(each) for each in notices(cluster, since_s).values()][:6] == [1] * 5 + [0]


def test_two_active_halves_that_agree_confirm_nothing_but_two_areas_do():
    cluster = settled()
    cluster.areas[~4].machine._may_rest["a coordinator that hangs"] = False
    report_a_swing(cluster, halves := {4, ~4})
    since_s = cluster.network.now_s
    wait(cluster, 20)
    said = [(n.areas, n.confirmed) for own in notices(cluster, since_s).values() for n in own]
    assert said == [([4], False)] * 10
    halves.add(5)
    halves.add(~5)
    wait(cluster, 4)
    assert list(notices(cluster, since_s).values())[-1][0].confirmed


@pytest.mark.parametrize(("voter", "seer"), [(4, ~4), (~4, 4)])
def test_pr2_js26_a_swing_that_only_the_half_with_no_vote_sees_is_listed(voter, seer):
    cluster = settled()
    cluster.areas[voter].whole_sensors = lambda end: 4
    wait(cluster, 6)
    report_a_swing(cluster, halves := {seer})
    since_s = cluster.network.now_s
    wait(cluster, 10)
    halves.clear()
    wait(cluster, 8)
    assert [len(each) for each in notices(cluster, since_s).values()][:4] == [1] * 4
    assert all((4 in standbys_in(r)) == (voter < 0) for _, r in records(cluster, since_s))
    assert (cluster.areas[seer].machine._owed.since() or inf) > since_s + 10


def test_pr2_halves_that_see_much_the_same_swing_cause_no_revision():
    cluster = settled()
    usual, own = cluster.respondent, {4: swinging(), ~4: swinging(hz=1.901, mhz=40.2)}
    wait(cluster, latest_end(cluster.network.now_s) + 3.5 - cluster.network.now_s)
    cluster.respondent = lambda half, end: own.get(half) or usual(half, end)
    since_s = cluster.network.now_s
    wait(cluster, 20)
    assert {record.version for _, record in records(cluster, since_s)} == {1}
    assert cluster.areas[~4].machine._owed.since() > since_s + 10


@pytest.mark.parametrize(("mhz", "is_listed"), [(0.1, False), (2, True)])
def test_xi9_a_half_with_more_noise_in_a_calm_signal_causes_no_revision(mhz, is_listed):
    cluster = settled()
    usual, own = cluster.respondent, {4: swinging(mhz=0.03, mw=40), ~4: swinging(mhz=mhz, mw=40)}
    wait(cluster, latest_end(cluster.network.now_s) + 3.5 - cluster.network.now_s)
    cluster.respondent = lambda half, end: own.get(half) or usual(half, end)
    since_s = cluster.network.now_s
    wait(cluster, 20)
    assert any(record.version > 1 for _, record in records(cluster, since_s)) == is_listed


def test_pr2_a_break_that_both_halves_have_moves_no_vote():
    cluster = settled()
    since_s = cluster.network.now_s
    for half in 4, ~4:
        cluster.areas[half].whole_sensors = lambda end: 1 if 3 < end - since_s < 9 else 3
    wait(cluster, 14)
    assert not any(4 in standbys_in(record) for _, record in records(cluster, since_s))


def test_pr2_a_resting_standby_tells_each_windows_swings_and_counts_its_whole_sensors(tmp_path):
    standby = AreaSamples(NodeContext(tmp_path, CONFIG, "standby-4"), Participant)
    whole, broken = configuration(), configuration(2, first_idcode=9)
    for config, stream, span in (
        (whole, "a", (0, 40)),
        (broken, "b", (0, 20)),
        (broken, "b", (28, 40)),
    ):
        standby._buffer.add(run_of(config, frames(config, *span), stream))
    for end in (ends := range(ORIGIN_S + 30, ORIGIN_S + 41, 2)):
        assert standby.rest(end, end + 1)
    assert [end for end, _ in standby.take_late_reports()] == list(ends)
    assert standby.whole_sensors(ends[-1]) == 3


def test_a_pair_is_one_witness_of_the_time():
    cluster = settled()
    clocks = cluster.leader().machine._roster.clocks()
    assert len(clocks.each_samples_s) == AREAS


def test_the_half_whose_report_did_not_stand_has_no_say_in_the_rounds():
    cluster, to_area = settled(), {}
    for name, coordinator in cluster.coordinators.items():
        to_area[name] = coordinator._to_area

        def forestall(half, message, own=coordinator):
            if half == 4 and isinstance(message, Target):
                reply = Reply(message.epoch, message.subject, message.round, b"nonsense")
                own.machine.from_area(~4, reply, own.steady_s)
                forestalled.append(reply)
            to_area[own.name](half, message)

        coordinator._to_area = forestall
    since_s, forestalled = cluster.network.now_s, []
    wait(cluster, 10)
    assert forestalled and all(4 in record.contributing for _, record in records(cluster, since_s))


def cut(cluster, coordinator, *halves):
    """Until the returned function is called. Both sides notice at once."""
    ways = [(coordinator.name, cluster.areas[half].name) for half in halves]
    ways += [way[::-1] for way in ways]
    cluster.network.cuts.update(ways)
    cluster.relink()
    return lambda: (cluster.network.cuts.subtract(ways), cluster.relink())


def slow_down(cluster, half, by_s):
    send = cluster.areas[half]._send
    cluster.areas[half]._send = lambda *what: cluster.network.after(by_s, lambda: send(*what))


def silent_since(cluster, since_s):
    firsts = [record for _, record in records(cluster, since_s) if record.version == 1]
    assert firsts
    return [area for record in firsts for area in record.silent]


def test_ck8_a_standby_is_called_on_a_new_link_though_the_followers_let_it_rest():
    cluster = settled()
    cut(cluster, cluster.leader(), 4)
    heal = cut(cluster, cluster.leader(), ~4)
    cluster.network.run_until(since_s := latest_end(cluster.network.now_s) + 7)
    heal()
    wait(cluster, 6)
    assert not silent_since(cluster, since_s)


def test_ck8_a_report_that_a_cut_held_up_does_not_put_off_the_next_call():
    cluster = settled()
    end = latest_end(cluster.network.now_s) + 4
    cluster.network.run_until(end - 1)
    slow_down(cluster, 4, 1.5)
    wait(cluster, 8)
    assert not silent_since(cluster, end - 1)


def test_ck8_a_half_that_has_only_just_linked_is_waited_for():
    cluster = settled()
    cluster.kill(cluster.areas[4], noticed=True)
    slow_down(cluster, ~4, 0.09)
    cluster.network.run_until(since_s := latest_end(cluster.network.now_s) + 5)
    cut(cluster, cluster.leader(), ~4)()
    wait(cluster, 2)
    assert not silent_since(cluster, since_s)


def test_ck8_a_report_that_found_no_link_is_sent_once_there_is_one():
    cluster = settled()
    for area in range(5, AREAS):
        slow_down(cluster, area, 0.2)
    end = latest_end(cluster.network.now_s) + 4
    cluster.network.run_until(end - 0.5)
    heal = cut(cluster, cluster.leader(), 4, ~4)
    cluster.kill(cluster.areas[~4], noticed=True)
    cluster.network.run_until(end + 0.1)
    heal()
    wait(cluster, 1.5)
    assert not silent_since(cluster, end - 1)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_ck8_of_those_that_could_take_over_the_one_that_hears_most_does(seed):
    cluster = settled(seed)
    leader = cluster.leader()
    cut(cluster, next(c for c in cluster.coordinators.values() if c is not leader), 4, ~4)
    cluster.network.run_until(since_s := latest_end(cluster.network.now_s) + 6.5)
    cluster.kill(leader, noticed=True)
    cut(cluster, leader, 4, ~4)  # they have yet to dial again
    cluster.start(leader)
    wait(cluster, 5)
    assert not silent_since(cluster, since_s)


def test_a_new_leader_names_the_half_whose_report_its_record_holds():
    cluster = settled()
    old, first = cluster.leader(), cluster.areas[0]
    report_a_swing(cluster, {~0})
    send = first._send
    first._send = lambda name, said: name == old.name and send(name, said)
    cluster.network.lags_s["standby-0", old.name] = 0.05
    wait(cluster, 10)  # the followers now count the standby, and the leader the first half
    end = latest_end(cluster.network.now_s) + 2
    cluster.network.run_until(end - 0.5)
    assert cluster.leader() is old
    to_peer = old._to_peer

    def fail_after_the_first_checkpoint(peer, said):
        to_peer(peer, said)
        if isinstance(said, Checkpoint):
            cluster.network.after(1e-4, lambda: cluster.kill(old, noticed=False))

    old._to_peer = fail_after_the_first_checkpoint
    wait(cluster, 2)
    _, record = records(cluster, end - 1)[0]
    assert not old.machine._term.attempt.reports.standbys
    assert record.solver.coordinator != old.name and standbys_in(record) == [0]
    assert [each.areas for each in record.notices if each.frequency_hz > 1.8] == [[0]]


@pytest.mark.parametrize("has_rounds", [True, False])
def test_an_area_that_is_only_last_has_no_standby_called_and_holds_up_no_round(has_rounds):
    cluster = settled()
    if not has_rounds:
        cluster.respondent = lambda half, end: Participant(LocalFit("quiet"))
    fit, fitted = cluster.areas[~4].fit, []
    cluster.areas[~4].fit = lambda subject, *rest: fitted.append(subject) or fit(subject, *rest)
    slow_down(cluster, 4, 0.06)
    since_s = cluster.network.now_s
    for end in range(first := latest_end(since_s) + 2, first + 10, 2):
        cluster.network.run_until(end + 0.03)
        assert (cluster.leader().last_target_s > end - 0.1) == has_rounds
    wait(cluster, 1)
    assert not fitted and not silent_since(cluster, since_s)


def test_a_window_with_no_rounds_waits_for_a_standby_too():
    cluster = settled()
    cluster.respondent = lambda half, end: Participant(LocalFit("quiet"))
    cluster.network.run_until(since_s := latest_end(cluster.network.now_s) + 3.5)
    slow_down(cluster, ~4, 0.06)
    cluster.kill(cluster.areas[4], noticed=False)
    wait(cluster, 2)
    assert not silent_since(cluster, since_s)


@pytest.mark.parametrize(
    ("spoken", "other"),
    [
        (None, {"kind": "oscillating"}),
        (None, {"kind": "poorly_damped"}),
        ({"kind": "oscillating"}, {"kind": "oscillating", "mhz": 47}),
        ({"kind": "oscillating"}, {"kind": "sustained"}),
        ({"kind": "poorly_damped"}, {"kind": "sustained"}),
        ({"kind": "sustained"}, {"kind": "sustained", "mhz": 47}),
        ({"kind": "sustained"}, {"kind": "growing"}),
        ({"kind": "sustained", "hz": 0.5}, {"kind": "sustained"}),
    ],
)
def test_what_only_the_other_half_sees_is_listed_beside_any_other_notice(spoken, other):
    cluster = settled()
    calm = Participant(LocalFit("quiet"))
    own = {4: swinging(**spoken) if spoken else calm, ~4: swinging(**other), 5: swinging(hz=0.5)}
    for half in 4, ~4:
        cluster.areas[half].health = lambda: Health(sensors=3)  # neither lacks a sample
    cluster.network.run_until(since_s := latest_end(cluster.network.now_s) + 3.5)
    cluster.respondent = lambda half, end: own.get(half, calm)
    wait(cluster, 12)
    wanted = other["kind"], other.get("mhz", 40), [4]
    listed = list(notices(cluster, since_s).values())[:4]
    assert [wanted in [(n.kind, n.amplitude_mhz, n.areas) for n in ns] for ns in listed] == [
        True
    ] * 4


def test_the_swings_of_resting_standbys_share_one_revision():
    cluster = settled()
    calm = Participant(LocalFit("quiet"))
    own = {~4: swinging(), ~5: swinging(hz=0.5), ~6: swinging(hz=1.2)}
    slow_down(cluster, ~5, 0.25)
    slow_down(cluster, ~6, 0.5)
    cluster.network.run_until(since_s := latest_end(cluster.network.now_s) + 3.5)
    cluster.respondent = lambda half, end: own.get(half, calm)
    wait(cluster, 13)
    revisions = [(at_s, r) for at_s, r in records(cluster, since_s) if r.version > 1]
    assert [(r.version, len(r.notices)) for _, r in revisions[:5]] == [(2, 3)] * 5
    assert max(at_s - r.window.end for at_s, r in revisions) < 1.8


def test_a_primarys_late_swing_does_not_wait_for_the_standbys():
    cluster = settled()
    slow_down(cluster, 4, 1.05)
    cluster.network.run_until(since_s := latest_end(cluster.network.now_s) + 3.5)
    report_a_swing(cluster, {4})
    wait(cluster, 8)
    revisions = [(at_s, r) for at_s, r in records(cluster, since_s) if r.version > 1]
    assert len(revisions) >= 3 and max(at_s - r.window.end for at_s, r in revisions) < 1.3
