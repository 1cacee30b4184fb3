"""The route of a late swing. An area answers for each swing until the ledger has it.

1. With every window, the area offers its reports that have no receipt, to every coordinator.
   A follower passes them on, and the answers back, if the leader does not hear that area.
2. The leader adds them to their own windows (`revisions.py`), and answers each time that it is
   asked. So nothing is lost with a message, a link or a leader.
3. A swing is old once the leader turns it away, or its window can no longer be revised. The area
   offers its old swings one at a time, each with the claims of a few windows. The leader lists
   them in the next record's `earlier_swings`. Areas take turns there, so liars can only delay one
   another's.
4. What has no receipt is also on the area's disk, so that a restart loses none of it.

At worst, a swing is told twice.
"""

from contextlib import suppress
from math import floor, inf, log

from msgspec import DecodeError, msgpack
from msgspec.structs import asdict, replace

from swingwatch.arrays import HEARD_FOR_S, STEP_S, WINDOW_S
from swingwatch.estimator.certify.notices import list_notices
from swingwatch.estimator.model import SWING_KINDS
from swingwatch.estimator.report import LocalEstimates, has_swing, shortened
from swingwatch.protocol.messages import MAX_LATE_WINDOWS, HandedOver, OldSwing, Receipt
from swingwatch.record import Claim, EarlierSwing, LateWindow, Notice, NoticeKind, Record
from swingwatch.signals.swing import same_swing

