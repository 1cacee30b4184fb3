"""Each area's reports of recent swings, window by window, whether they came on time or late."""

from collections.abc import Iterator

from msgspec import Struct
from msgspec.structs import force_setattr, replace

from swingwatch.arrays import STEP_S
from swingwatch.estimator.model import MAX_SWINGS
from swingwatch.events.sightings import GRAVITY, STANDS_OUT, claims_in
from swingwatch.events.size import Size
from swingwatch.record import Claim, EarlierSwing, Notice, NoticeKind, Record
from swingwatch.signals.swing import FAST_ABOVE_HZ, FAST_STANDS_OUT

# The newest are kept. Each area has its own room, so liars push out nothing of an honest one.
SWINGS_OF_AN_AREA = 450  # in all windows: of warnings, and as many of healthy swings
SWINGS_OF_A_WINDOW = 2 * MAX_SWINGS  # an area reports a window again if its samples came late
LONG_OF_AN_AREA = 20
MOST_SPELLED_OUT = 45  # windows, of an entry that gives none. A longer one is kept as a span
CLEAR_MHZ = 5.0  # an entry with no windows has no ambient level, and stands out from this size

_SHARED_FIELDS = [name for name in Claim.__struct_fields__ if name in Notice.__struct_fields__]


class Reported(Struct, frozen=True, array_like=True):
    """One swing in one area's report."""

    end: int
    kind: NoticeKind
    claim: Claim
    damping_pct: float | None = None
    is_peak: bool = False  # its entry had no windows, so the peak stands for each of them
    until: int = 0  # of a long entry with no windows: it stands for every window up to this one
    scale: float = 0.0  # of its size, which is worked out once

    def __post_init__(self) -> None:
        force_setattr(self, "scale", self.scale or Size.of(self.claim).scale)

    def ends(self) -> range:
        """Of the first windows that it stands for."""
        return range(self.end, (self.until or self.end) + 1, STEP_S)[:MOST_SPELLED_OUT]

    def rank(self) -> tuple[int, float]:
        return GRAVITY[self.kind], self.scale

    def as_notice(self) -> Notice:
        """On its area's word alone."""
        figures = {name: getattr(self.claim, name) for name in _SHARED_FIELDS}
        figures["over_ambient"] = self.claim.over_ambient or 0.0
        return Notice(
            kind=self.kind,
            **figures,
            reported_damping_pct=self.damping_pct,
            witnesses=1,
            areas=[self.claim.area],
            claims=[self.claim],
        )


class AreaReports(Struct):
    windows: dict[int, list[Reported]] = {}  # by their ends
    long: list[Reported] = []
    # The end of each swing in `windows`, in the order in which they came.
    warning_ends: list[int] = []
    healthy_ends: list[int] = []

    def at(self, end: int) -> list[Reported]:
        own = self.windows.get(end, [])
        return own + [s for s in self.long if s.end <= end <= s.until] if self.long else own

    def add(self, swing: Reported) -> bool:
        """False if it was known."""
        if swing in (self.long if swing.until else self.windows.get(swing.end, ())):
            return False
        if swing.until:
            self.long = [*self.long, swing][-LONG_OF_AN_AREA:]
            return True
        report = self.windows.setdefault(swing.end, [])
        report.append(swing)
        if len(report) > SWINGS_OF_A_WINDOW:
            report.remove(min(report, key=Reported.rank))
        is_healthy = swing.kind == "oscillating"
        ends = self.healthy_ends if is_healthy else self.warning_ends
        ends.append(swing.end)
        if len(ends) > SWINGS_OF_AN_AREA:
            oldest = self.windows.pop(end := ends.pop(0), [])
            if rest := [each for each in oldest if (each.kind == "oscillating") != is_healthy]:
                self.windows[end] = rest
        return True


def reported_late(entry: EarlierSwing) -> list[Reported]:
    """An entry with no windows gets the benefit of the doubt: each has the swing's peak."""
    kind, hz, size = entry.kind, entry.frequency_hz, Size.of(entry)
    if entry.windows:
        return [Reported(each.end, kind, each.claim, each.damping_pct) for each in entry.windows]
    clear = FAST_STANDS_OUT if hz > FAST_ABOVE_HZ else STANDS_OUT
    over_ambient = clear if kind != "oscillating" or size.scale >= CLEAR_MHZ else 1
    claim = Claim(entry.area, hz, over_ambient=over_ambient, **size.fields())
    ends = range(entry.first_end, entry.last_end + 1, STEP_S)
    if len(ends) > MOST_SPELLED_OUT:
        return [Reported(entry.first_end, kind, claim, is_peak=True, until=entry.last_end)]
    return [Reported(end, kind, claim, is_peak=len(ends) > 1) for end in ends]


def reported_on_time(record: Record, new: list[Notice]) -> Iterator[Reported]:
    """From these warnings, the swings of the areas that a late witness could help to confirm more.
    Among a swing's loudest 2f + 1 areas, more than f are honest."""
    doubted = replace(record, notices=[each for each in record.notices if not each.confirmed])
    identities = set(map(id, new))
    listed = [(notice, claims) for notice, claims in claims_in(doubted) if id(notice) in identities]
    areas = {claim.area for _, claims in listed for claim in claims}
    for notice in (each for each in new if each.confirmed):
        listed.append((notice, notice.claims))
        areas.update(each.area for each in notice.claims[: 2 * record.hostile_budget + 1])
        mhz, mw = notice.confirmed_mhz or 0, notice.confirmed_mw or 0
        areas.update(
            c.area for c in notice.claims if c.amplitude_mhz > mhz or (c.amplitude_mw or 0) > mw
        )
    for notice, claims in listed:
        # Liars can move the median of a few areas.
        pct = notice.reported_damping_pct if notice.confirmed or notice.witnesses == 1 else None
        yield from (
            Reported(record.window.end, notice.kind, each, pct)
            for each in claims
            if each.area in areas
        )
