"""A slice of `bench adversary`: lies against a real coordinator, judged on records and alarms."""

import pytest

from bench.notices.search import Search
from swingwatch.estimator.certify import backing, notices
from swingwatch.protocol.heard import Heard


def broken(seed, trials=2):
    return [fault for trial in Search(seed, 40, 20).run(trials) for fault in trial.violations]


@pytest.mark.parametrize("seed", range(16))
def test_it_finds_nothing(seed, caplog):
    assert broken(seed) == []
    assert [record for record in caplog.records if record.exc_info] == []


def finds(promise):
    return any(fault.promise == promise for seed in range(16) for fault in broken(seed))


def test_it_finds_a_confirmed_size_that_does_not_allow_for_liars(monkeypatch):
    def trusting(values, hostile):
        return backing.backed(values, 0 if len(values) > hostile else hostile)

    monkeypatch.setattr(notices, "backed", trusting)
    assert finds("P7")


def test_it_finds_a_late_swing_that_is_left_out(monkeypatch):
    monkeypatch.setattr(Heard, "notices", lambda *_: [])
    assert finds("P6")
