"""The coordinators' timetable. It decides only how soon an answer comes, never which."""

from dataclasses import dataclass
from math import floor

from swingwatch.arrays import STEP_S

BEAT_S = 0.1
SILENCE_S = 0.35  # after which a peer's word on what it hears is too old to count
WHOLE_SOLVE_S = 1.0
LEDGER_GRACE_S = 0.25  # for a leader to send its append again, and have it committed
BACK_OFF_S = 60  # for which a takeover is remembered
HEALING_S = 60  # after a cut, for which its backlog may fill the links and the leader's time
SETTLED_S = 10  # for which a coordinator must have heard an area, to count as better placed by it
CENTRAL_FIRST_S = 0.4  # for the best placed coordinator to read the ledger, and claim the lead
READS_AN_APPEND = 4  # in time: a slow ledger must answer a read first, and a write takes longer
HEAD_LASTS_S = 0.5
SLOW_LEDGER_S = 0.25  # for a read: requests that can wait must then not come before a window's
READ_EVERY_S = 10  # how often a read of windows to revise may do so all the same
STALL_S = 0.25  # with no reply, after which a round that lacks most of them is given up
LAST_REPORTS_S = 0.08  # how much longer a verdict waits for the last live areas
# How long a solve waits for the areas' standbys that it has called: for up to f, and for more.
STANDBY_WAIT_S = (0.1, 0.6)
# A large area takes longer to report, and is waited for by its size.
SMALL_AREA_SENSORS, EXTRA_S_A_SENSOR, MOST_EXTRA_S = 200, 5e-4, 0.3
LARGEST_OVER_BACKED = 4  # the size that an area may claim, over one that more than f areas claim
LAG_KEPT, LAG_MARGIN_S = 0.9, 0.1  # of how late a report came, from each window to the next
# Measured from a window's end.
EARLY_S = 0.1  # its last frame is stamped before the end, so reports may be too
BACKGROUND_UNTIL_S = 1.2  # later solves would have areas busy as the next window closes
LAST_RESORT_S = 2.0  # stop hoping for more areas or a better placed coordinator
LAST_CALL_S = 2.7  # stop waiting for votes and replies, and publish what the votes certify
LAST_APPEND_S = 3.0  # leaves a second of the deadline for a ledger election
ROUTINE_RECEIPTS_AT_S = 3.2  # of every second window, so that one message serves two
REVISABLE_S = 60
BEHIND_S = 1.5  # an area that takes longer than this to report is short of processor time


@dataclass(frozen=True)
class Pace:
    """How long a quorum waits for the rest."""

    grace_s: float  # once all but the hostile budget have answered
    patience_s: float  # once most have


ROUND_PACE = Pace(grace_s=0.004, patience_s=0.15)
BACKGROUND_PACE = Pace(grace_s=0.1, patience_s=0.5)


def report_pace(sample_wait_s: float) -> Pace:
    return Pace(grace_s=0.005, patience_s=sample_wait_s + 0.1)


def latest_end(time_s: float) -> int:
    """The end of the newest window that has closed by then."""
    return floor(time_s / STEP_S) * STEP_S
