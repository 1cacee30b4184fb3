"""Finds islands: areas that keep running at another frequency than the rest."""

from collections.abc import Mapping, Sequence
from functools import lru_cache

import numpy as np

from swingwatch.arrays import Flags, Floats, Ints, median_of
from swingwatch.estimator.certify.backing import backed, backed_median
from swingwatch.estimator.report import LocalEstimates
from swingwatch.estimator.tuning.detection import CLEAR_SPLIT_HZ, CLOCK_MARGIN, MEAN_S, SPLIT_HZ
from swingwatch.estimator.tuning.warnings import (
    CLOCK_HZ,
    CLOCK_SHARE,
    CLOCK_STRAYS,
    ISLAND_OVER_USUAL,
)
from swingwatch.record import Notice

MAX_PARTS = 8
OTHER_GRID_HZ = 7.5  # 50 Hz beside 60 is no island, and `status` names it. Islands trip far sooner
# An island's change can match the grid's by chance, for some windows in a row. So each area has a
# count, which rises by how far it clearly strays in a window, and falls by 1 if it follows.
MOST_STRAYED, SURE_STRAYED = 15, 3
# A clock that goes wrong, or is put right, strays too, for the 6 windows that its step takes to
# cross a stretch. So within CLOCK_HZ the count rises only by 1, and it confirms from the first
# figure up. It then leaps to the second, so that a minute of following is needed to undo that.
LONG_STRAYED, KEPT_STRAYED = 9, 39


@lru_cache(maxsize=1)
def _main_part(estimates: LocalEstimates) -> Flags:
    """The areas that keep together in the largest island.

    If no island has half of the areas, liars can put the median of all where they like. But the
    larger of two has a third, and so holds one of these ranks in both stretches.
    """
    means_hz = estimates.means_hz
    is_known = np.isfinite(means_hz).any(1)
    middles_hz = _at_ranks_hz(means_hz, 1 / 2, 1 / 3, 2 / 3)[..., None]
    parts = np.asarray(is_known & ~(abs(means_hz.T - middles_hz) > SPLIT_HZ / 2).any(1))
    main = max(parts, key=np.count_nonzero)
    return np.asarray(main if 3 * main.sum() >= is_known.sum() else is_known)


def _at_ranks_hz(means_hz: Floats, *shares: float) -> Floats:
    """[share, stretch]: the figure that has this share of the known ones below it."""
    rising = np.full((2, len(means_hz) + 1), np.nan)
    rising[:, :-1] = means_hz.T
    rising.sort()
    ranks = np.outer(shares, np.isfinite(rising).sum(1)).astype(np.int64)
    return np.asarray(rising[[0, 1], ranks])


@lru_cache(maxsize=1)
def _from_main_hz(estimates: LocalEstimates) -> Floats:
    """[area, stretch], from the main part's median. 0 where it is unknown, or of another grid."""
    main_hz = _at_ranks_hz(estimates.means_hz.compress(_main_part(estimates), 0), 1 / 2)
    apart_hz = estimates.means_hz - main_hz[0]
    return np.where(abs(apart_hz) < OTHER_GRID_HZ, apart_hz, 0)


def _main_median(estimates: LocalEstimates, figures: Floats) -> float:
    known = figures[_main_part(estimates) & np.isfinite(figures)]
    return median_of(known) if len(known) else np.nan


@lru_cache(maxsize=1)
def _offsets_hz(estimates: LocalEstimates) -> Floats:
    """From the main part. It is 0 unless both stretches are off, or the area is far off still.

    A trip moves the areas' angles once, which shows in one stretch alone. Nor is an area off by
    what the drift of its sensors' clocks explains, or a slow swing of its own.
    """
    earlier, later = _from_main_hz(estimates).T
    if abs(later).max(initial=0) <= SPLIT_HZ:  # as in nearly every window
        return np.zeros(len(later))
    side, newest_hz = np.sign(later), estimates.newest_hz
    swung_hz = _swung_hz(estimates)
    swung_hz += np.nan_to_num(_main_median(estimates, swung_hz))
    is_off = np.minimum(earlier * side, abs(later)) > SPLIT_HZ + swung_hz
    newest_hz = newest_hz - _main_median(estimates, newest_hz)
    is_off |= np.minimum(newest_hz * side, abs(later)) > CLEAR_SPLIT_HZ + swung_hz
    clocks_hz = estimates.clocks_hz * side
    is_clock = (clocks_hz > SPLIT_HZ / 2) & (abs(later) < CLOCK_MARGIN * clocks_hz + SPLIT_HZ / 2)
    return np.asarray(later * (is_off & ~is_clock))


def _swung_hz(estimates: LocalEstimates) -> Floats:
    """[area]: the most that its own swings can leave in the mean of one stretch."""
    cycles = estimates.swings["hz"].astype(np.float64) * (MEAN_S + 1)
    kept, slow = np.zeros_like(cycles), cycles[is_slow := (cycles > 0) & (cycles < 2)]
    kept[is_slow] = np.sinc(slow) + (np.sinc(slow - 1) + np.sinc(slow + 1)) / 2  # by a Hann taper
    return np.asarray((estimates.swings["mhz"] * kept.clip(0)).sum(1) / 1000)


def _may_be_clocks(estimates: LocalEstimates) -> Flags:
    return np.asarray(abs(_from_main_hz(estimates)).max(1) < CLOCK_HZ)


def islands(estimates: LocalEstimates) -> list[Ints]:
    """Rows of the roster, for each part but the main one.

    Parts are found by their distance from the main one, as liars could fill any gap.
    """
    offsets_hz = _offsets_hz(estimates)
    rows = np.flatnonzero(offsets_hz)
    if not len(rows):
        return []
    rows = rows[offsets_hz[rows].argsort()]
    gaps_hz = np.diff(offsets_hz[rows])
    widest = gaps_hz.argsort()[::-1][: MAX_PARTS - 1]
    return np.split(rows, np.sort(widest[gaps_hz[widest] > SPLIT_HZ]) + 1)


