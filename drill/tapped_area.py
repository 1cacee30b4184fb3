"""Honest area processes that write down what they report, which P6 and P7 are judged by."""

import math
import os
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from drill.planted import flip_a_bit
from swingwatch.arrays import Floats
from swingwatch.config import NodeContext
from swingwatch.nodes.area import AreaNode
from swingwatch.phasor.raw import RawRun, Ruling
from swingwatch.protocol.messages import FromArea, Reported, WindowClosed

FOLDER = "reports"  # in the drill's own folder, as it wipes the machines' disks


class Sent(NamedTuple):
    area: int
    end: int
    is_first: bool  # as the window closed
    report: bytes
    pid: int = 0  # an area that starts again has forgotten its reports
    by_standby: bool = False


class Had(NamedTuple):
    """The samples that a half had when it fitted a window."""

    half: int  # the area's number, or its complement for a standby
    end: int
    at_s: float  # by the cluster's clock
    missing: bytes  # one bit for each sample, or nothing if none is missing
    sums: list[float]  # of each sensor's samples, by which its row is known

    @classmethod
    def of(cls, half: int, end: int, at_s: float, samples: Floats) -> "Had":
        missing = np.isnan(samples)
        bits = np.packbits(missing).tobytes() * bool(missing.any())
        return cls(half, end, at_s, bits, [float(np.nansum(row, dtype=float)) for row in samples])

    def blank(self, samples: Floats) -> Floats:
        """Its sensors are in the order in which their streams came, and a dead stream has none."""
        shape = len(self.sums), samples.shape[1]
        bits = np.unpackbits(np.frombuffer(self.missing, np.uint8), count=math.prod(shape))
        missing = bits.reshape(shape) > 0 if self.missing else np.zeros(shape, np.bool_)
        rows = abs(np.nan_to_num(samples) @ ~missing.T - self.sums).argmin(0)
        return np.where(missing, np.nan, samples[rows])


def forgery_flag(root: Path, name: str) -> Path:
    """While this file is there, that node stores false frames."""
    return root / FOLDER / f"{name}.forges"


class TappedArea(AreaNode):
    def __init__(self, context: NodeContext, root: Path) -> None:
        super().__init__(context)
        self._path = root / FOLDER / f"{context.node.name}.jsonl"
        self._path.parent.mkdir(exist_ok=True)
        self._noted: list[Sent] = []
        flag, shipper = forgery_flag(root, context.name), self._samples.shipper
        add = shipper.add

        def forge(*entries: RawRun | Ruling) -> None:
            is_due = flag.exists()
            add(*(flip_a_bit(e) if is_due and isinstance(e, RawRun) else e for e in entries))

        shipper.add = forge  # type: ignore[method-assign]
        samples_until = self._samples._samples_until

        def note_samples(end: int) -> Floats:
            samples, number = samples_until(end), context.node.number
            half = ~number if context.node.role == "standby" else number
            had = Had.of(half, end, self._samples._now_s(), samples)
            with self._path.with_suffix(".had").open("ab", buffering=0) as file:
                file.write(msgspec.json.encode(had) + b"\n")
            return samples

        self._samples._samples_until = note_samples  # type: ignore[method-assign]

    def send(self, coordinator: str, message: FromArea) -> None:
        area, sent = self.context.node.number, []
        if isinstance(message, WindowClosed):  # a standby that rests sends only late reports
            sent = [Sent(area, message.end, True, message.report)] * (not message.is_resting)
            sent += [Sent(area, end, False, report) for end, report in message.late_reports]
        elif isinstance(message, Reported) and message.subject.series == "window":
            sent = [Sent(area, message.subject.end, False, message.report)]
        if sent and sent != self._noted:  # each coordinator gets the same
            self._noted = sent
            by_standby = self.context.node.role == "standby"
            signed = (each._replace(pid=os.getpid(), by_standby=by_standby) for each in sent)
            with self._path.open("ab", buffering=0) as file:
                file.write(msgspec.json.Encoder().encode_lines(signed))
        super().send(coordinator, message)


async def run(root: Path, context: NodeContext) -> None:
    await TappedArea(context, root).run()


def load_sent(root: Path) -> dict[int, list[Sent]]:
    """By the window's end. It is empty for a cluster that no drill started."""
    by_end = defaultdict(list)
    for path in sorted((root / FOLDER).glob("*.jsonl")):
        for sent in msgspec.json.Decoder(Sent).decode_lines(path.read_bytes()):
            by_end[sent.end].append(sent)
    return by_end


def load_had(root: Path) -> dict[tuple[int, int], list[Had]]:
    """By the half and the window's end, the oldest first."""
    found = defaultdict(list)
    for path in (root / FOLDER).glob("*.had"):
        for had in msgspec.json.Decoder(Had).decode_lines(path.read_bytes()):
            found[had.half, had.end].append(had)
    return found
