"""A whole solve without a network, for recordings, audits and benchmarks."""

from collections.abc import Mapping, Sequence

from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.consensus.participant import Respondent, answer
from swingwatch.estimator.solve import Solve
from swingwatch.record import Series


def solve_in_process(
    series: Series,
    roster: Sequence[int],
    hostile_budget: int,
    respondents: Mapping[int, Respondent],
    reputation: bytes = b"",
    solver: type[Solve] = Solve,
) -> Verdict:
    """Areas of the roster that have no respondent are silent."""
    reports = {area: respondent.report for area, respondent in respondents.items()}
    solve = solver(series, roster, hostile_budget, reports, reputation)
    while not solve.done:
        play_round(solve, respondents)
    return solve.conclude()


def play_round(solve: Solve, respondents: Mapping[int, Respondent]) -> None:
    probe = b"" if solve.round else solve.probes
    for area, target in solve.targets().items():
        reply = answer(respondents[area], solve.plan, target, probe)
        if reply is not None:
            solve.accept(area, solve.round, reply)
    solve.advance()
