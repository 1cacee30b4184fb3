"""Reads each concentrator once for a machine, and gives each of its areas their own stations.

It also listens for them on a UDP port that several need. An area is known by its certificate,
and can ask for nothing.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from zlib import crc32

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from swingwatch.archive.backlog import SPANS_TOLD
from swingwatch.archive.packer import filed_spans
from swingwatch.archive.spans import Span, merged
from swingwatch.arrays import STEP_S
from swingwatch.config import NodeContext
from swingwatch.net.links import Limits, Link, keep_linked, serve
from swingwatch.nodes.splitter_unread import UnreadFile
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.excerpt import Allotment, Excerpt
from swingwatch.phasor.ports import relayed_streams
from swingwatch.phasor.raw import RawRun, Ruling
from swingwatch.phasor.stream_maps import StreamMaps
from swingwatch.phasor.streams import Connections, StreamLink, StreamReader

log = logging.getLogger(__name__)

POLL_S = 0.01
# Each message wakes an area. So frames go on when their stamps reach these times in each window,
# of which the last two are those of a draft and a close.
PASSED_AT_S = 0.6, 1.2, 1.7, STEP_S
STALL_S = 0.15  # without a new stamp, after which they go too
MOST_LEFT = 16  # runs that are kept for an area that is away, which is enough for its restart
# All the frames that waited for a configuration go at once, and the next must fit behind them.
AREA_LIMITS = Limits(message_bytes=0, bytes_per_s=0, unsent_bytes=48 << 20)
SPLITTER_LIMITS = Limits(message_bytes=64 << 20, bytes_per_s=64e6, unsent_bytes=0)


class Share(Struct, array_like=True):
    """What is new of one stream for one area."""

    stream: str
    runs: list[RawRun]
    rulings: list[Ruling]
    problems: list[str]
    dropped: list[Span] = []  # of frames that the splitter had for the area, and could not give
    drift: float = 0.0  # the share by which its clock runs slow
    left: list[RawRun] = []  # that came while the area or its splitter was away


class Splitter:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._connections = Connections(
            context.locker, self._lacks_names, folder_of=self._folder_of
        )
        # Each stream's last stamp, when that came, and the stamp at which it is due.
        self._reached_s: dict[str, tuple[float, float, float]] = {}
        self._links: dict[str, Link] = {}
        self._reported_problems: dict[
            str, dict[str, list[str]]
        ] = {}  # problems, by area and stream
        self._dropped = defaultdict[str, list[Span]](list)  # which each area is yet to hear of
        self._unread = UnreadFile(context.data_dir / "unread.c37")
        # By stretch and then by its part's own number: who got it, and which stations it has.
        self._parts = defaultdict[int, dict[tuple[str, int], Excerpt]](dict)
        self._areas: set[str] = set()
        context.follow(self._plan)
        self._connections.close_inherited()
        self._left = {area: list(self._connections.left) for area in self._areas}
        self._connections.left.clear()

    def _plan(self) -> None:
        config, streams = self._context.config, []
        self._areas.clear()  # the server holds this very set
        self._wanted: dict[str, dict[str, list[str | int]]] = defaultdict(dict)
        self._owners: dict[str, str] = {}  # of the streams that are not divided
        self._newest: dict[str, Allotment] = {}
        nodes = {node.number: node for node in config.with_role("area")}
        standbys = config.with_role("standby")  # here, each takes its area's place
        nodes |= {n.number: n for n in standbys if n.machine == self._context.node.machine}
        for area, own in relayed_streams(nodes.values()).items():
            if is_here := config.named(area).machine == self._context.node.machine:
                self._areas.add(area)
                streams += own
            for stream in own:
                if stream.stations:
                    self._wanted[stream.name][area] = stream.stations
                elif is_here:
                    self._owners[stream.name] = area
        self._connections.follow(streams)
        self._sources = self._connections.links

    async def run(self) -> None:
        port, limits = self._context.node.port, {"area": AREA_LIMITS}
        server = await serve(self._context, port, self, limits, self._areas)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._connections.run())
                await self._keep_passing_on()
        finally:
            server.close()
            for source in self._sources.values():
                self._pass_on(source)
            await asyncio.sleep(POLL_S)  # for those to leave
            for link in list(self._links.values()):
                link.close()

    async def _keep_passing_on(self) -> None:
        try:
            while True:
                for source in self._sources.values():
                    if self._is_due(source):
                        source.read()
                        self._pass_on(source)
                await asyncio.sleep(POLL_S)
        finally:  # before the links close their sockets
            for source in self._sources.values():
                source.read()

    def _folder_of(self, stream: str) -> Path:
        """An area's own stream moves between it and the splitter, as others share its port."""
        own = self._context.data_dir
        return own.with_name(self._owners.get(stream, own.name))

    def _lacks_names(self, stream: str, configuration: bytes) -> bool:
        wanted = self._wanted.get(stream)
        return bool(wanted and Allotment(configuration, wanted).lacks_names)

    def _is_due(self, source: StreamLink) -> bool:
        if (newest_s := source.poll()) is None or source.rulings or not source.configuration:
            return True
        reached_s = newest_s + 1.25 / max(layout_of(source.configuration).configuration.rate, 1)
        due_s = min(
            reached_s // STEP_S * STEP_S + at for at in PASSED_AT_S if at > reached_s % STEP_S
        )
        before_s, since_s, was_due_s = self._reached_s.get(source.name, (0.0, 0.0, 0.0))
        if reached_s > before_s or due_s != was_due_s:
            self._reached_s[source.name] = reached_s, time.monotonic(), due_s
            return due_s != was_due_s
        return time.monotonic() > since_s + STALL_S

    def _pass_on(self, source: StreamLink) -> None:
        runs, rulings = source.take()
        for area in self._areas - self._links.keys() if runs else ():
            if len(left := self._left.setdefault(area, [])) < MOST_LEFT * len(self._sources):
                left += [replace(run, stretch=0) for run in runs if not run.is_doubted]
        if owner := self._owners.get(source.name):
            return self._send(owner, Share(source.name, runs, rulings, source.problems()))
        # Without their configuration, nobody can tell whose stations frames hold.
        self._unread.add(b"".join(run.frames for run in runs if run.is_unreadable))
        runs = [replace(run, arrival_s=time.monotonic()) for run in runs]
        readable, _, settled = source.waiting.add(runs, rulings)
        if undivided := [run for run in settled if run.is_unreadable]:
            for area in self._areas & self._wanted[source.name].keys():
                self._note_dropped(area, undivided)
        shares = defaultdict[str, Share](lambda: Share(source.name, [], [], []))
        for run in readable:
            for area, excerpt in self._excerpts(source.name, run.configuration):
                frames, doubts = excerpt.frames(run.frames), _own(run.doubts, excerpt)
                part = replace(run, configuration=excerpt.configuration, frames=frames)
                # An area's `stations` may change in mid-stretch, and a ruling fits only one layout.
                if stretch := run.stretch and run.stretch ^ crc32(repr(excerpt.places).encode()):
                    self._parts[run.stretch][area, stretch] = excerpt
                shares[area].runs.append(replace(part, doubts=doubts, stretch=stretch))
        for ruling in rulings:
            for (area, stretch), excerpt in self._parts[ruling.stretch].items():
                doubts = _own(ruling.doubts, excerpt)
                shares[area].rulings.append(
                    replace(ruling, stretch=stretch, configuration=b"", doubts=doubts)
                )
        for stretch in self._parts.keys() - self._awaited() if rulings else ():
            del self._parts[stretch]
        allotment, of_stream = self._newest.get(source.name), source.problems()
        for area in self._links.keys() & self._wanted[source.name].keys():
            own = allotment.problems[area] if allotment else []
            self._send(
                area, replace(shares[area], problems=of_stream + self._unread.problems + own)
            )
        return None

    def _awaited(self) -> set[int]:
        return {run.stretch for source in self._sources.values() for run in source.waiting.runs}

    def _excerpts(self, stream: str, configuration: bytes) -> list[tuple[str, Excerpt]]:
        allotment = self._newest.get(stream)
        if not allotment or allotment.configuration != configuration:
            allotment = Allotment(configuration, self._wanted[stream])
            if configuration == self._sources[stream].configuration:
                self._newest[stream] = allotment
                stations = layout_of(configuration).configuration.stations
                log.info("%s has the stations %s", stream, [(s.name, s.idcode) for s in stations])
        return [each for each in allotment.excerpts.items() if each[0] in self._links]

    def _send(self, area: str, share: Share) -> None:
        if link := self._links.get(area):
            told = self._reported_problems[area]
            is_due = share.runs or share.rulings or share.problems != told.get(share.stream)
            if not (is_due or share.left or self._dropped[area]):
                return
            share.drift = self._sources[share.stream].drift.share(time.monotonic())
            if link.send(msgspec.msgpack.encode(replace(share, dropped=self._dropped[area]))):
                told[share.stream], self._dropped[area] = share.problems, []
            else:
                self._note_dropped(area, share.runs)

    def _note_dropped(self, area: str, runs: list[RawRun]) -> None:
        """Runs are a frame's interval apart, so each span is stretched to meet the next."""
        spans = [(start, end + 100) for start, end in filed_spans(runs)]
        self._dropped[area] = merged(self._dropped[area] + spans)[-SPANS_TOLD:]

    def link_up(self, link: Link) -> None:
        self._links[link.peer], self._reported_problems[link.peer] = link, {}
        left = [run for run in self._left.pop(link.peer, []) if not run.is_unreadable]
        for run in left:
            if self._owners.get(run.stream) == link.peer:
                self._send(link.peer, Share(run.stream, [], [], [], left=[run]))
            elif link.peer in self._wanted.get(run.stream, ()) and (
                own := dict(self._excerpts(run.stream, run.configuration)).get(link.peer)
            ):
                part = replace(run, configuration=own.configuration, frames=own.frames(run.frames))
                self._send(link.peer, Share(run.stream, [], [], [], left=[part]))

    def received(self, link: Link, payload: bytes) -> None:
        """Its limits admit no message."""

    def link_down(self, link: Link) -> None:
        del self._links[link.peer]


