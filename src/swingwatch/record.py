"""What is published for a window. docs/api.md describes each field."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

Series = Literal["window", "ambient"]
NoticeKind = Literal["growing", "poorly_damped", "sustained", "oscillating", "split"]
RECORD_FORMAT = 1
SAME_MODE_HZ = 0.03  # modes of two records that are this near are taken for one

# What each refusal means, in an operator's words.
REFUSALS = {
    "quiet": "Nothing swings above the ambient level. The ambient series gives the damping.",
    "unmeasured_swing": "Areas report a swing whose damping cannot be measured. See the notices.",
    "disturbance_in_progress": "A disturbance began too recently to fit.",
    "too_uncertain": "Oscillations are visible, but no damping is sure enough to publish.",
    "witnesses_disagree": "The areas' own estimates do not back a common answer.",
    "second_camp": "More areas than the hostile budget agree on a different answer.",
    "too_few_areas": "Too few areas delivered usable samples.",
    "overloaded": "The areas' machines had no time to fit this window. Notices are still given.",
    "missed_deadline": "The cluster could not solve and record this window within 4 s.",
    "solver_failed": "The solver failed on this window. The leading coordinator has logged why.",
}


class Window(Struct, frozen=True):
    start: int
    end: int


class Source(Struct, kw_only=True):
    """Where a swing's energy enters the metered grid."""

    area: int
    terminal: str  # the line or unit
    margin: float  # its energy flow, over that of the next area
    corroborated: bool  # false if it rests on this area's word alone


class Mode(Struct, kw_only=True):
    frequency_hz: float
    damping_pct: float
    damping_interval_pct: tuple[float, float]
    standard_error_pct: float
    amplitude_mhz: float
    kind: Literal["natural", "forced"]
    witnesses: int
    span_s: int | None = None  # ambient: the latest seconds that this reading covers
    describes_until: float | None = None  # the figure says nothing of any later time
    source_areas: list[int] = []  # likeliest first
    source: Source | None = None
    # Two bytes for each area in ascending order: amplitude (0 unseen, 255 the largest), and
    # phase in 256ths of a turn. Base64 in JSON.
    shape: bytes = b""
    side_confidence: bytes = b""  # ambient: each area's chance, in %, that its side is right
    fell_from_pct: float | None = None  # ambient: it was this well damped, and now is not


class Withheld(Struct, kw_only=True):
    """A mode that many areas see but that could not be certified."""

    frequency_hz: float
    reason: str
    may_be_poorly_damped: bool = False
    amplitude_mhz: float | None = None
    damping_range_pct: tuple[float, float] | None = None
    falling_from_pct: float | None = None  # if only a fall withholds it: the figure, now too safe
    steady: bool = False  # only its kind withholds it: it is a tone, or a mode with no damping
    span_s: int | None = None
    source_areas: list[int] = []
    source: Source | None = None
    # These are for the ambient series, and mean what they do in a Mode.
    describes_until: float | None = None
    shape: bytes = b""
    side_confidence: bytes = b""
    fell_from_pct: float | None = None
    # If the witnesses disagree: the own intervals of more than f of them end under this damping.
    low_votes_pct: float | None = None


class Claim(Struct, frozen=True, array_like=True):
    """One area's own figures for a swing, of the kind that its notice has."""

    area: int
    frequency_hz: float
    amplitude_mhz: float
    amplitude_mw: float | None = None
    over_ambient: float | None = None
    amplitude_mvar: float | None = None
    amplitude_voltage_pct: float | None = None
    log_odds: float | None = None  # that it is a danger, as a natural logarithm


