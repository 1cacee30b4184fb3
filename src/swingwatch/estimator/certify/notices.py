"""Puts every swing that any area reports into the record. docs/proofs.md has the proofs.

A notice is one frequency and one kind. Its witnesses are the areas that report that kind or a
graver one there, and each has one vote however many swings it reports. A swing may witness
several notices, so no report can take a witness away from a notice.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import astuple

from swingwatch.arrays import Flags, Floats, Ints, dense_ranks, median_of, stable_order
from swingwatch.estimator.certify.backing import backed, backed_median
from swingwatch.estimator.certify.candidate import ERRORS_IN_95
from swingwatch.estimator.model import (
    DAMPING_PCT,
    ERROR_PCT,
    HZ,
    OSCILLATING,
    SWING,
    SWING_KINDS,
    Swings,
    model_holds,
)
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning.detection import WIDTH_SHARE
from swingwatch.record import Claim, Notice, NoticeKind
from swingwatch.signals.swing import SAME_SWING_HZ, same_swing, same_swing_up_to_hz

NAMED_IF_HEALTHY = 5  # of the areas of a confirmed `oscillating` notice
GROUP_HZ = SAME_SWING_HZ / 2  # warnings that are this close together are confirmed together
DECIMALS = 5  # of a frequency
KEPT_CENTRES = 32
SIZES = ("mhz", "mw", "over_ambient", "mvar", "voltage_pct", "log_odds")  # as a claim has them
MHZ, MW, OVER_AMBIENT, MVAR, VOLTAGE_PCT, LOG_ODDS = range(len(SIZES))
AMPLITUDES = [MHZ, MW, MVAR, VOLTAGE_PCT]
# Areas are ranked by mHz, unless a swing is far larger in another quantity than a mode would be.
AS_MHZ = np.array([1, 0.05, 0, 0.05, 10, 0])

Claimed = tuple[NoticeKind, Claim, float | None]  # with the damping that its area reports


class _Reported:
    """Every reported swing, by rising frequency.

    A claim in `told` is a witness too, since the leader that had its report may be gone.
    """

    def __init__(
        self, estimates: LocalEstimates, roster: Sequence[int], told: Sequence[Notice]
    ) -> None:
        table = estimates.swings
        rows, slots = np.divmod(np.flatnonzero(table["hz"] != 0), table.shape[1])
        areas = np.array(roster, np.int64)[rows]
        swings = table.T.take(slots * len(table) + rows)
        if any(notice.claims for notice in told):
            claimants, claimed = _claims_beside(areas, swings, told)
            rows = np.append(rows, np.full(len(claimed), -1))
            areas, swings = np.append(areas, claimants), np.concatenate([swings, claimed])
        order = stable_order(swings["hz"])
        self.rows, self.areas, swings = rows[order], areas[order], swings.take(order)
        self.kinds = swings["kind"].copy()
        self.hz, self.rough_hz = swings["hz"].astype(np.float64), _rough_hz(swings)
        self.up_to_hz = same_swing_up_to_hz(self.hz)
        with np.errstate(invalid="ignore"):  # a signalling NaN warns
            self.sizes = np.array([swings[size] for size in SIZES], np.float64).T
            self.damping_pct = swings["damping_pct"].astype(np.float64)
            self.image_hz = swings["image_hz"].astype(np.float64)
        # No alarm goes by the odds of a healthy swing.
        np.putmask(self.sizes[:, LOG_ODDS], self.kinds == OSCILLATING, np.nan)
        # 0 for the loudest, and the same for swings that are as loud.
        self.quietness = dense_ranks(-np.fmax.reduce(self.sizes * AS_MHZ, axis=1))
        self.voters = dense_ranks(self.areas)  # the areas, numbered from 0
        self.untold = self.rows >= 0
        self._near: dict[float, tuple[Flags, Flags]] = {}

    def same_as(self, hz: float) -> Flags:
        return self._near_to(hz)[0]

    def untold_at(self, hz: float) -> Flags:
        """Those that a notice at this frequency could tell."""
        return self.untold & self._near_to(hz)[1]

    def _near_to(self, hz: float) -> tuple[Flags, Flags]:
        """The same swing, and that or a rough one. Each centre asks for them several times."""
        if hz not in self._near:
            if len(self._near) >= KEPT_CENTRES:
                self._near.clear()
            same = (self.up_to_hz >= hz) & (self.hz <= same_swing_up_to_hz(np.asarray(hz)))
            self._near[hz] = same, same | (abs(self.hz - hz) <= self.rough_hz)
        return self._near[hz]

    def count_areas(self, swings: Ints | Flags) -> int:
        return int(np.count_nonzero(np.bincount(self.voters[swings])))

    def loudest_of(self, members: Ints) -> Ints:
        """Each area's loudest swing among them, or the first of two as loud. In their order."""
        count = len(self.hz)
        keys, voters = self.quietness[members] * count + members, self.voters[members]
        np.minimum.at(least := np.full(count, count**2), voters, keys)
        return np.asarray(members[keys == least[voters]])

    def votes(self, members: Ints) -> tuple[Ints, Floats, Ints]:
        """Each area among them, its largest figures, and its loudest swing. Loudest first."""
        loudest = self.loudest_of(members)
        loudest = loudest[(self.quietness[loudest] * len(self.hz) + self.voters[loudest]).argsort()]
        sizes = self.sizes.T.take(loudest, 1).T
        if len(loudest) < len(members):
            places = np.empty_like(self.voters)
            places[self.voters[loudest]] = np.arange(len(loudest))
            others = members[loudest[places[self.voters[members]]] != members]
            np.fmax.at(sizes, places[self.voters[others]], self.sizes[others])
        return self.areas[loudest], sizes, loudest

    def strike_out(self, notice: Notice) -> None:
        """Marks the swings that the notice tells: at no less than their kind and size."""
        is_as_grave = self.kinds <= SWING_KINDS.index(notice.kind)
        near = np.flatnonzero(self.untold_at(notice.frequency_hz) & is_as_grave)
        told = _reach(_amplitudes(notice), self.sizes.T.take(near, 1)[AMPLITUDES].T)
        if not notice.confirmed:
            told &= np.fromiter(
                map(set(notice.areas).__contains__, self.areas[near].tolist()), bool
            )
        # Liars can move a notice's frequency, so only the area's own claim tells a warning.
        told &= (self.kinds[near] == OSCILLATING) | self._are_claimed(near, notice.claims)
        self.untold[near[told]] = False

    def _are_claimed(self, swings: Ints, claims: Sequence[Claim]) -> Flags:
        claimed = np.zeros(len(swings), np.bool_)
        if len(swings) and claims:
            said = np.array([astuple(claim) for claim in claims], float)
            own, rows = np.nonzero(self.areas[swings, None] == said[:, 0].astype(np.int64))
            is_there = abs(self.hz[swings[own]] - said[rows, 1]) <= 10**-DECIMALS
            is_as_large = _reach(said[rows, 2:], self.sizes[swings[own]])
            claimed[own[is_there & is_as_large]] = True
        return claimed


