"""Recomputes a published record from the archived samples that it used."""

import asyncio
from collections.abc import Callable, Collection, Sequence
from contextlib import aclosing
from functools import cache

from msgspec import Struct

from swingwatch.archive.batch import Contents, Mark, memory_bytes
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import MissingSpans, UnknownArea, Unreadable, own_part
from swingwatch.archive.reader import in_time_order
from swingwatch.arrays import LEAD_S, WINDOW_S, Floats
from swingwatch.estimator.certify.verdict import OwnEstimate, Verdict
from swingwatch.estimator.certify.witness import TOLERANCE_HZ, TOLERANCE_PCT
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import ESTIMATOR, LocalFit
from swingwatch.estimator.turns import OLDEST_FIT_S, replay
from swingwatch.offline.audit_traces import AREA_BYTES, MARK_S, AmbientAudit, Unrepeatable, side_in
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.framing import FrameError
from swingwatch.phasor.raw import ruled
from swingwatch.record import SAME_MODE_HZ, Mode, Record

AREAS_AT_ONCE = 8
RELEASES_APART = 3  # tolerances: one for the error of each release, and one for liars


class Estimate(Struct):
    frequency_hz: float
    damping_pct: float


class Comparison(Struct):
    published: Estimate
    recomputed: Estimate | None
    certified: bool  # if not, `recomputed` is the median of the areas' own estimates
    agrees: bool


class Audit(Struct):
    window_end: int
    version: int
    published_reason: str | None
    recomputed_reason: str | None
    modes: list[Comparison]
    unpublished: list[Estimate]  # modes that only the recomputation certifies
    areas_replayed: int
    areas_left_out: dict[int, str]  # whose samples cannot be had, and why
    areas_of_another_release: int  # they fitted these samples in another way
    conclusive: bool  # P4 says nothing about runs that differ in more areas than the budget

    @property
    def agrees(self) -> bool:
        return all(mode.agrees for mode in self.modes)


async def audit_record(
    archive: Archive,
    record: Record,
    without: Collection[int] = (),
    on_area: Callable[[], object] = lambda: None,
) -> Audit:
    """Areas in `without` are absent, which gives the honest-only estimate if they are the liars."""
    used = [area for area in areas_used(record) if area not in without]
    respondents: dict[int, Participant] = {}
    estimators: dict[int, int] = {}
    left_out: dict[int, str] = {}
    turns = asyncio.Semaphore(AREAS_AT_ONCE)
    ambient, inexact = AmbientAudit(archive, record), set[int]()

    async def read_mark(area: int) -> None:
        async with turns:
            await ambient.read_mark(area)

    async def repeat(area: int) -> None:
        async with turns:
            try:
                with own_part(area):
                    if record.series == "ambient":
                        await ambient.read_history(area)
                    else:
                        found = await _participant(archive, area, record)
                        respondents[area], estimators[area] = found
            except (Unrepeatable, Unreadable) as error:
                left_out[area] = str(error)
            on_area()

    if record.series == "ambient":
        await asyncio.gather(*map(read_mark, used))
    await asyncio.gather(*map(repeat, areas_replayed(record, without)))
    if record.series == "ambient":
        respondents, inexact = ambient.participants(used)
        estimators = {a: mark.estimator for a, mark in ambient.marks.items() if a in respondents}
    roster = sorted([*respondents, *(area for area in record.silent if area not in without)])
    verdict = solve_in_process(
        record.series, roster, record.hostile_budget, dict(sorted(respondents.items()))
    )
    modes = [compare(mode, verdict) for mode in record.modes]
    matched = [mode.recomputed for mode in modes if mode.certified]
    refitted = {area for area, estimator in estimators.items() if estimator != ESTIMATOR}
    changed = len(areas_used(record)) - len(respondents)
    # Another fit can explain a small difference, and not a match.
    if not all(mode.agrees for mode in modes) and not any(map(_is_far_off, modes)):
        changed += len(refitted | inexact)
    # Only the fits are repeated, and they cannot show that nothing was swinging.
    is_swinging = verdict.reason == "quiet" and record.notices
    return Audit(
        window_end=record.window.end,
        version=record.version,
        published_reason=record.reason,
        recomputed_reason="unmeasured_swing" if is_swinging else verdict.reason,
        modes=modes,
        unpublished=[mode for mode in map(_plain, verdict.modes) if mode not in matched],
        areas_replayed=len(respondents),
        areas_left_out=dict(sorted(left_out.items())),
        areas_of_another_release=len(refitted),
        conclusive=changed <= record.hostile_budget,
    )


def areas_used(record: Record) -> list[int]:
    """Excluded areas too, since their estimates count."""
    return sorted(record.contributing + [exclusion.area for exclusion in record.excluded])


def areas_replayed(record: Record, without: Collection[int]) -> list[int]:
    """A silent area's trace may have been in its reader's ambient vote."""
    areas = areas_used(record) + record.silent * (record.series == "ambient")
    return [area for area in areas if area not in without]