class Notice(Struct, kw_only=True):
    """A swing that areas report as this kind or a graver one, whether or not any model fits it."""

    kind: NoticeKind
    frequency_hz: float
    image_hz: float | None = None  # a swing at this frequency would give the same samples
    amplitude_mhz: float  # zero to peak, and the largest that any area reports
    amplitude_mw: float | None = None
    amplitude_mvar: float | None = None
    amplitude_voltage_pct: float | None = None  # of the voltage's own magnitude
    # What more areas report than may lie, so that an honest one reaches it.
    confirmed_mhz: float | None = None
    confirmed_mw: float | None = None
    confirmed_mvar: float | None = None
    confirmed_voltage_pct: float | None = None
    reported_damping_pct: float | None = None  # the median of what these areas say; not certified
    least_damping_pct: float | None = None  # of a warning: the lowest that any of them says
    damping_range_pct: tuple[float, float] | None = None  # if unconfirmed, by their own fits
    offset_mhz: float | None = None  # of a split: its frequency, less that of the main grid
    over_ambient: float | None = None  # its amplitude, over that of the areas' ambient swings
    log_odds: float | None = None  # of a warning. If it is confirmed, more than f areas reach them
    witnesses: int
    confirmed: bool = False  # more areas report it than may lie
    areas: list[int] = []  # largest first; all of them, but five of a confirmed `oscillating` swing
    claims: list[Claim] = []  # of a warning: those that the confirmed figures do not cover
    source_areas: list[int] = []
    source: Source | None = None


def gravest_first(notices: Iterable[Notice]) -> list[Notice]:
    """Confirmed ones come first. A revision lists its new notices last, however grave they are."""
    kinds = "growing", "sustained", "poorly_damped", "oscillating", "split"
    return sorted(
        notices, key=lambda n: (not n.confirmed, kinds.index(n.kind), -(n.over_ambient or 0))
    )


class LateWindow(Struct, frozen=True, array_like=True):
    """What an area reported of one swing in one window, which that window's record lacks."""

    end: int
    claim: Claim
    damping_pct: float | None = None


class EarlierSwing(Struct, kw_only=True):
    """One area's word on a swing that is too old for the records of its own windows to take."""

    area: int
    first_end: int  # of the windows in which the area reported it
    last_end: int
    kind: NoticeKind
    frequency_hz: float
    amplitude_mhz: float  # the largest in those windows
    amplitude_mw: float | None = None
    amplitude_mvar: float | None = None
    amplitude_voltage_pct: float | None = None
    windows: tuple[LateWindow, ...] = ()  # before 0.9.0 there are none, and only the peak is known


class Watched(Struct, kw_only=True):
    """The swings that the areas would have reported. `quiet` says nothing of any others."""

    from_hz: float
    up_to_hz: float
    # The least amplitude, from 0.2 Hz up. It is None for a quantity that is not watched.
    least_mhz: float | None = None
    least_mw: float | None = None
    least_voltage_pct: float | None = None
    except_areas: list[int] = []  # those that are not silent, but watch for less than this


class Exclusion(Struct, frozen=True):
    area: int
    reason: str


class Solver(Struct, kw_only=True):
    """Who finished the solve."""

    coordinator: str
    epoch: int
    rounds: int  # those that the leader worked out by itself included
    rounds_sent: int | None = None  # to the areas
    resumed_from_round: int | None = None
    fits_version: int | None = None  # the version for which the areas made the fits
    standbys: list[int] | None = None  # the areas whose reports came from their standby machines


class Record(Struct, kw_only=True):
    format: int = RECORD_FORMAT
    series: Series
    window: Window
    version: int = 1
    status: Literal["estimate", "no_trustworthy_estimate"]
    reason: str | None = None
    samples_late_s: float | None = None  # in a refusal: the lag of more than f areas' streams
    hostile_budget: int
    trusted_sources: list[str] | None = None  # each feeds or runs more areas, and must not lie
    modes: list[Mode] = []
    withheld: list[Withheld] = []
    notices: list[Notice] = []
    earlier_swings: list[EarlierSwing] = []  # they say nothing of this window
    contributing: list[int] = []
    excluded: list[Exclusion] = []
    silent: list[int] = []
    watched: Watched | None = None
    unwatched_sensors: int | None = None  # in the areas that are not silent, by their own count
    unwatched_areas: list[int] = []  # those that have such sensors
    unfitted_areas: list[int] = []  # those not silent that had no time to fit, and gave no votes
    models: str | None = None  # the version of the fitted models' weights: docs/models.md
    solver: Solver | None = None
    decided_at: float | None = None  # cluster time, in Unix seconds
    missed_from: int | None = None  # after a long stop: the first end of a run that this refuses
    # The ledger sets these when it appends.
    gap_after: int | None = None  # the windows between that end and this one may have been lost
    sequence: int | None = None
    previous_hash: str | None = None
