"""The alarm rules. docs/alarms.md gives them in words, and docs/proofs.md has their proofs.

1. Each window gives *findings*: a kind from the table below, at a level that follows its size.
2. An alarm rises on one such finding whose odds are sure, or else once enough windows of the last
   `HOLD_S` have one. More findings never lower an alarm, so liars cannot hide one.
3. It stays up while any window of the last `HOLD_S` has one, with a margin.
4. It ends only on evidence: windows that would have shown the swing, or a better damping. With
   none either way, it lapses after `LAPSE_WINDOWS`.
5. A frequency has at most one confirmed alarm, and each trouble of the monitor has one. What only
   a minority reports is one level lower, and each area has room for `ROOM_OF_AN_AREA` at a level.
6. Thresholds and shelving go by each area's own frequency, and only an alarm that has risen stands
   for an area's claim.
"""

from enum import IntEnum
from itertools import product
from math import inf
from typing import Literal, NamedTuple, cast, get_args

from msgspec.structs import asdict, replace

from swingwatch.arrays import STEP_S
from swingwatch.config import GatewaySettings
from swingwatch.estimator.report import SWING_LIMITS
from swingwatch.events.sightings import DISPUTED_FACTOR, STANDS_OUT
from swingwatch.events.size import Size, each_of
from swingwatch.record import Notice
from swingwatch.signals.swing import (
    FAST_ABOVE_HZ,
    FAST_STANDS_OUT,
    FASTEST_HZ,
    SLOWEST_HZ,
    SMALL_SHARE,
    SURE_LOG_ODDS,
    mhz_factor,
)

# A swing has one alarm, whose kind follows what is known of it. From the mildest to the gravest.
SwingKind = Literal["withheld", "poorly_damped", "low_damping", "sustained", "forced", "growing"]
StatusKind = Literal[
    "samples_waiting", "samples_dropped", "stream_lost", "half_lost", "halves_differ"
]
MonitorKind = Literal["areas_excluded", "unseen", "overloaded", "blind", "no_records", StatusKind]
Kind = Literal[SwingKind, "split", "unconfirmed", MonitorKind]
LevelName = Literal["advisory", "alert", "emergency"]
SWING_KINDS: tuple[Kind, ...] = get_args(SwingKind)
MONITOR_KINDS: tuple[Kind, ...] = get_args(MonitorKind)

HOLD_S = 30
UNCONFIRMED_HOLD_S = 120  # long, so that a liar who comes and goes cannot fill the log
BLIND_WITHIN_S = 60  # a window that sees the grid now and then does not make up for the others
RECORDS_TO_CLEAR = 3
LAPSE_WINDOWS = 1800 // STEP_S
ROOM_OF_AN_AREA = 2
NEWS_FACTOR = 2  # an alarm is restated when its swing has grown this much
MARGIN_PCT, MARGIN_FACTOR = 0.5, 2.0  # in damping and in size, for an alarm to stay up
LARGE_DOUBT_PCT = 1.0  # how far above a threshold a large swing's interval may reach
PROMPT_WINDOWS = 2  # an area warns of a fast swing, or one in voltage, only once it has lasted
SURE_FACTOR = 1.4  # a swing that is still rising reads under its size
FALLING_WINDOWS = 4  # load noise can feign a fall in damping for three
# A trip that hides under a slower mode's ringdown feigns one for four, so that needs one more.
SLOW_FALL_BELOW_HZ = 0.3
LARGE, NOTICEABLE = "large_swing", "least_uncertified"  # begin the names of the settings for sizes
AMBIENT_LASTS_S = 180  # areas renew an unchanged reading this often


class Level(IntEnum):
    NONE = 0
    ADVISORY = 1
    ALERT = 2
    EMERGENCY = 3

    @property
    def word(self) -> LevelName:
        return cast(LevelName, self.name.lower())


class Rule(NamedTuple):
    title: str  # on the screen, and the heading in docs/runbook.md
    windows: int  # that must have the finding
    # For a swing that is small, is small but stands out from its ambient level,
    # is noticeable, or is large.
    levels: tuple[Level, Level, Level, Level]
    advice: str
    windows_if_small: int | None = None  # a small swing is an alert after this many

    @property
    def runbook(self) -> str:
        return self.title.lower().replace(",", "").replace(" ", "-")


