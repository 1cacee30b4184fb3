"""Streams lag, stall and skip for 20 minutes, while the area and the stores come and go.

Every range is judged as a store first hears of it, since a reader could show it from then on.
"""

import asyncio
import contextlib
import random
import shutil
from collections import defaultdict

import pytest
from support import pmu
from support.archive import eventually, open_rig

from swingwatch.archive import coverage
from swingwatch.archive.batch import contents_of, verify
from swingwatch.archive.coverage import Coverage, lane_of
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.links import AreaLinks
from swingwatch.archive.messages import Refused
from swingwatch.archive.ranges import Ranges
from swingwatch.archive.spans import AREA_LANE, includes, merged
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.archive.store.server import Store
from tests.archive.test_stream_ranges import SLOW, kill, with_streams

STEP_S = 20
pytestmark = pytest.mark.slow


class TooEarly(AssertionError):
    pass


class Run:
    def __init__(self, rig, monkeypatch, seed):
        self.rig, self.chance, self.is_calm = rig, random.Random(seed), seed % 4 == 3
        self.hosts = "abc"[: 1 + (seed + 2) % 3]
        self.sent_until_s = {host: -self.chance.choice([0, 0, 40, 400]) for host in self.hosts}
        self.stalls, self.down = dict.fromkeys(self.hosts, 0), []
        self.received = defaultdict(set)  # by host, the times of its frames
        self.unsafe = defaultdict(set)  # those that are not known to be on two stores
        self.frames_of, self.holders = {}, defaultdict(set)  # by batch
        self.claimed, self.shown = defaultdict(list), defaultdict(list)  # by host
        self.too_early = []
        monkeypatch.setattr("swingwatch.archive.sender.MESSAGES_PER_S", 1500)
        monkeypatch.setattr("swingwatch.archive.store.server.AREA_SUCCESSION_S", (1, 1))
        if seed % 2:  # each stream's frames go in a batch of their own
            monkeypatch.setattr("swingwatch.archive.packer.CONTENT_BYTES", 1000)
        put, promise, refusing = Store._put, Store._promise, random.Random(seed)

        def put_or_refuse(store, link, request):
            """So batches reach the stores at different times, and out of order."""
            runs = contents_of(batch := verify(request.blob)).runs
            self.frames_of[batch.name] = [(run.stream[0], times_ms(run)) for run in runs]
            return put(store, link, request) if refusing.random() > 0.2 else Refused("busy")

        def judge_first(store, link, request):
            if link.role == "area":
                self.judge(request.claims)
            return promise(store, link, request)

        def count_first(disk, close=StoreDisk.close):
            """A store takes batches until the moment at which its disk closes."""
            self.count_copies()
            close(disk)

        monkeypatch.setattr(StoreDisk, "close", count_first)
        monkeypatch.setattr(Store, "_put", put_or_refuse)
        monkeypatch.setattr(Store, "_promise", judge_first)

    def count_copies(self):
        for name, frames in list(self.frames_of.items()):
            for store_name, store in self.rig.stores.items():
                if name.slot in store.disk.samples.slots and store.disk.samples.get(name):
                    self.holders[name].add(store_name)
            if len(self.holders[name]) >= 2:
                del self.frames_of[name]
                for host, times in frames:
                    self.unsafe[host] -= times

    def judge(self, claims):
        self.count_copies()
        for host in self.hosts:
            own = [
                claim[1:] for claim in claims if claim[0] in (AREA_LANE, lane_of(f"{host}:1/1", 0))
            ]
            self.claimed[host] = merged(self.claimed[host] + own)
            self.too_early += [ms for ms in self.unsafe[host] if includes(self.claimed[host], ms)]

    def receive(self, host, at_s):
        chance, rig = self.chance, self.rig
        if self.stalls[host] or chance.random() < 0.05:
            self.stalls[host] = (self.stalls[host] or chance.choice([1, 3, 50])) - 1
            return
        from_s = max(self.sent_until_s[host] + chance.choice([0] * 9 + [0.5, 7]), at_s - 890)
        to_s = min(at_s, from_s + chance.choice([STEP_S, STEP_S, 3 * STEP_S]))
        if frames := pmu.frames(SLOW, from_s, to_s, rig.origin_s):
            run = pmu.run_of(SLOW, frames, f"{host}:1/1", rig.origin_s + at_s)
            self.received[host] |= times_ms(run)
            self.unsafe[host] |= times_ms(run)
            self.sent_until_s[host] = to_s
            rig.shipper().add(run)
            self.judge([])

    async def suffer(self):
        chance, rig = self.chance, self.rig
        fault = chance.random() * (6 if self.is_calm else 1)  # a calm run reaches the 15 minutes
        if fault > 0.03:
            rig.shipper().ship()
        await asyncio.sleep(chance.choice([0, 0.002, 0.02]))
        if fault < 0.12:
            await kill(rig)
            if fault > 0.09:
                shutil.rmtree(rig.context("area-0").data_dir)
        elif fault < 0.16:
            rig.shipper()
            await rig.stop("area-0")
        elif fault < 0.25 and not self.down:
            self.down = chance.sample(sorted(rig.stores), chance.choice([1, 3]))
            for name in self.down:
                await rig.stop(name)
        elif self.down and chance.random() < 0.3:
            self.start_stores()
        elif not self.down and chance.random() < 0.2:
            with contextlib.suppress(ArchiveUnavailable):
                await self.look()

    def start_stores(self):
        for name in self.down:
            self.rig.start(name)
        self.down = []

    async def look(self):
        """Gives the frames that replay. Each that came in a range that is shown must be there."""
        found, rig = await self.rig.archive.all_acknowledged(0), self.rig
        replayed = defaultdict(set)
        async for run in rig.archive.replay(0, rig.origin_s - 500, rig.origin_s + 1400):
            replayed[run.stream[0]] |= times_ms(run)
        for host in self.hosts:
            spans = found.ranges + found.streams.get(f"{host}:1/1", [])
            spans = merged((round(1000 * start), round(1000 * end)) for start, end in spans)
            assert merged(self.shown[host] + spans) == spans, "a range was taken back"
            assert not [ms for ms in self.received[host] - replayed[host] if includes(spans, ms)]
            self.shown[host] = spans
        return replayed

    async def is_all_shown(self):
        await self.rig.deliver()
        replayed = await self.look()
        return all(includes(self.shown[host], ms) for host in replayed for ms in replayed[host])

    def check(self):
        if self.too_early:
            raise TooEarly(f"frames were acknowledged before two stores had them: {self.too_early}")

    async def play(self):
        self.rig.origin_s -= 1400
        with_streams(self.rig, *self.hosts)
        self.rig.start()
        await self.rig.settled()
        for at_s in range(STEP_S, 1300, STEP_S):
            for host in self.hosts:
                self.receive(host, at_s)
            self.check()
            await self.suffer()
        self.start_stores()
        await self.rig.settled()
        await self.rig.deliver()
        self.check()
        await eventually(self.is_all_shown, 10)
        self.check()
        safe = {host: self.received[host] - self.unsafe[host] for host in self.hosts}
        assert all(includes(self.shown[host], ms) for host in safe for ms in safe[host])
        assert any(safe.values())