MAX_OWED = 2 * (HEARD_FOR_S // STEP_S + 1)  # reports, of which a window has two at most
# Old warnings, and as many healthy swings. Further ones join one of their kind and frequency, which
# keeps only its span and peak.
MAX_APART = 500
MAX_CARRIED = 20  # by one record
OFFERED_AT_ONCE = 32  # about 12 kB, which is a fifth of what a link may carry in a window

Key = tuple[int, bool]  # a window's end, and whether this is the report that closed it
Stored = tuple[list[tuple[int, bool, bytes]], list[OldSwing]]


class Owed:
    """An area's side."""

    def __init__(self, *stored: bytes) -> None:
        """It owes whatever any of the `stored` copies has."""
        self._reports: dict[Key, bytes] = {}  # while their windows can be revised
        self._owed: set[Key] = set()  # those that await a receipt
        self._offered: set[Key] = set()  # in this round through them
        self._untold: set[Key] = set()  # those that never had one, and are in no old swing
        self._old: list[OldSwing] = []
        for copy in stored:
            with suppress(DecodeError):
                reports, old = msgpack.decode(copy, type=Stored)
                self._old += [swing for swing in old if swing not in self._old]
                for report in reports:
                    self.add(*report)

    def stored(self, last_end: float) -> bytes:
        """What the ledger may lack of the windows up to that one. It is empty if there is none."""
        reports = [(*key, self._reports[key]) for key in sorted(self._untold) if key[0] <= last_end]
        return msgpack.encode((reports, self._old)) if reports or self._old else b""

    def add(self, end: int, is_first: bool, report: bytes) -> None:
        if (key := (end, is_first)) not in self._reports and has_swing(report):
            self._reports[key] = shortened(report)
            self._owed.add(key)
            self._untold.add(key)

    def since(self) -> int | None:
        """The end of the oldest window whose report still awaits a receipt."""
        return min(self._owed)[0] if self._owed else None

    def offer(self, last_end: float) -> HandedOver:
        """The next few reports up to that window, in a round: the untold first, then the newest."""
        due = {key for key in self._owed if key[0] <= last_end}
        keys = sorted(due - self._offered or due, key=lambda k: (k not in self._untold, -k[0], k))
        self._offered = due.difference(keys[OFFERED_AT_ONCE:]) if keys[OFFERED_AT_ONCE:] else set()
        return HandedOver([(*key, self._reports[key]) for key in keys[:OFFERED_AT_ONCE]])

    def offer_afresh(self) -> HandedOver:
        """A coordinator that has restarted needs them all, as witnesses beside later ones."""
        self._owed, self._offered = set(self._reports), set()
        return self.offer(inf)

    def old_swing(self, now_s: float) -> OldSwing | None:
        """The gravest."""
        while self._reports:
            end, _ = oldest = min(self._reports)
            if end >= now_s - HEARD_FOR_S and len(self._reports) <= MAX_OWED:
                break
            self._sum_up(oldest)
            self._owed.discard(oldest)
            del self._reports[oldest]
        past = (each for each in self._old if each.last_end < now_s)  # a clock may step back
        return max(past, key=_urgency, default=None)

    def settle(self, receipt: Receipt) -> None:
        self._owed.difference_update(receipt.reports)
        self._untold.difference_update(receipt.reports)
        for key in sorted(receipt.turned_away):
            self._sum_up(key)
        # A leader of 0.8.0 has listed it without its windows.
        told = (s for s in self._old if receipt.old_swing in (s, replace(s, windows=())))
        if receipt.old_swing and (swing := next(told, None)):
            self._old.remove(swing)

    def _sum_up(self, key: Key) -> None:
        if key in self._untold:
            self._untold.remove(key)
            estimates = LocalEstimates.read([0], {0: self._reports[key]})
            for notice in list_notices(estimates, [0], hostile=1):
                for claim in notice.claims or [_claim_of(notice)]:
                    window = LateWindow(key[0], claim, notice.reported_damping_pct)
                    self._add_old(notice.kind, window)

    def _add_old(self, kind: NoticeKind, window: LateWindow) -> None:
        def gap_s(swing: OldSwing) -> int:
            return max(swing.first_end - end, end - swing.last_end)

        def has_room(swing: OldSwing) -> bool:
            return 0 < len(swing.windows) < MAX_LATE_WINDOWS

        def shares_room(swing: OldSwing) -> bool:
            return (swing.kind == "oscillating") == (kind == "oscillating")

        end, claim, hz = window.end, window.claim, window.claim.frequency_hz
        alike = [s for s in self._old if s.kind == kind and same_swing(s.frequency_hz, hz)]
        known = min(
            (s for s in alike if has_room(s) and gap_s(s) <= WINDOW_S), key=gap_s, default=None
        )
        if known is None and (not alike or sum(map(shares_room, self._old)) < MAX_APART):
            self._old.append(known := OldSwing(end, end, kind, hz, 0.0))
            windows: tuple[LateWindow, ...] = (window,)
        else:
            known = known or min(alike, key=gap_s)
            windows = (*known.windows, window) if has_room(known) else ()
        self._old[self._old.index(known)] = replace(
            known,
            first_end=min(known.first_end, end),
            last_end=max(known.last_end, end),
            amplitude_mhz=max(known.amplitude_mhz, claim.amplitude_mhz),
            amplitude_mw=_larger(known.amplitude_mw, claim.amplitude_mw),
            amplitude_mvar=_larger(known.amplitude_mvar, claim.amplitude_mvar),
            amplitude_voltage_pct=_larger(known.amplitude_voltage_pct, claim.amplitude_voltage_pct),
            windows=windows,
        )


def _larger(*sizes: float | None) -> float | None:
    return max((size for size in sizes if size is not None), default=None)


def _claim_of(notice: Notice) -> Claim:
    """A swing that is no warning has no claim in its notice."""
    figures = {name: getattr(notice, name, None) for name in Claim.__struct_fields__}
    return Claim(**figures | {"area": 0})  # type: ignore[arg-type]


def _urgency(swing: OldSwing) -> tuple[int, int, int]:
    """Those of a like size go oldest first, so that areas tell the same windows together."""
    size_class = floor(log(max(swing.amplitude_mhz, 0.1), 4))
    return SWING_KINDS.index(swing.kind), size_class, -swing.first_end


def _of_area(area: int, swing: EarlierSwing) -> EarlierSwing:
    named = (replace(each, claim=replace(each.claim, area=area)) for each in swing.windows)
    return replace(swing, windows=tuple(named))


class Receipts:
    """A coordinator's side."""

    def __init__(self) -> None:
        self._offered: dict[int, OldSwing] = {}  # by area, the longest waiting first
        self._carried: dict[int, OldSwing] = {}  # each area's last
        self._to_send: dict[int, Receipt] = {}

    def for_half(self, half: int) -> Receipt:
        """The next that it will be sent."""
        return self._to_send.setdefault(half, Receipt([], None))

    def take(self) -> dict[int, Receipt]:
        receipts, self._to_send = self._to_send, {}
        return receipts

    def heard(self, area: int, swing: OldSwing | None) -> None:
        if swing is None:
            self._offered.pop(area, None)
        elif swing == self._carried.get(area):
            self._offered.pop(area, None)
            self.for_half(area).old_swing = swing
        else:
            self._offered[area] = swing

    def to_carry(self, end: int) -> list[EarlierSwing]:
        """For the record of that window."""
        past = [(a, s) for a, s in self._offered.items() if s.first_end <= s.last_end < end]
        return [
            _of_area(area, EarlierSwing(area=area, **asdict(swing)))
            for area, swing in past[:MAX_CARRIED]
        ]

    def published(self, record: Record) -> None:
        for each in record.earlier_swings if record.version == 1 else []:
            figures = asdict(_of_area(0, each))
            del figures["area"]
            self._carried[area := each.area] = OldSwing(**figures)
            self.heard(area, self._carried[area])