NONE, ALERT, EMERGENCY = Level.NONE, Level.ALERT, Level.EMERGENCY
ALWAYS = ALERT, ALERT, ALERT, ALERT
REDUCE_FLOW = "Reduce the power flow between the areas that swing against each other."
ADD_DAMPING = f"{REDUCE_FLOW} Check that stabilisers are in service. Postpone outages on that path."
PHONE_SOURCE = (
    "Phone the named source, and ask it to change its output or controls. If none is named,"
    f" {REDUCE_FLOW.lower()}"
)
FAST_ADVICE = (
    "Phone the areas where it is largest. Ask them to reduce or stop the output of converter"
    " plants, or to bypass a series capacitor beside those."
)

# Where a damping is measured, its level is the lower of this table's and that of the thresholds.
# Liars can have a marginal mode withheld, so `withheld` alarms at any size, as that would.
RULES: dict[Kind, Rule] = {
    "growing": Rule(
        "Growing oscillation",
        2,
        (NONE, ALERT, EMERGENCY, EMERGENCY),
        PHONE_SOURCE,
        windows_if_small=5,
    ),
    "forced": Rule(
        "Forced oscillation",
        5,
        (NONE, ALERT, ALERT, EMERGENCY),
        "Phone the source, and ask what changed at that unit or line. Ask for manual control of"
        " the unit's governor or exciter, or for the unit to be taken out of service.",
    ),
    "sustained": Rule(
        "Sustained oscillation",
        5,
        (NONE, ALERT, ALERT, EMERGENCY),
        PHONE_SOURCE,
        windows_if_small=12,
    ),
    "low_damping": Rule("Low damping", 3, (EMERGENCY,) * 4, ADD_DAMPING),
    "poorly_damped": Rule(
        "Poorly damped oscillation", 5, (NONE, ALERT, ALERT, EMERGENCY), ADD_DAMPING
    ),
    "withheld": Rule(
        "Low damping, not certified", 5, (ALERT, ALERT, ALERT, EMERGENCY), ADD_DAMPING
    ),
    "split": Rule(
        "Split grid",
        3,
        (EMERGENCY,) * 4,
        "Confirm it from breaker states, and follow your islanding procedure. If no breaker has"
        " opened, those areas' clocks have gone wrong: call telecoms.",
    ),
    "unconfirmed": Rule(
        "Unconfirmed swing",
        4,
        ALWAYS,
        "Check those areas by SCADA or by telephone. If it is real, follow the runbook for that"
        " kind of swing. If not, shelve the areas and tell security.",
    ),
    "areas_excluded": Rule(
        "Areas excluded",
        10,
        ALWAYS,
        "Open Areas for the reason and the sensors. If several were excluded at the same time,"
        " tell security.",
    ),
    "unseen": Rule(
        "Part of the grid is unseen",
        10,
        ALWAYS,
        "Open Areas to see which are silent. Call telecoms, and watch that region by other means.",
    ),
    "overloaded": Rule(
        "The monitor is overloaded",
        5,
        ALWAYS,
        "Swings are still detected, but their damping may not be measured. Ask the administrator"
        " for more cores.",
    ),
    "blind": Rule(
        "The monitor cannot see the grid",
        20,
        ALWAYS,
        "Trust only confirmed alarms. Open Cluster, and call the administrator.",
    ),
    "no_records": Rule(
        "No records", 5, ALWAYS, "Open another gateway. If all say so, the monitor is down."
    ),
    "samples_waiting": Rule(
        "Samples are not reaching the stores",
        1,
        ALWAYS,
        "Swings are still detected, and nothing is lost yet. Have the administrator check the"
        " stores and that area's link, before its disk fills or fails.",
    ),
    "samples_dropped": Rule(
        "Samples were dropped",
        1,
        ALWAYS,
        "Swings are still detected. Have the administrator check the stores and that area's link,"
        " and save those seconds from its concentrator if it keeps them.",
    ),
    "stream_lost": Rule(
        "A stream is lost",
        1,
        ALWAYS,
        "Open Areas to see which. Call telecoms or the concentrator's owner before another fails.",
    ),
    "half_lost": Rule(
        "An area runs on one of its two machines",
        1,
        ALWAYS,
        "Nothing is lost yet. Restore the other machine or its streams before this one fails.",
    ),
    "halves_differ": Rule(
        "An area and its standby store different frames",
        1,
        ALWAYS,
        "One of the two machines, or what feeds it, is faulty or under attack. Replay the samples"
        " of each, and compare both with the concentrator's archive.",
    ),
}
# For a swing of any kind that was too late for its own records.
EARLIER = RULES["unconfirmed"]._replace(
    title="Earlier swing",
    advice="This says nothing of the grid now. Replay those areas' samples of that time, and ask"
    " them what happened. If it was not real, shelve the areas and tell security.",
)
# For a terminal's own limit, which `limits.py` judges.
OVER_LIMIT = RULES["unconfirmed"]._replace(
    title="Over its limit",
    advice="Check that terminal by SCADA, and phone its operator. If it is a known tone, shelve it"
    " at that terminal.",
)


