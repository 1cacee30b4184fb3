from typing import get_args

import msgspec

from bench.simulation.draws import draw
from bench.simulation.plan import LOSES_A_DISK, Kind, Plan
from bench.simulation.runs import Breach, Outcome, shrink

PLANS = [draw(seed) for seed in range(100)]


def faults_of(plan):
    return [fault for episode in plan.episodes for fault in episode]


def test_every_kind_is_drawn_but_not_all_for_one_seed():
    kinds = [{fault.kind for fault in faults_of(plan)} for plan in PLANS]
    assert set().union(*kinds) == set(get_args(Kind))
    assert all(len(own) < len(get_args(Kind)) for own in kinds)


def test_no_episode_loses_more_than_the_stores_can_bear():
    for episode in (episode for plan in PLANS for episode in plan.episodes):
        assert sum(fault.kind in LOSES_A_DISK for fault in episode) <= 1


def test_a_plan_that_is_printed_reads_back_the_same():
    assert msgspec.json.decode(msgspec.json.encode(PLANS), type=list[Plan]) == PLANS


def test_shrinking_keeps_only_the_faults_that_the_first_breach_needs():
    every = faults_of(PLANS[0])
    needed, distracting = [every[2], every[-3]], every[5]

    def run(plan):
        left = faults_of(plan)
        breaches = [Breach("P5", f"area {len(left)} lost")] * all(each in left for each in needed)
        return Outcome(plan, breaches + [Breach("P3", "late")] * (distracting in left))

    assert faults_of(shrink(run(PLANS[0]), run).plan) == needed
