"""The whole-cluster rule, against every small Raft history."""

from functools import partial
from itertools import combinations, combinations_with_replacement, product

import pytest

from swingwatch.ledger import gate
from swingwatch.ledger.gate import Report, StartPlan, plan_for
from swingwatch.ledger.wal import LogEnd

# A log is its entries' terms. Entries with the same index and term are the same entry.
LOGS = [(1, *terms) for n in range(4) for terms in combinations_with_replacement((2, 3, 4), n)]
decide, is_stranded = partial(gate.decide, size=3), partial(gate.is_stranded, size=3)


def waiting(log, cluster=7):
    end = LogEnd(log[-1], len(log), cluster) if log else None
    return Report(phase="waiting", stay=str(log), log=end, has_history=bool(log and log[-1] > 1))


def rank(log):
    return log[-1], len(log)


def holds(log, committed):
    return log[: len(committed)] == committed


def histories():
    """(committed prefix, logs): the first two acknowledged it, and the second disk may be bad."""
    for committed in LOGS[1:]:
        # Leader completeness and log matching: a log at least as advanced holds the prefix.
        possible = [log for log in LOGS if holds(log, committed) or rank(log) < rank(committed)]
        intact = [log for log in possible if holds(log, committed)]
        for logs in product(intact, [(), *possible], possible):
            yield committed, logs


def can_elect_a_leader_without(committed, logs):
    return any(not holds(max(pair, key=rank), committed) for pair in combinations(logs, 2))


@pytest.mark.parametrize("names", ["abc", "cba", "bac"])
def test_no_quorum_of_starters_can_elect_a_leader_that_lacks_a_committed_entry(names):
    unsafe_ungated = 0
    for committed, logs in histories():
        disks = dict(zip(names, logs, strict=True))
        plan = decide({name: waiting(log) for name, log in disks.items()})
        assert plan.kind == "restart"
        assert len(plan.starters) >= 2
        assert not can_elect_a_leader_without(committed, [disks[name] for name in plan.starters])
        unsafe_ungated += can_elect_a_leader_without(committed, [log for log in logs if log])
    assert unsafe_ungated > 1000


def test_five_members_keep_every_entry_with_one_bad_disk_and_any_one_declared_lost():
    for committed in LOGS[1:]:
        possible = [log for log in LOGS if holds(log, committed) or rank(log) < rank(committed)]
        intact = [log for log in possible if holds(log, committed)]
        holders = combinations_with_replacement(intact[:1] + intact[-2:], 2)
        for two, bad, rest in product(
            holders, [(), *possible[::2]], combinations(possible[::2], 2)
        ):
            for lost in (None, "a", "c", "e"):
                disks = dict(zip("abcde", (*two, bad, *rest), strict=True))
                plan = gate.decide({n: waiting(log) for n, log in disks.items() if n != lost}, 5)
                quorums = list(combinations([disks[name] for name in plan.starters], 3))
                assert quorums and all(holds(max(logs, key=rank), committed) for logs in quorums)


def test_two_of_five_are_stranded_and_three_are_not():
    running, spare = Report(phase="running"), Report(phase="waiting")
    assert gate.is_stranded(None, {"b": running, "c": spare, "d": spare, "e": spare}, 5)
    assert not gate.is_stranded(None, {"b": running, "c": running, "d": spare, "e": spare}, 5)


def test_a_ledger_is_founded_only_if_all_three_are_here_and_none_has_known_a_leader():
    empty, founding, used = waiting(()), waiting((1,)), waiting((1, 2))
    half_joined = Report(phase="waiting", has_history=True)
    assert decide({"a": empty, "b": founding, "c": empty}).kind == "found"
    assert isinstance(decide({"a": empty, "b": empty}), str)
    for holder in (used, half_joined):
        assert "fewer than 2 disks" in decide({"a": empty, "b": empty, "c": holder})


def test_a_disk_from_another_cluster_never_starts():
    reports = {"a": waiting((1, 4), cluster=9), "b": waiting((1, 2)), "c": waiting((1, 3))}
    assert set(decide(reports).starters) == {"b", "c"}


def test_recovery_is_the_last_resort_and_needs_all_three():
    empty, used = waiting(()), waiting((1, 2))
    assert decide({"a": used, "b": used, "c": empty}, recover_from="a").kind == "restart"
    assert decide({"a": used, "b": empty, "c": empty}, recover_from="a").kind == "recover"
    assert isinstance(decide({"a": used, "b": empty}, recover_from="a"), str)


def test_a_plan_binds_one_stay_and_nobody_plans_while_another_runs():
    plan = StartPlan("restart", {"a": "1", "b": "2"})
    running = Report(phase="running", plan=plan)
    assert isinstance(decide({"a": running, "b": waiting((1, 2)), "c": waiting((1, 2))}), str)
    assert plan_for("b", "2", {"a": running}) == plan
    assert plan_for("b", "3", {"a": running}) is None
    spare = Report(phase="waiting", stay="9")
    assert not is_stranded(plan, {"b": Report(phase="waiting", stay="2"), "c": spare})
    assert is_stranded(plan, {"b": Report(phase="waiting", stay="3"), "c": spare})


def rejoining(left):
    return Report(phase="waiting", has_history=True, left_at=waiting(left).log)


def test_the_last_voter_starts_alone_only_if_it_reaches_where_the_others_left():
    empty, short, long = waiting(()), waiting((1, 2)), waiting((1, 2, 2))
    plan = decide({"a": long, "b": empty, "c": rejoining((1, 2, 2))})
    assert (plan.kind, list(plan.starters)) == ("recover", ["a"])
    assert decide({"a": long, "b": short, "c": rejoining((1, 2))}).kind == "restart"
    for voter in (short, empty, waiting((1, 4), cluster=9)):
        assert isinstance(decide({"a": voter, "b": empty, "c": rejoining((1, 2, 2))}), str)
    five = {"a": short, "b": long, "c": empty, "d": rejoining((1, 2)), "e": rejoining((1, 2))}
    assert list(gate.decide(five, 5).starters) == ["b"]
    assert isinstance(gate.decide(five | {"e": empty}, 5), str)


def test_a_member_that_was_declared_lost_counts_as_an_empty_disk_beside_the_last_voter():
    short, long = waiting((1, 2)), waiting((1, 2, 2))
    plan = decide({"a": long, "c": rejoining((1, 2))})
    assert (plan.kind, list(plan.starters)) == ("recover", ["a"])
    assert isinstance(decide({"a": short, "c": rejoining((1, 2, 2))}), str)
    assert isinstance(decide({"a": long, "c": waiting(())}), str)
    assert isinstance(gate.decide({"b": long, "d": rejoining((1,)), "e": rejoining((1,))}, 5), str)


def test_a_sound_log_that_cannot_start_is_passed_over_only_for_one_as_advanced():
    for committed, logs in histories():
        disks = dict(zip("abc", logs, strict=True))
        for full in (name for name in disks if disks[name]):
            reports = {name: waiting(log) for name, log in disks.items()}
            reports[full].is_failing = True
            if not isinstance(plan := decide(reports), str):
                assert full not in plan.starters
                assert not can_elect_a_leader_without(committed, map(disks.get, plan.starters))
            elif all(logs):
                assert all(rank(disks[full]) > rank(disks[n]) for n in disks if n != full)
