"""A station that changes while its bit is up gives no sign. Its frames are stored, and say so."""

import asyncio
import contextlib

import numpy as np
import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import eventually

from swingwatch.config import Stream
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.net.addresses import free_port
from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.phasor import streams
from swingwatch.phasor.codec.configuration import POLAR, Phasor, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import Command, FrameSplitter
from swingwatch.phasor.decoder import StreamDecoder
from swingwatch.phasor.raw import ruled

OLD = pmu.configuration(2, format=POLAR, phasors=(Phasor(), Phasor("I", True, 0.1)))
ASH, BEECH = OLD.stations
RESCALED = replace(
    OLD, stations=(replace(ASH, phasors=(Phasor(scale=20.0), ASH.phasors[1])), BEECH)
)
SWAPPED = replace(OLD, stations=(BEECH, ASH))
RISING = BIT * (np.arange(30) > 0)  # for a second's frames


def counted(count, config=OLD):
    first, *rest = config.stations
    return replace(config, stations=(replace(first, change_count=count), *rest))


class Site:
    """An area with one device, which sends its configuration only when it is told to."""

    def __init__(self, rig, area, send):
        self.rig, self.area, self.send, self.now_s = rig, area, send, 0

    async def frames(self, config, from_s, to_s, status=BIT):
        angle = 2 * np.pi * 0.013 * np.arange(30 * from_s, 30 * to_s) / 30
        values = {"status": status, "currents": (500, angle)}
        self.send(pmu.frames(config, from_s, to_s, self.rig.origin_s, **values))
        self.now_s = to_s
        await eventually(self.collect)  # so the frames have not waited for a configuration

    def collect(self):
        self.area.complete_until(*[end := self.rig.origin_s + self.now_s] * 2)
        return self.area._buffer.complete_until(end)

    async def stored(self):
        """Each second of a replay: its configuration if it is sure, or else its doubts."""
        self.collect()
        await self.rig.deliver()
        span = self.rig.origin_s, self.rig.origin_s + 200
        return {
            int(time_s - span[0]): list(run.doubts) or layout_of(run.configuration).configuration
            async for run in self.rig.archive.replay(0, *span)
            for time_s in run.times_s
        }

    def missing(self, from_s, to_s):
        """For each station: whether the window lacks its frequency, and its power."""
        span, buffer = (self.rig.origin_s + from_s, self.rig.origin_s + to_s), self.area._buffer
        hz, mw = buffer.samples(*span), buffer.terminals(*span).mw
        return [np.isnan(values).all(axis=1).tolist() for values in (hz, mw)]


@contextlib.asynccontextmanager
async def running(rig, send, **stream):
    rig.config.named("area-0").streams = [Stream(host="127.0.0.1", idcode=7, **stream)]
    rig.start()
    await rig.settled()
    area = AreaSamples(rig.context("area-0"), Participant)
    rig.shippers["area-0"] = area.shipper
    rig._tasks["area-0"] = asyncio.create_task(area.shipper.run())
    reading = asyncio.create_task(area.reader.run())
    try:
        yield Site(rig, area, send)
    finally:
        reading.cancel()


@pytest.fixture
async def unheard(rig):
    """A `udp-listen` device that has sent nothing yet."""
    port = free_port()
    sending = {"port": port, "transport": "udp-listen"}
    async with running(rig, lambda sent: pmu.send_datagram(port, sent), **sending) as site:
        await eventually(lambda: site.area.reader._links[0]._port)
        yield site


@pytest.fixture
async def site(rig, unheard):
    """Its bits have risen in its first second, which is confirmed."""
    unheard.send(encode_configuration(OLD))
    unheard.send(pmu.frames(OLD, 0, 1, rig.origin_s, status=RISING))
    unheard.send(encode_configuration(OLD))
    return unheard


@pytest.mark.parametrize(
    ("new", "doubts", "missing"),
    [(RESCALED, [2, 0], [[False, False], [True, False]]), (SWAPPED, [3, 3], [[True, True]] * 2)],
)
async def test_cl6_frames_around_a_second_change_are_labelled_and_leave_the_window(
    rig, site, new, doubts, missing
):
    await site.frames(OLD, 1, 2)
    await site.frames(new, 2, 3)
    assert await site.stored() == {0: OLD, 1: [1, 1], 2: [1, 1]}
    await eventually(lambda: _shows(rig, [(0, 3)]))  # the acknowledgement waits for no device
    site.send(encode_configuration(new))
    await site.frames(new, 3, 4)
    site.send(encode_configuration(new))
    assert await site.stored() == {0: OLD, 1: doubts, 2: doubts, 3: new}
    assert site.missing(1, 3) == missing
    assert site.missing(3, 4) == [[False, False]] * 2


