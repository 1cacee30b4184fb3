"""What a replay lacks, and what it rests on. None of it is a loss of acknowledged samples."""

from collections import defaultdict
from collections.abc import Iterable
from operator import sub

from swingwatch.archive.packer import period_of
from swingwatch.phasor.raw import RawRun

NAMED = 20  # spans in one remark. It counts all
MOST_STREAMS = 2000  # an area chooses its streams' names, and may lie
NAME_CHARS = 200


class SpanTally:
    """Spans in Unix seconds, which come in order."""

    def __init__(self) -> None:
        self.first: list[tuple[float, float]] = []
        self.count, self.total_s, self._end_s = 0, 0.0, -1.0

    def add(self, start_s: float, end_s: float) -> None:
        is_new = start_s > self._end_s + 0.002
        self.count += is_new
        self.total_s += max(0.0, end_s - max(start_s, self._end_s))
        self._end_s = max(end_s, self._end_s)
        if self.count <= NAMED:
            self.first.append((start_s if is_new else self.first.pop()[0], self._end_s))

    def __str__(self) -> str:
        more = f" and {self.count - NAMED} more" * (self.count > NAMED)
        return ", ".join(f"[{start:.3f}, {end:.3f})" for start, end in self.first) + more


def unbroken(run: RawRun) -> list[tuple[float, float]]:
    """The spans in which no frame is missing. Its stamps must ascend."""
    times_s, step_s, breaks = run.times_s, period_of(run.configuration), []
    if max(map(sub, times_s[1:], times_s), default=0) > 1.5 * step_s:
        breaks = [
            at for at in range(1, len(times_s)) if times_s[at] - times_s[at - 1] > 1.5 * step_s
        ]
    edges = zip([0, *breaks], [*breaks, len(times_s)], strict=True)
    return [(times_s[first], times_s[stop - 1] + step_s) for first, stop in edges]


class _Stream:
    def __init__(self, from_s: float) -> None:
        self.due_s, self.step_s = from_s, 0.0  # its next frame, and the time between two
        self.last_s: float | None = None
        self.gaps, self.doubted, self.repeated = SpanTally(), SpanTally(), SpanTally()


class Remarks:
    """`Archive.replay` fills it in."""

    def __init__(self) -> None:
        self._from_s = self._to_s = 0.0
        self._streams: dict[str, _Stream] = {}
        self.alone = defaultdict[tuple[str, str], SpanTally](SpanTally)  # by stream and half
        self.remapped = set[str]()

    def begin(self, from_s: float, to_s: float, streams: Iterable[str]) -> None:
        self._from_s, self._to_s = from_s, to_s
        self._streams = {name: _Stream(from_s) for name in streams}

    def note(self, run: RawRun) -> None:
        """Each stream's runs come in order of time."""
        if run.stream not in self._streams and len(self._streams) < MOST_STREAMS:
            self._streams[run.stream] = _Stream(self._from_s)
        if not (stream := self._streams.get(run.stream)):
            return
        times_s, stream.step_s = run.times_s, period_of(run.configuration)
        for start_s, end_s in unbroken(run):
            if start_s - stream.due_s > stream.step_s * (1.001 if stream.last_s is None else 0.5):
                stream.gaps.add(stream.due_s, start_s)
            stream.due_s = max(stream.due_s, end_s)
            if run.doubts:
                stream.doubted.add(start_s, end_s)
        before_s = [stream.last_s, *times_s[:-1]]
        if run.configuration and len({*times_s, stream.last_s}) <= len(times_s):
            for time_s in (a for a, b in zip(times_s, before_s, strict=True) if a == b):
                stream.repeated.add(time_s, time_s + stream.step_s)
        stream.last_s = times_s[-1]

    def end(self) -> None:
        for stream in self._streams.values():
            if self._to_s - stream.due_s > stream.step_s / 2:
                stream.gaps.add(stream.due_s, self._to_s)

    @property
    def doubted(self) -> list[str]:
        """The streams with frames whose layout is in doubt."""
        return sorted(name for name, stream in self._streams.items() if stream.doubted.count)

    def lines(self) -> list[str]:
        """The gravest first."""
        said = [
            (name, "is read by the settings' signal map, as the two halves did not store one map")
            for name in sorted(self.remapped)
        ]
        for name, stream in self._streams.items():
            if stream.doubted.count:
                said.append((name, f"has frames whose layout is in doubt, in {stream.doubted}"))
            if stream.repeated.count:
                said.append(
                    (name, f"sent different frames for the same times, in {stream.repeated}")
                )
        asked_s = self._to_s - self._from_s
        for name, stream in sorted(self._streams.items(), key=lambda each: -each[1].gaps.total_s):
            if (gaps := stream.gaps).count:
                lack = f"has no frames for {gaps.total_s:.2f} s of the {asked_s:.10g} s asked for"
                said.append((name, f"{lack}: {gaps}"))
        for (name, half), spans in self.alone.items():
            said.append((name, f"has frames or stations that only the {half} half had, in {spans}"))
        return [f"stream {name[:NAME_CHARS]!r} {what}" for name, what in said]