def compare(published: Mode, verdict: Verdict) -> Comparison:
    own = _nearest(published, verdict.own_estimates)
    # Of two close modes, the recomputation may certify only the other one.
    same = [mode for mode in verdict.modes if own in (None, _nearest(mode, verdict.own_estimates))]
    certified = _nearest(published, same)
    reference = certified or own
    agrees = reference is not None and _is_within(_plain(published), reference, 1)
    return Comparison(_plain(published), reference, certified is not None, agrees)


def _is_far_off(mode: Comparison) -> bool:
    return (
        mode.certified
        and mode.recomputed is not None
        and not _is_within(mode.published, mode.recomputed, RELEASES_APART)
    )


def _is_within(one: Estimate, other: Estimate, tolerances: int) -> bool:
    return (
        abs(one.frequency_hz - other.frequency_hz) <= tolerances * TOLERANCE_HZ
        and abs(one.damping_pct - other.damping_pct) <= tolerances * TOLERANCE_PCT
    )


async def _participant(archive: Archive, area: int, record: Record) -> tuple[Participant, int]:
    """The area as it would fit its samples now, and the estimator that it ran then."""
    end = record.window.end
    version = (record.solver and record.solver.fits_version) or record.version
    stored, gaps = Contents([], []), []
    try:
        from_s = end - WINDOW_S - LEAD_S - OLDEST_FIT_S
        async with aclosing(
            archive.pages(area, from_s, end + MARK_S, side_in(record, area))
        ) as pages:
            async for _, _, page in pages:
                stored.extend(page)
                if memory_bytes(stored) > AREA_BYTES:
                    raise Unrepeatable("it stored too much for that window to be read at once")
    except UnknownArea:
        raise Unrepeatable("it has left the cluster, and no store has its samples") from None
    except MissingSpans:
        try:
            await archive.require(area, from_s, end + MARK_S)
        except MissingSpans as error:
            gaps = error.spans

    @cache
    def samples_until(end_s: int) -> Floats:
        # A refit reads the earlier window again, with whatever has come since.
        is_as_now = end_s == end or _mark(stored, end, version).version > 1
        return _samples(stored, gaps, end_s, (end, version) if is_as_now else (end_s, 1))

    samples_until(end)  # even a quiet area's must be there
    mark = _mark(stored, end, version)
    if mark.was_quiet:  # a calm area seldom fits, and a fit now might find a faint mode
        return Participant(LocalFit("quiet")), mark.estimator
    if fit := replay(samples_until, end, mark.whole_age_s):
        return Participant(fit), mark.estimator
    if any(run.quarantined and run.arrival_s <= mark.arrival_cutoff_s for run in stored.runs):
        raise Unrepeatable("some of its frames were quarantined, and the rest cannot be fitted")
    if mark.whole_age_s:
        raise Unrepeatable("it repeated the votes of a fit that is too old or misses this window")
    raise Unrepeatable("its stored samples are too few to fit")


def _mark(stored: Contents, end_s: int, version: int) -> Mark:
    marks = [m for m in stored.marks if m.window_end == end_s]
    # A version that only adds notices asks no area to fit again. In 0.3.0 only the second could.
    versions = {version} & {m.version for m in marks} or {1} & {version - 1}
    marks = [m for m in marks if m.version in versions]
    if not marks:
        raise Unrepeatable("the end of its window never reached the stores")
    # A coordinator takes the first report of a window, but may ask for a revision again.
    marks.sort(key=lambda mark: mark.arrival_cutoff_s)
    return marks[0] if version == 1 else marks[-1]


def _samples(
    stored: Contents, gaps: Sequence[tuple[float, float]], end_s: int, report: tuple[int, int]
) -> Floats:
    """Those that had arrived when the area made the report with that end and version."""
    start_s = end_s - WINDOW_S - LEAD_S
    if any(from_s < end_s - MARK_S and to_s > start_s for from_s, to_s in gaps):
        raise Unrepeatable("some of its samples are missing from the stores")
    cutoff_s = _mark(stored, *report).arrival_cutoff_s
    rulings = [ruling for ruling in stored.rulings if ruling.arrival_s <= cutoff_s]
    arrived = ruled((run for run in stored.runs if run.arrival_s <= cutoff_s), rulings)
    buffer = SampleBuffer(keep_s=2 * (end_s - start_s))
    try:
        for run in in_time_order(arrived, start_s, end_s):
            buffer.add(run)
        return buffer.samples(start_s, end_s)
    except (FrameError, ValueError) as error:
        raise Unrepeatable(f"its frames cannot be decoded: {error}") from None


def _nearest(mode: Mode, others: Sequence[Mode | OwnEstimate]) -> Estimate | None:
    near = (each for each in others if abs(each.frequency_hz - mode.frequency_hz) <= SAME_MODE_HZ)
    nearest = min(near, key=lambda each: abs(each.frequency_hz - mode.frequency_hz), default=None)
    return _plain(nearest) if nearest else None


def _plain(mode: Mode | OwnEstimate) -> Estimate:
    return Estimate(mode.frequency_hz, mode.damping_pct)
