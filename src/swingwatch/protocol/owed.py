"""An area answers for each swing that it reports until a leader says that the ledger has it.

1. While it lacks such a receipt, it says so with every report. The leader answers twice a minute.
2. A swing that has none by the time that its window can no longer be revised is old, whatever kept
   it from its record. The area offers its old swings one at a time, each until it has a receipt.
3. The leader lists them in the next window's `earlier_swings`. Areas take turns, so liars can only
   delay one another's.

A receipt that is lost is sent again. At worst, a swing is told twice.
"""

from collections.abc import Callable, Iterable, Mapping

from msgspec.structs import asdict, replace

from swingwatch.arrays import HEARD_FOR_S, STEP_S, WINDOW_S
from swingwatch.estimator.certify.notices import list_notices
from swingwatch.estimator.model import SWING_KINDS
from swingwatch.estimator.report import LocalEstimates
from swingwatch.protocol.messages import OldSwing, Receipt, WindowClosed
from swingwatch.record import EarlierSwing, Notice, Record
from swingwatch.swing import same_swing

MAX_OWED = 2 * (HEARD_FOR_S // STEP_S + 1)  # reports, of which a window has two at most
MAX_APART = 100  # old swings. Further ones join one of their kind and frequency, if there is any
MAX_CARRIED = 20  # by one record
RECEIPT_EVERY_WINDOWS = 15

# For some areas and the first end that each asks about, their reports that the ledger has.
Written = Callable[[Mapping[int, int]], Mapping[int, list[tuple[int, bool]]]]


class Owed:
    """An area's side."""

    def __init__(self) -> None:
        self._reports: dict[tuple[int, bool], bytes] = {}  # by end, and whether it is the first
        self._old: list[OldSwing] = []

    def add(self, end: int, is_first: bool, report: bytes) -> None:
        self._reports.setdefault((end, is_first), report)

    def since(self) -> int | None:
        return min(self._reports)[0] if self._reports else None

    def offer(self, now_s: float) -> OldSwing | None:
        """The gravest of the old swings."""
        while self._reports:
            end, _ = oldest = min(self._reports)
            if end >= now_s - HEARD_FOR_S and len(self._reports) <= MAX_OWED:
                break
            estimates = LocalEstimates.read([0], {0: self._reports.pop(oldest)})
            for notice in list_notices(estimates, [0], hostile=1):
                self._add_old(end, notice)
        past = (each for each in self._old if each.last_end < now_s)  # a clock may step back
        return max(past, key=lambda s: (SWING_KINDS.index(s.kind), s.amplitude_mhz), default=None)

    def settle(self, receipt: Receipt) -> None:
        for each in receipt.reports:
            self._reports.pop(each, None)
        if receipt.old_swing in self._old:
            self._old.remove(receipt.old_swing)

    def _add_old(self, end: int, notice: Notice) -> None:
        def gap_s(swing: OldSwing) -> int:
            return max(swing.first_end - end, end - swing.last_end)

        hz, kind = notice.frequency_hz, notice.kind
        alike = (s for s in self._old if s.kind == kind and same_swing(s.frequency_hz, hz))
        known = min(alike, key=gap_s, default=None)
        if known is None or (gap_s(known) > WINDOW_S and len(self._old) < MAX_APART):
            self._old.append(known := OldSwing(end, end, kind, hz, 0.0))
        self._old[self._old.index(known)] = replace(
            known,
            first_end=min(known.first_end, end),
            last_end=max(known.last_end, end),
            amplitude_mhz=max(known.amplitude_mhz, notice.amplitude_mhz),
            amplitude_mw=_larger(known.amplitude_mw, notice.amplitude_mw),
            amplitude_mvar=_larger(known.amplitude_mvar, notice.amplitude_mvar),
            amplitude_voltage_pct=_larger(
                known.amplitude_voltage_pct, notice.amplitude_voltage_pct
            ),
        )


def _larger(*sizes: float | None) -> float | None:
    return max((size for size in sizes if size is not None), default=None)


class Receipts:
    """A coordinator's side."""

    def __init__(self) -> None:
        self._owed_since: dict[int, int] = {}  # by area, like the next two
        self._offered: dict[int, OldSwing] = {}  # the longest waiting area first
        self._carried: dict[int, OldSwing] = {}  # the last
        self._to_send: dict[int, Receipt] = {}

    def heard(self, area: int, said: WindowClosed) -> None:
        if said.owed_since is not None:
            self._owed_since[area] = said.owed_since
        if said.old_swing is None:
            self._offered.pop(area, None)
        elif said.old_swing == self._carried.get(area):
            self._offered.pop(area, None)
            self._to_send[area] = Receipt([], said.old_swing)
        else:
            self._offered[area] = said.old_swing

    def to_carry(self, end: int) -> list[EarlierSwing]:
        """For the record of that window."""
        past = [(a, s) for a, s in self._offered.items() if s.first_end <= s.last_end < end]
        return [EarlierSwing(area=area, **asdict(swing)) for area, swing in past[:MAX_CARRIED]]

    def published(self, records: Iterable[Record]) -> None:
        for each in (s for record in records if record.version == 1 for s in record.earlier_swings):
            figures = asdict(each)
            area = figures.pop("area")
            self._offered.pop(area, None)
            self._carried[area] = OldSwing(**figures)
            self._to_send[area] = Receipt([], self._carried[area])

    def take(self, end: int, written: Written) -> list[tuple[int, Receipt]]:
        """Call once a window. It looks up only some areas' reports, to keep the step short."""
        asking = [a for a in self._owed_since if (a + end // STEP_S) % RECEIPT_EVERY_WINDOWS == 0]
        receipts, self._to_send = self._to_send, {}
        for area, reports in written({a: self._owed_since.pop(a) for a in asking}).items():
            receipts[area] = Receipt(reports, self._carried.get(area))
        return list(receipts.items())