def settings_at(
    frequency_hz: float, settings: GatewaySettings, area: int | None = None
) -> GatewaySettings:
    """Returns the settings with the thresholds at that frequency, a named mode's own included.

    A damping belongs to the mode, wherever it is seen. A size belongs to a place, so the sizes of
    a band that names areas apply only in those.
    """
    if frequency_hz > FAST_ABOVE_HZ:
        names = f"{LARGE}_mhz", f"{NOTICEABLE}_mhz"
        factor = mhz_factor(frequency_hz)
        settings = replace(settings, **{name: factor * getattr(settings, name) for name in names})
    bands = [each for each in settings.modes if each.from_hz <= frequency_hz < each.to_hz]
    if not bands:
        return settings
    own: dict[str, float] = {}
    for band in sorted(bands, key=lambda each: area not in each.areas):  # the first to give it wins
        for name, limit in asdict(band).items():
            is_size = name.startswith((LARGE, NOTICEABLE))
            applies = (area in band.areas or not band.areas) if is_size else name.endswith("_pct")
            if applies and limit is not None:
                own.setdefault(name, limit)
    alert_pct = own.get("alert_below_pct", settings.alert_below_pct)
    emergency_pct = own.setdefault(
        "emergency_below_pct", min(settings.emergency_below_pct, alert_pct)
    )
    return replace(settings, **own | {"alert_below_pct": max(alert_pct, emergency_pct)})


def is_large(size: Size, settings: GatewaySettings, factor: float = 1) -> bool:
    return size.reaches(Size.of(settings, LARGE), factor)


def is_noticeable(size: Size, settings: GatewaySettings, factor: float = 1) -> bool:
    return size.reaches(Size.of(settings, NOTICEABLE), factor)


def _is_noticeable_at(hz: float, size: Size, settings: GatewaySettings, factor: float = 1) -> bool:
    """`settings` are those at that frequency. Their higher mHz are for noisy sensors only."""
    is_clear = hz > FAST_ABOVE_HZ and factor * (size.over_ambient or 0) >= FAST_STANDS_OUT
    weighed = replace(size, mhz=size.mhz * mhz_factor(hz)) if is_clear else size
    return is_noticeable(weighed, settings, factor)


def share_of_large(size: Size, settings: GatewaySettings) -> float:
    pairs = zip(size.parts, Size.of(settings, LARGE).parts, strict=True)
    return max((own or 0) / large if large else inf for own, large in pairs)


def exceeds(size: Size, other: Size, factor: float, settings: GatewaySettings) -> bool:
    """Whether it is over so many times the other, in a quantity that both measure. Only the one
    that orders its readings counts while it is not noticeable."""
    if size.scale > factor * other.scale:
        return True
    parts = zip(size.parts, other.parts, Size.of(settings, NOTICEABLE).parts, strict=True)
    return any(
        own is not None and than is not None and own > factor * than and own >= (least or 0)
        for own, than, least in parts
    )