def _own(doubts: bytes, excerpt: Excerpt) -> bytes:
    own = bytes(doubts[place] for place in excerpt.places) if doubts else b""
    return own if any(own) else b""


def _after(frame: bytes, run: RawRun) -> RawRun:
    """A new splitter repeats its last process's last reads, which may have been passed on."""
    if not frame or (at := run.frames.rfind(frame)) < 0:
        return run
    return run.only(list(range(at // len(frame) + 1, len(run.times_s))))


class AreaStreams(StreamReader):
    """The area's side: its own connections, and its stations from its machine's splitter."""

    def __init__(self, context: NodeContext) -> None:
        maps = StreamMaps(context.data_dir / "stations.json")
        super().__init__([], locker=context.locker, maps=maps, folder=context.data_dir)
        self.on_dropped: Callable[[list[Span]], object] = len
        self.before_change: Callable[[], object] = lambda: None  # it must `take` at once
        self._context, self._was_linked = context, False
        self._last_frames: dict[str, bytes] = {}  # by stream
        context.follow(self._plan)
        self._note_absence()

    def _plan(self) -> None:
        config, own = self._context.config, self._context.node
        splitters = [node for node in config.with_role("splitter") if node.machine == own.machine]
        relayed = relayed_streams(config.with_role("area", "standby")) if splitters else {}
        self.before_change()
        others = (area for area in config.with_role("area") if area.number != own.number)
        shared_maps = {stream.map for area in others for stream in area.streams}
        self.follow(own.streams, {stream.name for stream in relayed.get(own.name, [])}, shared_maps)
        self._splitters = splitters if self.shared else []

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._context.rerun(self._keep_linked, lambda: self._splitters))
            await super().run()

    async def _keep_linked(self) -> None:
        for node in self._splitters:  # a machine has one at most
            await keep_linked(self._context, node, self, SPLITTER_LIMITS)

    def link_up(self, link: Link) -> None:
        pass

    def received(self, link: Link, payload: bytes) -> None:
        share = msgspec.msgpack.decode(payload, type=Share)
        self.on_dropped(share.dropped)
        if inbox := self.shared.get(share.stream):  # the two may differ while bundles are changed
            inbox.said, self.shared_drifts[share.stream] = share.problems, share.drift
            # What came while this process dialled again follows on from what it has had.
            missed, left = (share.left, []) if self._was_linked else ([], share.left)
            last = self._last_frames.get(share.stream, b"")
            runs = [rest for run in missed if (rest := _after(last, run)).times_s] + share.runs
            if runs:
                self._last_frames[share.stream] = runs[-1].only([len(runs[-1].times_s) - 1]).frames
            inbox.keep(runs, share.rulings)
            self.left += left
            self.on_frames()

    def link_down(self, link: Link) -> None:
        self._was_linked = True
        self._note_absence()

    def _note_absence(self) -> None:
        for inbox in self.shared.values():
            inbox.said = ["this machine's splitter does not answer"]


async def run(context: NodeContext) -> None:
    await Splitter(context).run()
