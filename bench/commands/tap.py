"""Notes what a deployed cluster's sensors really send, and compares a replay with it.

`drill check` works the frames out again, and asks only for those that were acknowledged. This
asks for every frame that was sent, and does not depend on two processors rounding alike.
"""

import argparse
import asyncio
import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import msgspec

from swingwatch.archive.client import Archive
from swingwatch.cluster.layout import own_machine
from swingwatch.cluster.preflight import operator_of
from swingwatch.config import Stream, load_config
from swingwatch.errors import UserError
from swingwatch.phasor.codec import framing

Digests = dict[int, dict[int, str]]  # by a stream's IDCODE, and then by the frames' second


class Seconds:
    def __init__(self) -> None:
        self._hashes: dict[int, dict[int, hashlib._Hash]] = defaultdict(
            lambda: defaultdict(hashlib.sha256)
        )

    def add(self, frames: Iterable[bytes]) -> None:
        for frame in frames:
            self._hashes[framing.idcode_of(frame)][framing.second_of(frame)].update(frame)

    def digests(self) -> Digests:
        return {
            idcode: {second: each.hexdigest() for second, each in seconds.items()}
            for idcode, seconds in self._hashes.items()
        }


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steps = parser.add_subparsers(dest="step", required=True)
    listen = steps.add_parser("listen", help="on each machine with sensors, given its bundle")
    listen.add_argument("--duration", type=float, required=True, metavar="S")
    replay = steps.add_parser("replay", help="given the operator's bundle")
    compare = steps.add_parser("compare")
    compare.add_argument("--sent", type=Path, nargs="+", required=True)
    compare.add_argument("--replayed", type=Path, required=True)
    for step in (listen, replay):
        step.add_argument("--dir", type=Path, required=True)
        step.add_argument("--out", type=Path, required=True)
    for step in (replay, compare):
        step.add_argument("--span", type=int, nargs=2, required=True, metavar="UNIX_S")


def run(options: argparse.Namespace) -> int:
    if options.step == "compare":
        return _compare(_load(options.sent), _load([options.replayed]), range(*options.span))
    if options.step == "listen":
        digests = asyncio.run(_listen(options.dir, options.duration))
    else:
        with ProcessPoolExecutor() as pool:
            areas = load_config(options.dir).area_ids()
            digests = _joined(pool.map(partial(_replay, options.dir, *options.span), areas))
    options.out.write_bytes(msgspec.json.encode(digests))
    return 0


async def _listen(root: Path, duration_s: float) -> Digests:
    config, seconds = load_config(root), Seconds()
    (host,) = (n.host for n in config.with_role("sensors") if n.machine == own_machine(root))

    async def read(stream: Stream) -> None:
        reader, writer = await asyncio.open_connection(host, stream.port)
        splitter = framing.FrameSplitter()
        with closing(writer):
            writer.write(framing.encode_command(stream.idcode, framing.Command.START))
            while received := await reader.read(1 << 20):
                seconds.add(splitter.feed(received))

    streams = [s for area in config.with_role("area") for s in area.streams if s.host == host]
    with suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*map(read, streams)), duration_s)
    return seconds.digests()


def _replay(root: Path, from_s: int, to_s: int, area: int) -> Digests:
    seconds = Seconds()

    async def read() -> None:
        async with Archive(operator_of(root)) as archive:
            async for run in archive.replay(area, from_s, to_s):
                size = len(run.frames) // len(run.times_s)
                seconds.add(run.frames[at : at + size] for at in range(0, len(run.frames), size))

    try:
        asyncio.run(read())
    except UserError as error:
        print(f"area {area}: {error}")
    return seconds.digests()


def _joined(parts: Iterable[Digests]) -> Digests:
    return {idcode: seconds for part in parts for idcode, seconds in part.items()}


def _load(paths: list[Path]) -> Digests:
    return _joined(msgspec.json.decode(path.read_bytes(), type=Digests) for path in paths)


def _compare(sent: Digests, replayed: Digests, span: range) -> int:
    counts = Counter[str]()
    for idcode in sorted(sent | replayed):
        wrong = defaultdict(list)
        for second in span:
            own, got = sent.get(idcode, {}).get(second), replayed.get(idcode, {}).get(second)
            if own and own == got:
                counts["the same"] += 1
            else:
                kind = "unheard" if not own else "different" if got else "missing"
                wrong[kind].append(second)
                counts[kind] += 1
        for kind, found in wrong.items():
            print(f"stream {idcode}: {len(found)} s are {kind}, from {found[0]} to {found[-1]}")
    print(f"seconds of {len(sent)} streams: {dict(counts)}")
    return int(set(counts) != {"the same"})
