"""Areas' reports through the real solver and the real alarm rules. The first tenth may lie."""

from dataclasses import replace

import numpy as np

from bench.notices.cluster import START, fit_of
from swingwatch.alarms.judge import UnattendedAlarms
from swingwatch.config import GatewaySettings
from swingwatch.estimator.area.ambient.votes import MeasuredPoles
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import COLUMNS, LocalFit
from swingwatch.record import Window

QUIET = LocalFit("quiet")


def records_of(windows, areas=40, liars_absent=False):
    """Each window has some areas' fits, and the other areas are quiet."""
    hostile = areas // 10
    roster, records, memory = range(hostile * liars_absent, areas), [], b""
    for number, fits in enumerate(windows):
        sent = {area: Participant(fits.get(area, QUIET)) for area in roster}
        verdict = solve_in_process("window", roster, hostile, sent, memory)
        memory, end = verdict.reputation, START + 2 * number
        records.append(verdict.as_record(Window(end - 20, end)))
    return records


def alarms_of(records, *before, **settings):
    """`before` are changes to the book, such as shelvings."""
    alarms = UnattendedAlarms(GatewaySettings(**settings), {})
    for change in before:
        alarms.book.apply(change)
    return [event for record in records for event in alarms.add(record)]


def swinging(areas, *swings):
    """A swing is (Hz, mHz, kind)."""
    return dict.fromkeys(areas, fit_of(swings))


def voting(votes, like=QUIET, **fields):
    """A vote is (Hz, damping, error, mHz, phase, model holds). The area replies as it votes."""
    modes = np.array(sorted(votes), float).reshape(-1, COLUMNS)
    return replace(like, modes=modes, problem=MeasuredPoles(modes), state="ringdown", **fields)


def told(events):
    return [f"{each.event} {each.alarm.kind} {each.alarm.level}" for each in events]
