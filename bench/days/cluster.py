"""A day's records: the areas' own fits on their own schedule, and the coordinator's solves."""

from collections.abc import Iterator
from dataclasses import replace

from bench.days.script import WATCHED_S, Day
from swingwatch.arrays import STEP_S
from swingwatch.estimator.ambient_falls import Falls
from swingwatch.estimator.area.ambient.follower import WAIT_S, Follower
from swingwatch.estimator.area.ambient.history import History
from swingwatch.estimator.area.ambient.pairs import partners
from swingwatch.estimator.area.ambient.trace import PIECE_TICKS, newest_piece
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import DAMPING_PCT, ERROR_PCT, SPAN_H, LocalFit
from swingwatch.estimator.outlooks import decode_outlooks, encode_outlooks
from swingwatch.protocol.background import AMBIENT_EVERY_S
from swingwatch.record import Record, Window

Fits = dict[int, LocalFit]


def fits(day: Day, span_s: int, every_s: int = AMBIENT_EVERY_S) -> Iterator[tuple[int, Fits]]:
    """By the ends of their records."""
    pairs = partners(range(len(day.traces)))
    histories = [History(span_s) for _ in pairs]
    areas = [Follower(a, span_s, histories[a], histories[giver]) for a, giver in pairs.items()]
    made, (start, stop) = 0, WATCHED_S[day.kind]
    for end in range(start, stop, every_s):
        # An area works after a window's records are out, so the next ones are the first to gain.
        for now_s in range(max(end - every_s, start - STEP_S), end, STEP_S):
            while made <= newest_piece(now_s - WAIT_S):
                for history, trace in zip(histories, day.traces, strict=True):
                    history.add(made, trace[made * PIECE_TICKS : (made + 1) * PIECE_TICKS])
                made += 1
            for area in areas:
                if area.is_due(now_s):
                    area.refit(now_s)
        yield (
            end,
            {
                a: (area.votes(end) or [LocalFit("too_uncertain")])[0]
                for a, area in enumerate(areas)
            },
        )


def records(day: Day, span_s: int, every_s: int) -> Iterator[Record]:
    falls = Falls()
    for end, own in fits(day, span_s, every_s):
        record = solved(day, end, span_s, own)
        record.withheld = falls.follow(record.modes, record.withheld)
        yield record


def solved(day: Day, end: int, span_s: int, own: Fits) -> Record:
    voters = {
        a: Participant(_lie(day, fit, end) if a in day.hostile else fit) for a, fit in own.items()
    }
    verdict = solve_in_process("ambient", list(own), len(own) // 10, voters)
    return verdict.as_record(Window(max(end - span_s, 0), end))


def _lie(day: Day, fit: LocalFit, end: int) -> LocalFit:
    """Liars call every mode calmer than it is, or else at times say that all have just fallen."""
    if not len(modes := fit.modes.copy()):
        return fit
    outlooks = decode_outlooks([fit.outlooks], len(modes))[0].copy()
    told = outlooks[["low_pct", "high_pct", "fall_margin", "was_pct", "wary_pcts"]]
    if not day.fakes:
        modes[:, DAMPING_PCT] += 5
        told[:] = 0, 0, -50, 0, 0
    elif end % 1500 > 900:
        modes[:, [DAMPING_PCT, ERROR_PCT, SPAN_H]] = 1, 0.1, 0.05
        told[:] = 0.8, 1.2, 50, 10, 0.1
    return replace(fit, modes=modes, outlooks=encode_outlooks(outlooks))