def _claims_beside(areas: Ints, swings: Swings, told: Sequence[Notice]) -> tuple[Ints, Swings]:
    """The claims that are not among these areas' swings."""
    claims = [(notice, claim) for notice in told for claim in notice.claims]
    theirs = np.isin(areas, [claim.area for _, claim in claims])
    own_hz = (round(hz, DECIMALS) for hz in swings["hz"][theirs].tolist())
    known = set(zip(areas[theirs].tolist(), own_hz, strict=True))
    claims = [(n, c) for n, c in claims if (c.area, c.frequency_hz) not in known]
    claimed = _as_swings([(notice.kind, claim, None) for notice, claim in claims])
    claimed["image_hz"] = [notice.image_hz or np.nan for notice, _ in claims]
    return np.array([claim.area for _, claim in claims], np.int64), claimed


def _as_swings(claims: Sequence[Claimed]) -> Swings:
    swings = np.zeros(len(claims), SWING)
    rows = [(*astuple(claim), damping_pct) for _, claim, damping_pct in claims]
    said = np.array(rows, float).reshape(-1, 3 + len(SIZES))
    swings["hz"], swings["damping_pct"], swings["image_hz"] = said[:, 1], said[:, -1], np.nan
    swings["kind"] = [SWING_KINDS.index(kind) for kind, _, _ in claims]
    for size, stated in zip(SIZES, said[:, 2:-1].T.astype(np.float32), strict=True):
        swings[size] = np.nextafter(stated, 0)  # or it might be rounded up a second time
    return swings


def notices_of_claims(claims: Sequence[Claimed], hostile: int) -> list[Notice]:
    """Those of a window of which only these claims are known."""
    swings = _as_swings(claims)
    swings["over_ambient"] = np.nan_to_num(swings["over_ambient"])
    areas = [claim.area for _, claim, _ in claims]
    return list_notices(LocalEstimates.of_swings(swings), areas, hostile)


