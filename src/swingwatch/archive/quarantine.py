"""Where quarantined frames are found: by their arrival, and those with no configuration by the
second in their header too, since a range may cover that time."""

from collections import defaultdict
from collections.abc import Iterable

from swingwatch.arrays import STEP_S
from swingwatch.phasor.clock import AGREEMENT_S
from swingwatch.phasor.raw import RawRun

BEHIND_S = 190  # a range waits for a stream that is 60 s late, whose frames may be held for 130 s


def filed_s(run: RawRun) -> tuple[float, float]:
    """The first and last instants by which its batch must be found."""
    seconds = _seconds(run).values()
    if not seconds:
        return run.arrival_s, run.arrival_s
    return min(run.arrival_s, *seconds), max(run.arrival_s, max(seconds) + 0.999)


def unread_streams(runs: Iterable[RawRun], start_s: float, end_s: float) -> set[str]:
    return {
        run.stream
        for run in runs
        if run.is_unread
        and (
            start_s <= run.arrival_s < end_s + STEP_S
            or any(start_s - 1 < second < end_s for second in _seconds(run).values())
        )
    }


class Picker:
    """Picks one span's quarantined frames from its pages, each once. An area that restarts may
    store them again."""

    def __init__(self, from_s: float, to_s: float) -> None:
        self._from_s, self._to_s, self._page_s = from_s, to_s, from_s
        self._given: defaultdict[tuple[str, float], set[int]] = defaultdict(set)

    def pick(self, runs: Iterable[RawRun], start_s: float, end_s: float) -> list[RawRun]:
        if start_s != self._page_s:
            self._page_s = start_s
            self._given.clear()
        picked = []
        for run in sorted((run for run in runs if run.quarantined), key=lambda run: run.arrival_s):
            if places := self._places(run, start_s, end_s):
                given = self._given[run.stream, run.arrival_s]
                size = len(run.frames) // len(run.times_s)
                hashes = {i: hash(run.frames[i * size : (i + 1) * size]) for i in places}
                picked.append(run.only([i for i in places if hashes[i] not in given]))
                given.update(hashes.values())
        return [run for run in picked if run.times_s]

    def _places(self, run: RawRun, start_s: float, end_s: float) -> list[int]:
        if self._from_s <= run.arrival_s < self._to_s:
            return list(range(len(run.times_s))) if start_s <= run.arrival_s < end_s else []
        return [
            place
            for place, second in _seconds(run).items()
            if second + 1 > self._from_s and start_s <= max(second, self._from_s) < end_s
        ]


def _seconds(run: RawRun) -> dict[int, int]:
    """By the frame's place, for those with no configuration whose time can be right."""
    seconds = enumerate(run.seconds() if run.is_unread else [])
    return {
        i: second for i, second in seconds if -AGREEMENT_S <= run.arrival_s - second <= BEHIND_S
    }
