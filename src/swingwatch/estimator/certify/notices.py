"""Puts every swing that any area reports into the record.

Whatever other areas send, each reported swing has a notice within its tolerance in frequency,
whose kind is at least as grave and whose amplitudes are at least as large. docs/detection.md has
the proof.
"""

from collections.abc import Iterator

import numpy as np

from swingwatch.arrays import Flags, Floats, Ints
from swingwatch.estimator.certify.candidate import ERRORS_IN_95
from swingwatch.estimator.model import (
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    OSCILLATING,
    SWING_KINDS,
    Swings,
    model_holds,
)
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning.detection import (
    NOTICE_HZ,
    NOTICE_SHARE,
    SLOW_NOTICE_SHARE,
    WIDTH_SHARE,
)
from swingwatch.record import Notice

NAMED_IF_CONFIRMED = 5


def list_notices(estimates: LocalEstimates, roster: list[int], hostile: int) -> list[Notice]:
    """Confirmed ones first, then the gravest, then the clearest."""
    rows, slots = np.nonzero(estimates.swings["hz"])
    if not len(rows):
        return []
    swings, areas = estimates.swings[rows, slots], np.array(roster)[rows]
    hz = swings["hz"].astype(np.float64)
    alike = abs(estimates.swings["hz"][rows] - hz[:, None]) <= 2 * _least_tolerance_hz(hz)[:, None]
    centres_hz = _centres_hz(hz, tolerance_hz(swings), 1 / alike.sum(1), hostile)
    nearest = abs(hz[:, None] - centres_hz).argmin(1)
    notices = [
        _notice(kind, centre_hz, swings[members], areas[members], witnesses, hostile)
        for place, centre_hz in enumerate(centres_hz.tolist())
        for kind, members, witnesses in _by_kind(swings["kind"], areas, nearest == place, hostile)
    ]
    for notice in notices:
        if not notice.confirmed:
            notice.damping_range_pct = _own_range_pct(
                notice, estimates.modes[np.isin(roster, notice.areas)]
            )
    return sorted(
        notices, key=lambda n: (not n.confirmed, -SWING_KINDS.index(n.kind), -(n.over_ambient or 0))
    )


def tolerance_hz(swings: Swings) -> Floats:
    """How far from its own frequency a swing's notice may be."""
    rough_hz = WIDTH_SHARE * swings["width_hz"] * (swings["kind"] == OSCILLATING)
    return np.asarray(np.maximum(_least_tolerance_hz(swings["hz"].astype(np.float64)), rough_hz))


def _least_tolerance_hz(hz: Floats) -> Floats:
    return np.minimum(np.maximum(NOTICE_HZ, NOTICE_SHARE * hz), SLOW_NOTICE_SHARE * hz)


def _centres_hz(hz: Floats, tolerances_hz: Floats, shares: Floats, hostile: int) -> Floats:
    """The middle of the best group, then that of the swings that it leaves uncovered, and so on.

    `shares` make an area's swings at one frequency count as one. Groups of more than `hostile`
    areas come first, so that no liar's frequency stands for theirs. Of the rest, the sharpest do.
    Each centre is a swing's own frequency and covers its neighbours, so there are 150 at most.
    """
    left, centres = hz.argsort(), []
    while len(left):
        ends = np.searchsorted(hz[left], hz[left] + 2 * _least_tolerance_hz(hz[left]), side="right")
        sums = np.pad(np.cumsum([shares[left], 1 / tolerances_hz[left]], axis=1), ((0, 0), (1, 0)))
        areas, sharpness = sums[:, ends] - sums[:, :-1]
        first = int(areas.argmax() if areas.max() > hostile + 0.5 else sharpness.argmax())
        centres.append(hz[left[(first + ends[first] - 1) // 2]])
        left = left[abs(hz[left] - centres[-1]) > tolerances_hz[left]]
    return np.array(centres)


def _by_kind(
    kinds: Ints, areas: Ints, group: Flags, hostile: int
) -> Iterator[tuple[int, Flags, int]]:
    """The gravest kind that is confirmed takes in all the milder ones. Graver ones stand apart.

    An area that calls a swing growing is also a witness that it does not die away.
    """
    for kind in np.unique(kinds[group])[::-1].tolist():
        witnesses = len(np.unique(areas[group & (kinds >= kind)]))
        if witnesses > hostile:
            yield kind, group, witnesses
            return
        own = group & (kinds == kind)
        yield kind, own, len(np.unique(areas[own]))


def _notice(
    kind: int, hz: float, swings: Swings, areas: Ints, witnesses: int, hostile: int
) -> Notice:
    confirmed = witnesses > hostile
    loudest_first = list(dict.fromkeys(areas[np.argsort(-swings["mhz"], kind="stable")].tolist()))
    return Notice(
        kind=SWING_KINDS[kind],
        frequency_hz=round(hz, 5),
        amplitude_mhz=_largest(swings["mhz"], areas) or 0.0,
        amplitude_mw=_largest(swings["mw"], areas),
        amplitude_mvar=_largest(swings["mvar"], areas),
        over_ambient=_largest(swings["over_ambient"], areas, hostile if confirmed else 0),
        confirmed_mhz=_largest(swings["mhz"], areas, hostile) if confirmed else None,
        confirmed_mw=_largest(swings["mw"], areas, hostile) if confirmed else None,
        reported_damping_pct=_median(swings["damping_pct"][swings["kind"] == kind]),
        witnesses=witnesses,
        confirmed=confirmed,
        areas=loudest_first[:NAMED_IF_CONFIRMED] if confirmed else loudest_first,
    )


def _own_range_pct(notice: Notice, modes: Floats) -> tuple[float, float] | None:
    """Too few areas to list a withheld mode may still have measured it: this is their word.

    It holds each of their estimates, and the 95% interval of the median one.
    """
    near = abs(modes[..., HZ] - notice.frequency_hz) <= NOTICE_HZ
    pct, errors_pct = modes[near & model_holds(modes)][:, [DAMPING_PCT, ERROR_PCT]].T
    if not len(pct):
        return None
    middle_pct, reach_pct = np.median(pct), ERRORS_IN_95 * np.median(errors_pct)
    low, high = min(pct.min(), middle_pct - reach_pct), max(pct.max(), middle_pct + reach_pct)
    return round(float(low), 2), round(float(high), 2)


def _largest(sizes: Floats, areas: Ints, doubted: int = 0) -> float | None:
    """Once the `doubted` loudest areas are left out. It is rounded up, never down."""
    order = np.argsort(-sizes)[: np.count_nonzero(~np.isnan(sizes))]
    firsts = np.sort(np.unique(areas[order], return_index=True)[1])
    if len(firsts) <= doubted:
        return None
    return float(np.ceil(1000 * float(sizes[order[firsts[doubted]]])) / 1000)


def _median(values: Floats) -> float | None:
    known = values[~np.isnan(values)]
    return round(float(np.median(known)), 2) if len(known) else None