def list_notices(
    estimates: LocalEstimates, roster: Sequence[int], hostile: int, told: Sequence[Notice] = ()
) -> list[Notice]:
    """Those that are needed beside `told`. An area may have several rows of `estimates`.

    Confirmed ones come first, then the gravest, then the clearest.
    """
    if not estimates.swings["hz"].any():
        return []
    told = [notice for notice in told if notice.kind in SWING_KINDS]
    reported, notices = _Reported(estimates, roster, told), []
    for notice in told:
        reported.strike_out(notice)
    confirmed = [notice for notice in told if notice.confirmed]
    for kind in np.flatnonzero(np.bincount(reported.kinds))[::-1].tolist():
        for hz, members, known in _witnesses(reported, kind, hostile, confirmed):
            if found := _notice(reported, estimates, kind, hz, members, hostile, known):
                reported.strike_out(found)
                notices.append(found)
                confirmed += [found] * found.confirmed
    assert not reported.untold.any(), "P6: every reported swing has a notice"
    return sorted(
        notices, key=lambda n: (not n.confirmed, -SWING_KINDS.index(n.kind), -(n.over_ambient or 0))
    )


def awaits_confirmation(
    estimates: LocalEstimates, roster: Sequence[int], hostile: int, told: Sequence[Notice]
) -> bool:
    """Whether more than `hostile` areas report one swing that `told` does not confirm, at its kind
    and half its size. Unlike `list_notices`, it takes no longer for liars' many swings."""
    told = [notice for notice in told if notice.kind in SWING_KINDS]
    reported = _Reported(estimates, roster, told)
    beyond = reported.kinds >= np.arange(len(SWING_KINDS))[:, None]  # [kind, swing]
    for notice in told:
        if notice.confirmed:
            doubled = 2 * _confirmed_sizes(notice)[AMPLITUDES]
            is_as_large = _reach(doubled, reported.sizes[:, AMPLITUDES])
            is_confirmed = reported.same_as(notice.frequency_hz) & is_as_large
            beyond[: SWING_KINDS.index(notice.kind) + 1] &= ~is_confirmed
    for left in map(np.flatnonzero, beyond):
        ends = np.searchsorted(reported.hz[left], reported.up_to_hz[left], side="right")
        firsts = np.flatnonzero(ends - np.arange(len(left)) > hostile)
        if any(reported.count_areas(left[first : ends[first]]) > hostile for first in firsts):
            return True
    return False


def tolerance_hz(swings: Swings) -> Floats:
    """How far from its own frequency a swing's notice may be."""
    hz = swings["hz"].astype(np.float64)
    return np.asarray(np.maximum(same_swing_up_to_hz(hz) - hz, _rough_hz(swings)))


def group_up_to_hz(hz: Floats) -> Floats:
    """For each frequency, the highest at which a warning is sure to be confirmed with it."""
    return np.minimum(hz + GROUP_HZ, same_swing_up_to_hz(hz))


def _rough_hz(swings: Swings) -> Floats:
    """A swing of a few cycles is only roughly placed. One that has a kind is older than that."""
    return np.asarray(WIDTH_SHARE * swings["width_hz"] * (swings["kind"] == OSCILLATING), float)


