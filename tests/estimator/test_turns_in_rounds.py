"""The areas of a large grid take turns in the rounds."""

import pytest

from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.consensus.memory import Memory
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import play_round, solve_in_process
from swingwatch.estimator.solve import Solve
from swingwatch.simulator.liars import ATTACKS, make_liar
from swingwatch.simulator.scenario import Scenario, ShortCircuit
from swingwatch.simulator.world import World

AREAS, HOSTILE = 40, 4


class InTurns(Solve):
    fewest_in_a_turn = 0


@pytest.fixture(scope="module")
def fits():
    world = World(Scenario(events=[ShortCircuit(at_s=10, size_mhz=150)]), AREAS, seed=1)
    return [fit_window(world.samples(area, 0, 28)) for area in range(AREAS)]


def asked(fits, silent=(), **memory):
    reports = {area: Participant(fit).report for area, fit in enumerate(fits) if area not in silent}
    return set(
        InTurns("window", range(AREAS), HOSTILE, reports, Memory(**memory).encode()).targets()
    )


def solved(respondents, memory):
    return solve_in_process("window", range(AREAS), HOSTILE, respondents, memory, InTurns)


def test_a_turn_has_over_3f_areas_that_reported_and_four_turns_have_all(fits):
    turns = [asked(fits, turn=turn) for turn in range(4)]
    assert set().union(*turns) == set(range(AREAS))
    assert {len(each) for each in [*turns, asked(fits, silent=sorted(turns[0])[:3])]} == {13}


def test_a_suspect_is_tested_out_of_turn_but_gains_no_say_by_that(fits):
    suspects = dict.fromkeys(set(range(AREAS)) - asked(fits), 1)
    assert asked(fits, suspicion=suspects) == set(range(AREAS))
    honest = dict(enumerate(map(Participant, fits)))
    modes = solved(honest, b"").modes
    assert modes and solved(honest, Memory(suspicion=suspects).encode()).modes == modes


@pytest.mark.parametrize("attack", ["slow_poisoning", "informed_poisoning"])
def test_poisoners_are_excluded_within_four_windows_and_stay_so(fits, attack):
    liars, memory = [3, 14, 25, 36], b""
    for window in range(8):
        respondents = dict(enumerate(map(Participant, fits)))
        respondents |= {a: make_liar(attack, None, a, liars, seed=0)(fits[a]) for a in liars}
        verdict = solved(respondents, memory)
        memory = verdict.reputation
        assert verdict.modes and (
            window < 3 or {each.area for each in verdict.excluded} >= {*liars}
        )


def test_a_resumed_solve_has_the_same_turn(fits):
    honest = dict(enumerate(map(Participant, fits)))
    reports = {area: each.report for area, each in honest.items()}
    late = reports.pop(7)
    first = InTurns("window", range(AREAS), HOSTILE, reports, Memory(turn=9).encode())
    first.admit(7, late)
    play_round(first, honest)
    second = InTurns.resume([first.checkpoint()])
    assert second.targets() == first.targets()
    for solve in first, second:
        play_round(solve, honest)
    assert second.conclude().modes == first.conclude().modes != []


@pytest.mark.parametrize("attack", sorted(ATTACKS))
def test_all_the_liars_in_one_turn_take_no_mode_away_and_move_none_far(fits, attack):
    liars = sorted(asked(fits))[:HOSTILE]
    verdicts = []
    for solver in Solve, InTurns:
        respondents = dict(enumerate(map(Participant, fits)))
        respondents |= {a: make_liar(attack, None, a, liars, seed=0)(fits[a]) for a in liars}
        verdicts.append(solve_in_process("window", range(AREAS), HOSTILE, respondents, b"", solver))
    with_all, in_turns = ([mode.damping_pct for mode in each.modes] for each in verdicts)
    assert with_all and in_turns == pytest.approx(with_all, abs=0.5)
