"""A slice of `bench adversary`: lies against a real coordinator, judged on records and alarms."""

import pytest

from bench.notices import edges
from bench.notices.search import Search
from swingwatch.alarms import grounds
from swingwatch.estimator.certify import backing, notices
from swingwatch.protocol.heard import Heard

pytestmark = pytest.mark.slow


def broken(seed, trials=2):
    return [fault for trial in Search(seed, 40, 20).run(trials) for fault in trial.violations]


@pytest.mark.parametrize("seed", range(16))
def test_it_finds_nothing(seed, caplog):
    assert broken(seed) == []
    assert [record for record in caplog.records if record.exc_info] == []


def broken_at_edges(seed):
    trials = Search(seed, 40, edges.WINDOWS, at_edges=True).run(2)
    return [fault for trial in trials for fault in trial.violations]


@pytest.mark.parametrize("seed", range(len(edges.PLOTS)))
def test_it_finds_nothing_at_the_edges_of_the_rules(seed):
    assert broken_at_edges(seed) == []


def test_it_finds_a_late_swing_that_raises_no_alarm(monkeypatch):
    monkeypatch.setattr(grounds, "_of_revision", lambda *_: [])
    late = range(edges.PLOTS.index("late"), 80, len(edges.PLOTS))
    assert any(broken_at_edges(seed) for seed in late)


def finds(promise):
    return any(fault.promise == promise for seed in range(16) for fault in broken(seed))


def test_it_finds_a_confirmed_size_that_does_not_allow_for_liars(monkeypatch):
    def trusting(values, hostile):
        return backing.backed(values, 0 if len(values) > hostile else hostile)

    monkeypatch.setattr(notices, "backed", trusting)
    assert finds("P7")


def test_al60_liars_do_not_delay_an_emergency_by_spending_a_windows_first_revisions():
    assert [trial.violations for trial in Search(204, 40).run(8)] == [[]] * 8


def test_it_finds_a_late_swing_that_is_left_out(monkeypatch):
    monkeypatch.setattr(Heard, "notices", lambda *_: [])
    assert finds("P6")