def _centres_hz(reported: _Reported, kind: int) -> Iterator[float]:
    """The median of the best attended group of that kind or graver, then of the rest, and on."""
    left = np.flatnonzero(reported.kinds >= kind)
    hz, up_to_hz = reported.hz[left], reported.up_to_hz[left]
    by_area = stable_order(reported.voters[left])
    is_repeat = np.zeros(len(left), np.bool_)  # of its area's swing before
    is_repeat[by_area[1:]] = (np.diff(reported.areas[left[by_area]]) == 0) & (
        hz[by_area[1:]] <= up_to_hz[by_area[:-1]]
    )
    reach_hz = np.maximum(
        (up_to_hz - hz) / (1 if kind == OSCILLATING else 2), reported.rough_hz[left]
    )
    while len(left):
        firsts, ends = np.searchsorted(up_to_hz, hz), np.searchsorted(hz, up_to_hz, side="right")
        counted = np.concatenate([[0], (~is_repeat).cumsum()])
        best = int((counted[ends] - counted[firsts]).argmax())
        group = left[firsts[best] : ends[best]]
        if len(group) > 1:
            group = reported.loudest_of(group)
        centre_hz = round(float(reported.hz[group[(len(group) - 1) // 2]]), DECIMALS)
        yield centre_hz
        beyond = abs(hz - centre_hz) > reach_hz
        beyond |= reported.untold[left] & ~reported.untold_at(centre_hz)[left]
        left, hz, up_to_hz = left[beyond], hz[beyond], up_to_hz[beyond]
        is_repeat, reach_hz = is_repeat[beyond], reach_hz[beyond]


def _witnesses(
    reported: _Reported, kind: int, hostile: int, confirmed: list[Notice]
) -> Iterator[tuple[float, Ints, list[Notice]]]:
    """Each centre, the swings that count there, and the notices that may already confirm them.

    Liars beside a swing must not borrow its witnesses, and so confirm it a second time at their
    own frequency. A centre that has too few areas of its own gets only the swings that stay untold.
    """
    counted: list[Flags] = []  # the witnesses at each centre that had more than `hostile`
    lesser_hz = []
    for hz in _centres_hz(reported, kind):
        untold = reported.untold_at(hz) & (reported.kinds == kind)
        members = untold | (reported.same_as(hz) & (reported.kinds >= kind))
        uncounted = untold | (members & ~np.any(counted, axis=0))
        if reported.count_areas(uncounted) > hostile:
            counted.append(reported.same_as(hz))
            yield hz, np.flatnonzero(members), confirmed
        else:
            lesser_hz.append(hz)
    yield from _uncounted_groups(reported, kind, hostile, counted, confirmed)
    for hz in lesser_hz:
        yield hz, np.flatnonzero(reported.untold_at(hz) & (reported.kinds == kind)), confirmed


def _uncounted_groups(
    reported: _Reported, kind: int, hostile: int, counted: list[Flags], confirmed: list[Notice]
) -> Iterator[tuple[float, Ints, list[Notice]]]:
    """A further centre for each group of warnings that no centre has counted whole, with its
    witnesses and the confirmed notices that are the same swing as all of the group."""
    if kind == OSCILLATING:
        return
    swings = np.flatnonzero(reported.kinds >= kind)
    hz = reported.hz[swings]
    ends = np.searchsorted(hz, group_up_to_hz(hz), side="right")
    is_whole = np.any([each[swings] & each[swings[ends - 1]] for each in counted], axis=0)
    for first in np.flatnonzero((ends - np.arange(len(hz)) > hostile) & ~is_whole):
        group = swings[first : ends[first]]
        if any(each[group[0]] and each[group[-1]] for each in counted):
            continue
        if reported.count_areas(group) > hostile:
            low_hz, high_hz = reported.hz[group[[0, -1]]].tolist()
            grave = [each for each in confirmed if SWING_KINDS.index(each.kind) >= kind]
            # Liars must not move a swing's frequency, so the centre stays as near to its notice as
            # it can.
            beside = (n for n in grave if low_hz - GROUP_HZ <= n.frequency_hz <= high_hz + GROUP_HZ)
            usual = max(beside, key=lambda notice: notice.witnesses, default=None)
            usual_hz = usual.frequency_hz if usual else float(np.median(reported.hz[group]))
            centre_hz = round(min(max(usual_hz, low_hz), high_hz), DECIMALS)
            counted.append(near := reported.same_as(centre_hz))
            known = [n for n in grave if reported.same_as(n.frequency_hz)[group].all()]
            yield centre_hz, np.flatnonzero(near & (reported.kinds >= kind)), known


def _notice(
    reported: _Reported,
    estimates: LocalEstimates,
    kind: int,
    hz: float,
    members: Ints,
    hostile: int,
    confirmed: Sequence[Notice],
) -> Notice | None:
    """None if it would tell no further swing, and confirm no more than is `confirmed` already."""
    untold = reported.untold_at(hz) & (reported.kinds == kind)
    if not untold.any() and (len(members) <= hostile or kind not in reported.kinds[members]):
        return None
    areas, sizes, loudest = reported.votes(members)
    sure = backed(sizes, hostile)
    sure[LOG_ODDS] = math.nan if kind == OSCILLATING else sure[LOG_ODDS]
    is_confirmed = len(areas) > hostile
    if not untold.any() and not (is_confirmed and _confirms_more(kind, hz, sure, confirmed)):
        return None
    if not is_confirmed:  # graver witnesses have a notice of their own
        areas, sizes, loudest = reported.votes(np.flatnonzero(untold))
    largest, is_warning = backed(sizes, 0), kind != OSCILLATING
    damping_pct = -backed_median(-reported.damping_pct[loudest], hostile * is_confirmed)
    least_pct = -float(backed(-reported.damping_pct[members], 0)) if is_warning else math.nan
    return Notice(
        kind=SWING_KINDS[kind],
        frequency_hz=hz,
        image_hz=_image_hz(hz, reported, loudest),
        amplitude_mhz=_rounded_up(largest[MHZ]) or 0.0,
        amplitude_mw=_rounded_up(largest[MW]),
        amplitude_mvar=_rounded_up(largest[MVAR]),
        amplitude_voltage_pct=_rounded_up(largest[VOLTAGE_PCT]),
        confirmed_mhz=_rounded_up(sure[MHZ]),
        confirmed_mw=_rounded_up(sure[MW]),
        confirmed_mvar=_rounded_up(sure[MVAR]),
        confirmed_voltage_pct=_rounded_up(sure[VOLTAGE_PCT]),
        over_ambient=_rounded_up((sure if is_confirmed else largest)[OVER_AMBIENT]),
        reported_damping_pct=None if math.isnan(damping_pct) else round(damping_pct, 2),
        least_damping_pct=None if math.isnan(least_pct) else round(least_pct, 2),
        damping_range_pct=(
            None if is_confirmed else _own_range_pct(hz, estimates.modes[reported.rows[loudest]])
        ),
        log_odds=_rounded_up((sure if is_confirmed else largest)[LOG_ODDS]),
        witnesses=len(areas),
        confirmed=is_confirmed,
        areas=areas[: NAMED_IF_HEALTHY if is_confirmed and not is_warning else None].tolist(),
        claims=_claims(reported, np.flatnonzero(untold)) if is_warning else [],
    )


def _confirms_more(kind: int, hz: float, sure: Floats, confirmed: Sequence[Notice]) -> bool:
    """No alarm goes by the size of a healthy swing, so that needs no second notice until double."""
    sizes = sure / (2 if kind == OSCILLATING else 1)
    return not any(
        same_swing(notice.frequency_hz, hz)
        and SWING_KINDS.index(notice.kind) >= kind
        and _reach(_confirmed_sizes(notice), sizes)
        for notice in confirmed
    )


def _claims(reported: _Reported, members: Ints) -> list[Claim]:
    """One for each of these swings, the loudest first."""
    members = members[reported.quietness[members].argsort(kind="stable")]
    columns = reported.areas[members], reported.hz[members], reported.sizes[members]
    return [
        Claim(area, round(hz, DECIMALS), _rounded_up(mhz) or 0.0, *map(_rounded_up, others))
        for area, hz, (mhz, *others) in zip(*(each.tolist() for each in columns), strict=True)
    ]


def _reach(stated: Floats, sizes: Floats) -> Flags:
    """Whether the stated figures are no less than every figure that is known, row by row."""
    return np.asarray(((stated >= sizes) | np.isnan(sizes)).all(-1))


def _amplitudes(notice: Notice) -> Floats:
    sizes = notice.amplitude_mw, notice.amplitude_mvar, notice.amplitude_voltage_pct
    return np.array([notice.amplitude_mhz, *sizes], float)


def _confirmed_sizes(notice: Notice) -> Floats:
    sizes = notice.confirmed_mhz, notice.confirmed_mw, notice.over_ambient, notice.confirmed_mvar
    return np.array([*sizes, notice.confirmed_voltage_pct, notice.log_odds], float)


def _image_hz(hz: float, reported: _Reported, swings: Ints) -> float | None:
    """The median witness's. One whose samples leave no doubt counts as the highest."""
    image_hz = np.sort(reported.image_hz[swings])[(len(swings) - 1) // 2]
    return round(float(image_hz), 2) if image_hz > 0 and not same_swing(hz, image_hz) else None


def _rounded_up(size: float) -> float | None:
    return None if math.isnan(size) else math.ceil(1000 * size) / 1000


def _own_range_pct(hz: float, modes: Floats) -> tuple[float, float] | None:
    """Too few areas to list a withheld mode may still have measured it: this is their word.

    It holds each of their estimates, and the 95% interval of the median one.
    """
    modes = modes[model_holds(modes)]
    near = [same_swing(hz, own_hz) for own_hz in modes[:, HZ].tolist()]
    if not any(near):
        return None
    pct, errors_pct = modes[near][:, [DAMPING_PCT, ERROR_PCT]].T
    middle_pct, reach_pct = median_of(pct), ERRORS_IN_95 * median_of(errors_pct)
    low, high = min(pct.min(), middle_pct - reach_pct), max(pct.max(), middle_pct + reach_pct)
    return round(float(low), 2), round(float(high), 2)