def times_ms(run):
    return {round(1000 * time_s) for time_s in run.times_s}


@pytest.mark.parametrize("seed", range(8))
async def test_what_is_shown_is_stored_and_what_is_stored_is_shown(rig, monkeypatch, seed):
    await Run(rig, monkeypatch, seed).play()


def pass_the_last_process(self, runs, listen=Coverage.listen):
    listen(self, runs)
    self._closed_from_ms = 0


FLAWS = {
    "one copy is enough": (AreaLinks, "are_independent", lambda _, stores: bool(list(stores))),
    "no batch waits for another": (Ranges, "expect", lambda *_: None),
    "a late stream is passed after a minute": (coverage, "ABSURD_S", 60),
    "the last process is taken to have lost nothing": (Coverage, "listen", pass_the_last_process),
}


@pytest.mark.parametrize("flaw", FLAWS)
async def test_the_runs_notice_a_claim_that_is_too_early(tmp_path, monkeypatch, flaw):
    """One of them must. The seed fixes the faults, but not how the links' messages interleave."""
    monkeypatch.setattr(*FLAWS[flaw])
    with pytest.raises(TooEarly):
        for seed in (5, 0, 3, 1, 2, 4):
            (root := tmp_path / str(seed)).mkdir()
            with monkeypatch.context() as own:
                async with open_rig(root, own) as rig:
                    await Run(rig, own, seed).play()
