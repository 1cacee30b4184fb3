"""The bytes of the rounds: each area's target, and the replies that answer them."""

from collections.abc import Iterable, Iterator, Mapping
from zlib import crc32

import numpy as np

from swingwatch.arrays import Floats, Ints
from swingwatch.estimator.consensus.plan import TAG_BYTES, encode_targets, tag_seed

MAX_PROBES = 2
Replies = dict[int, dict[int, bytes]]  # by round, then by area


class Exchange:
    """Its cost for each area and round is one checksum, which counts at thousands of areas."""

    def __init__(self, plan: bytes, rows: Mapping[int, int], reports: Mapping[int, bytes]) -> None:
        """`reports` may grow. `rows` gives each area's place in the roster."""
        self._plan, self._rows, self._reports = plan, rows, reports
        self._targets: list[bytes] = []  # by round: every row's, end to end
        self._size = 2 * len(plan)  # of a target
        self._sizes = [(1 + probes) * (TAG_BYTES + len(plan)) for probes in range(MAX_PROBES + 1)]
        self._seeds: dict[int, int] = {}
        self._pending: Replies = {}

    @property
    def rounds_sent(self) -> int:
        return len(self._targets)

    def open_round(self, points: Floats, penalty: Floats) -> None:
        self._targets.append(encode_targets(points, penalty))

    def targets(self, asked: Iterable[int]) -> dict[int, bytes]:
        latest, size, rows = self._targets[-1], self._size, self._rows
        starts = ((area, size * rows[area]) for area in asked if area in self._reports)
        return {area: latest[start : start + size] for area, start in starts}

    def accept(self, area: int, round_: int, reply: bytes) -> None:
        if area in self._reports and 0 <= round_ < len(self._targets):
            if (seed := self._seeds.get(area)) is None:
                seed = self._seeds[area] = tag_seed(self._reports[area], self._plan)
            start = self._size * self._rows[area]
            target = self._targets[round_][start : start + self._size]
            tag = crc32(target, seed).to_bytes(TAG_BYTES, "little")
            if reply.startswith(tag):
                if len(reply) not in self._sizes:
                    reply = tag + b"\xff" * len(self._plan)  # NaN
                self._pending.setdefault(round_, {}).setdefault(area, reply)

    def close_round(self) -> Replies:
        """The replies that have come since the last call."""
        replies, self._pending = self._pending, {}
        return replies

    def decode(self, replies: Replies) -> Iterator[tuple[int, int | None, Ints, Floats]]:
        """A round's number, a probe's, the rows that replied, and their vectors.

        The replies to a round's targets come after those to its probes, and have None for a probe.
        """
        layout = np.dtype([("tag", f"V{TAG_BYTES}"), ("vector", "<f8", (len(self._plan) // 8,))])
        for round_, by_area in sorted(replies.items()):
            rows = np.fromiter(map(self._rows.__getitem__, by_area), np.int64)
            counts = np.fromiter(map(len, by_area.values()), np.int64) // layout.itemsize
            vectors = np.frombuffer(b"".join(by_area.values()), layout)["vector"]
            firsts = counts.cumsum() - counts
            for probe in range(counts.max() - 1):
                has_it = counts > probe + 1
                yield round_, probe, rows[has_it], vectors[firsts[has_it] + probe + 1]
            yield round_, None, rows, vectors[firsts]