@pytest.mark.parametrize("end", ["stopped", "killed"])
async def test_cl6_frames_that_no_configuration_confirms_are_never_sure(rig, site, end):
    await site.frames(RESCALED, 1, 2)
    until_s, kept = rig.origin_s + 1.9, site.area.unshipped
    if end == "killed":
        site.area.shipper.ship = lambda: None
        await eventually(lambda: any(run.times_s[-1] > until_s for run in kept.read()))
    await rig.stop("area-0")
    rig.shipper().recover(kept.read() if end == "killed" else [])
    assert (await site.stored())[1] == [1, 1]
    assert await rig.frames_found(0, 9) == 60


async def test_st47_frames_with_no_configuration_are_acknowledged_and_read_once_it_comes(
    rig, unheard
):
    site = unheard
    site.send(pmu.frames(OLD, 0, 3, rig.origin_s))
    await eventually(lambda: site.collect() or site.area.reader._links[0].waiting.runs)
    assert await site.stored() == {0: [3], 1: [3], 2: [3]}
    await eventually(lambda: _shows(rig, [(0, 2)]))
    site.send(encode_configuration(OLD))
    await site.frames(OLD, 3, 4, 0)
    assert await site.stored() == dict.fromkeys(range(4), OLD)
    assert await rig.replayed(0.5, 3) == pmu.frames(OLD, 0.5, 3, rig.origin_s)
    assert site.missing(0, 3) == [[False, False]] * 2
    await eventually(lambda: _shows(rig, [(0, 4)]))


def doubted(*steps):
    """The doubts of each second that has any. A step is a configuration that an unasked device
    sends, or a second's frames: their true configuration, and the first stations' bits."""
    decoder, sent, at_s = StreamDecoder(heeds_gaps=True, is_asked=False), [], 0
    for step in steps:
        if isinstance(step, tuple):
            config, *bits = step
            status = [[bit] for bit in bits] + [[0]] * (len(config.stations) - len(bits))
            sent.append(pmu.frames(config, at_s, at_s := at_s + 1, status=status))
        else:
            sent.append(encode_configuration(step))
    runs = ruled(*decoder.feed(FrameSplitter().feed(b"".join(sent))))
    assert sum(len(run.times_s) for run in runs) == 30 * at_s
    return {
        int(time_s - pmu.ORIGIN_S): list(run.doubts)
        for run in runs
        for time_s in run.times_s
        if run.doubts
    }


def with_stations(*stations):
    return replace(OLD, stations=stations)


def widened(station, count=1):
    return replace(station, phasors=(*station.phasors, Phasor("V2")), change_count=count)


HALVED, CEDAR = RESCALED.stations[0], replace(BEECH, name="CEDAR", idcode=99)
ONCE, TWICE = counted(1, RESCALED), counted(2, RESCALED)


@pytest.mark.parametrize(
    ("new", "after", "expected"),
    [
        (OLD, BIT, None),
        (counted(1), BIT, None),
        (ONCE, BIT, [2, 0]),
        (ONCE, 0, [2, 0]),  # CL41: it may have changed before the fall
        (RESCALED, 0, [2, 0]),
        (counted(2), BIT, [2, 0]),  # CL37: it may have changed and changed back
        (with_stations(ASH, widened(BEECH)), BIT, None),  # CL42
        (with_stations(CEDAR, ASH, BEECH), BIT, None),
        (with_stations(ASH), BIT, [0, 3]),
        (with_stations(widened(ASH), BEECH), BIT, None),
        (with_stations(HALVED, widened(BEECH)), BIT, [2, 0]),  # CL43
        (with_stations(CEDAR, HALVED, BEECH), BIT, [2, 0]),
        (with_stations(widened(HALVED, 2), BEECH), BIT, [3, 0]),  # CL58
        (with_stations(replace(widened(HALVED), name="ASH 500"), BEECH), BIT, [3, 0]),  # CL74
    ],
)
def test_a_change_under_a_raised_bit_puts_only_that_station_in_doubt(new, after, expected):
    steps = OLD, (OLD, 0), (OLD, BIT), OLD, (OLD, BIT), (new, after), new, (new, after), new
    found = doubted(*steps)
    assert (found.get(2), {0, 1, 4} & found.keys()) == (expected, set())


@pytest.mark.parametrize(
    ("before", "after", "is_sure"), [(65535, 0, True), (65535, 1, False), (9, 0, True)]
)
def test_cl37_a_count_starts_over_or_is_reset(before, after, is_sure):
    old, new = counted(before), counted(after)
    assert is_sure == (not doubted(old, (old, BIT), new, (new, BIT), new))