def split_notices(
    estimates: LocalEstimates,
    roster: list[int],
    hostile: int,
    told: Sequence[Notice] = (),
    strayed: Mapping[int, int] | None = None,
) -> list[Notice]:
    """For each island that has an area which `told` lacks. Its swings have notices of their own.

    `strayed` is `count_strays` as of the window before.
    """
    if not (parts := islands(estimates)):
        return []
    named = {area for notice in told if notice.kind == "split" for area in notice.areas}
    counts = np.array([(strayed or {}).get(area, 0) for area in roster])
    may_be_clocks = _may_be_clocks(estimates)
    is_apart = _strays(estimates, hostile)[0] >= np.where(may_be_clocks, CLOCK_STRAYS, 1)
    is_apart |= counts >= SURE_STRAYED
    is_sure = np.where(may_be_clocks, counts >= LONG_STRAYED, is_apart)
    notices = [
        # Liars can copy the offset of one wrong clock, but over 2f areas have over f honest ones.
        _notice(estimates, rows, roster, hostile, sure > hostile or len(rows) > 2 * hostile)
        for rows in parts
        if (sure := int(is_sure[rows].sum())) or is_apart[rows].any() or len(rows) > hostile
    ]
    return [notice for notice in notices if not named.issuperset(notice.areas)]


def count_strays(
    estimates: LocalEstimates, roster: list[int], hostile: int, before: Mapping[int, int]
) -> dict[int, int]:
    """For the areas that are off the grid's frequency now."""
    if not len(rows := np.flatnonzero(_offsets_hz(estimates))):
        return {}
    strays, is_telling = _strays(estimates, hostile)
    steps = np.where(strays >= 1, np.floor(strays).clip(max=SURE_STRAYED + 2) - 1, -1)
    # It has just left the grid, which a swing that blurs the grid's change must not hide.
    has_left = (strays >= 1) & (_strays_hz(estimates)[0] > SPLIT_HZ)
    steps[has_left] = steps[has_left].clip(min=SURE_STRAYED)
    may_be_clocks, old = _may_be_clocks(estimates), np.array([before.get(a, 0) for a in roster])
    rises = np.where(old + 1 < LONG_STRAYED, 1, KEPT_STRAYED)
    steps[may_be_clocks] = np.where(strays >= 1, rises, -1)[may_be_clocks]
    if not is_telling:  # an island is not forgotten for want of evidence
        steps[(steps < 0) & (old >= np.where(may_be_clocks, LONG_STRAYED, SURE_STRAYED))] = 0
    counts = np.minimum(old + steps, np.where(may_be_clocks, KEPT_STRAYED, MOST_STRAYED))
    return {roster[row]: int(counts[row]) for row in rows if counts[row] > 0}


def _strays_hz(estimates: LocalEstimates) -> tuple[Floats, float]:
    """How far each area's change is from the grid's, and the grid's."""
    changes_hz = np.diff(estimates.means_hz)[:, 0]
    grid_hz = _main_median(estimates, changes_hz)
    return abs(changes_hz - grid_hz), grid_hz


def _strays(estimates: LocalEstimates, hostile: int) -> tuple[Floats, bool]:
    """How far each area's change is from the grid's, where 1 is more than noise explains, and
    whether the grid's own change is more than that.

    A wrong clock shifts an area's frequency, which still rises and falls with the grid's. While the
    areas differ by more than the grid changes, as in a slow swing, an island seems to do so too.
    """
    strays_hz, grid_hz = _strays_hz(estimates)
    main_hz = strays_hz[_offsets_hz(estimates) == 0]
    # Liars can lift the first figure to the furthest honest area's, but not the second.
    usual_hz = np.minimum(backed(main_hz, hostile), 2 * backed(main_hz, 2 * hostile))
    # A wrong clock also puts the grid's changes at the wrong time.
    mistimed_hz = CLOCK_SHARE * abs(grid_hz) * _may_be_clocks(estimates)
    with np.errstate(divide="ignore", invalid="ignore"):  # with no usual figure, all stray
        strays = strays_hz / np.maximum(ISLAND_OVER_USUAL * usual_hz, mistimed_hz)
    strays = np.nan_to_num(strays, nan=1)
    return np.asarray(strays), bool(abs(grid_hz) > ISLAND_OVER_USUAL * usual_hz)


def _notice(
    estimates: LocalEstimates, rows: Ints, roster: list[int], hostile: int, is_confirmed: bool
) -> Notice:
    """It gives the island's gravest swing: if it is confirmed, after the `hostile` gravest."""
    swings, doubted = estimates.swings[rows], hostile * is_confirmed
    own = swings[np.arange(len(rows)), np.lexsort((swings["mhz"], swings["kind"]))[:, -1]]
    gravest_first = own[np.lexsort((own["mhz"], own["kind"]))[::-1]]
    offsets_mhz = 1000 * _offsets_hz(estimates)[rows]
    sign = np.sign(np.median(offsets_mhz)) or 1
    sure_mhz = round(float(backed(own["mhz"].astype(np.float64), doubted)), 3)
    return Notice(
        kind="split",
        frequency_hz=round(float(gravest_first[doubted]["hz"]), 5),
        amplitude_mhz=round(float(own["mhz"].max()), 3),
        confirmed_mhz=sure_mhz if is_confirmed else None,
        offset_mhz=round(float(sign * backed_median(sign * offsets_mhz, doubted)), 1),
        witnesses=len(rows),
        confirmed=is_confirmed,
        areas=sorted(roster[row] for row in rows),
    )