def dwarfs(size: Size, other: Size, settings: GatewaySettings) -> bool:
    """A swing in MW moves Mvar in a few areas, and that is no swing of their own."""
    other = replace(other, mvar=max(other.mvar or 0, other.mw or 0))
    return exceeds(size, other, DISPUTED_FACTOR, settings)


def is_worth_an_alarm(
    frequency_hz: float, size: Size, settings: GatewaySettings, factor: float = 1
) -> bool:
    """Only a mode needs a warning while it is small, and it shows in mHz and MW. Below the modes, a
    grid's frequency wanders all day. Above them, a recorder or one load makes small tones."""
    if frequency_hz < SLOWEST_HZ:
        return is_large(size, settings, factor)
    small = Size(size.mhz, size.mw)
    may_be_mode = frequency_hz <= FASTEST_HZ and is_noticeable(
        small, settings, factor / SMALL_SHARE
    )
    return may_be_mode or _is_noticeable_at(frequency_hz, size, settings, factor)


def least_for_an_alarm(settings: GatewaySettings) -> Size:
    """A swing that reaches none of these raises no alarm, in whichever band it lies."""
    places = product(edges_hz(settings), named_areas(settings))
    bands = [settings, *(settings_at(hz, settings, area) for hz, area in places)]
    least = each_of(min, (Size.of(band, limit) for band in bands for limit in (LARGE, NOTICEABLE)))
    return replace(least, mhz=SMALL_SHARE * least.mhz, mw=SMALL_SHARE * (least.mw or 0))


def is_prompt(kind: Kind, frequency_hz: float, size: Size, settings: GatewaySettings) -> bool:
    """Whether a notice needs only `PROMPT_WINDOWS`, confirmed or not."""
    if kind not in ("sustained", "growing"):
        return False
    if frequency_hz > FAST_ABOVE_HZ:
        return _is_noticeable_at(frequency_hz, size, settings)
    return (size.voltage_pct or -1) >= settings.least_uncertified_voltage_pct


def is_sure(log_odds: float | None, size: Size, settings: GatewaySettings) -> bool:
    """Whether one window of a warning is enough. A small swing can wait for more."""
    return (log_odds or 0) >= SURE_LOG_ODDS and is_noticeable(size, settings, SURE_FACTOR)


def is_possible(frequency_hz: float) -> bool:
    """Whether an area's report could have a swing there."""
    return bool(SWING_LIMITS["hz"][0] <= frequency_hz <= SWING_LIMITS["hz"][1])


def level_by_size(
    kind: Kind, frequency_hz: float, size: Size, settings: GatewaySettings, factor: float = 1
) -> Level:
    small, standing_out, noticeable, large = RULES[kind].levels
    if kind == "split":
        return large
    if is_large(size, settings, factor):
        may_be_wander = frequency_hz < SLOWEST_HZ and not is_large(size, settings, factor / 2)
        return ALERT if may_be_wander else large
    if not is_worth_an_alarm(frequency_hz, size, settings, factor):
        return NONE
    if _is_noticeable_at(frequency_hz, size, settings, factor):
        return noticeable
    return standing_out if factor * (size.over_ambient or 0) >= STANDS_OUT else small


def level_by_damping(damping_pct: float, settings: GatewaySettings) -> Level:
    if damping_pct < settings.emergency_below_pct:
        return EMERGENCY
    return ALERT if damping_pct < settings.alert_below_pct else NONE


def edges_hz(settings: GatewaySettings) -> list[float]:
    named = (hz for band in settings.modes for hz in (band.from_hz, band.to_hz))
    return [SLOWEST_HZ, FASTEST_HZ, FAST_ABOVE_HZ, *named]


def named_areas(settings: GatewaySettings) -> set[int | None]:
    """Those that may have limits of their own, and None for all the others."""
    return {None, *(area for band in settings.modes for area in band.areas)}


def is_danger(notice: Notice, settings: GatewaySettings) -> bool:
    """Whether it is worth an operator's first glance."""
    kind, hz, size = notice.kind, notice.frequency_hz, Size.of(notice)
    own = settings_at(hz, settings, next(iter(notice.areas), None))
    return kind != "oscillating" and level_by_size(kind, hz, size, own) > NONE