@pytest.mark.parametrize(
    ("new", "seconds", "is_sure"),
    [(ONCE, 50, True), (ONCE, 60, False), (TWICE, 1, False), (RESCALED, 1, False)],
    ids=["once", "as long as the bit lasts", "twice", "uncounted"],
)
def test_one_counted_change_is_dated_to_the_rise_of_its_bit(new, seconds, is_sure):
    found = doubted(OLD, (OLD, 0), *[(new, BIT)] * seconds, new, (new, BIT), new)
    assert found == ({} if is_sure else {at: [2, 0] for at in range(1, seconds + 1)})


def test_a_configuration_that_comes_just_before_its_rise_dates_no_second_change():
    second = counted(2, with_stations(replace(ASH, nominal_hz=50), BEECH))
    steps = OLD, (OLD, 0), ONCE, (ONCE, BIT), (second, BIT), second, (second, BIT), second
    assert doubted(*steps) == {1: [3, 0], 2: [3, 0]}


def test_cl42_a_bit_that_falls_and_rises_between_two_configurations_costs_no_other_station():
    steps = OLD, (OLD, BIT), (ONCE, 0), (ONCE, BIT), ONCE, (ONCE, BIT), ONCE
    assert doubted(*steps) == {at: [2, 0] for at in range(3)}
    assert doubted(OLD, (OLD, BIT), (OLD, 0), (OLD, BIT), OLD) == {}


@pytest.mark.parametrize(
    ("bits", "expected"),
    [((BIT, BIT), [2, 2]), ((BIT, 0), [2, 1]), ((0, 0), None), ((0xFFFF, 0), None)],
)
def test_cl6_frames_from_before_an_areas_first_configuration(bits, expected):
    assert doubted((OLD, *bits), RESCALED, (RESCALED, *bits), RESCALED).get(0) == expected


@pytest.mark.slow
async def test_an_answer_confirms_only_the_frames_from_before_its_request(rig, monkeypatch):
    monkeypatch.setattr(streams, "ASK_AGAIN_S", 0.05)
    device = pmu.Device(OLD)
    async with (
        device.on_tcp() as port,
        running(rig, lambda sent: device.send(sent), port=port) as site,
    ):

        async def has_stored(expected):
            return await site.stored() == expected

        await eventually(lambda: Command.START in device.commands)
        await site.frames(OLD, 0, 1, RISING)
        await eventually(lambda: has_stored({0: OLD}))
        device.answers, device.commands = [], []
        await eventually(lambda: Command.SEND_CFG2 in device.commands)
        await site.frames(RESCALED, 1, 2)
        device.config, device.answers = RESCALED, [Command.SEND_CFG2]
        device.send(encode_configuration(OLD))
        await eventually(lambda: site.area.reader._links[0]._decoder._superseded)
        await site.frames(RESCALED, 2, 3)
        await eventually(lambda: has_stored({0: OLD, 1: [2, 0], 2: RESCALED}))


@pytest.mark.parametrize(("new", "expected"), [(OLD, OLD), (RESCALED, [2, 0])])
async def test_cl53_a_new_connection_settles_the_last_frames_of_the_old_one(rig, new, expected):
    device = pmu.Device(OLD)
    async with (
        device.on_tcp() as port,
        running(rig, lambda sent: device.send(sent), port=port) as site,
    ):
        await eventually(lambda: Command.START in device.commands)
        device.answers = []
        await site.frames(new, 0, 1)
        assert await site.stored() == {0: [1, 1]}
        device.hang_up()
        device.config, device.answers, device.commands = new, [Command.SEND_CFG2], []
        await eventually(lambda: site.collect() and Command.START in device.commands)
        assert await site.stored() == {0: expected}
        assert site.missing(0, 1) == [[False, False], [new != OLD, False]]


async def test_cl38_a_device_is_asked_again_if_its_answer_comes_between_frames(rig, monkeypatch):
    monkeypatch.setattr(streams, "ASK_AGAIN_S", 0.05)
    monkeypatch.setattr(streams, "SILENCE_S", 60)
    device = pmu.Device(OLD)
    async with (
        device.on_tcp() as port,
        running(rig, lambda sent: device.send(sent), port=port) as site,
    ):
        await eventually(lambda: Command.START in device.commands)
        await site.frames(OLD, 0, 1, 0)
        device.config, device.commands = RESCALED, []
        device.send(pmu.frames(RESCALED, 1, 2, rig.origin_s, status=BIT))
        await eventually(lambda: site.collect() and Command.START in device.commands)
        device.commands = []
        await site.frames(RESCALED, 2, 3)
        await eventually(lambda: Command.SEND_CFG2 in device.commands, 5)


async def _shows(rig, expected):
    return await rig.ranges() == expected
