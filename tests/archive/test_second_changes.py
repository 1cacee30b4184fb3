"""A station that changes while its bit is up gives no sign. No frame may be stored wrongly."""

import asyncio
import contextlib

import numpy as np
import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import eventually

from swingwatch.archive import ranges
from swingwatch.config import Stream
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.phasor import streams
from swingwatch.phasor.codec.configuration import POLAR, Phasor, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import Command
from swingwatch.phasor.unconfirmed import LONGEST_WAIT_S, Unconfirmed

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
        await eventually(self.collect)  # so the window has not waited for a configuration

    def collect(self):
        return self.area.complete_until(*[self.rig.origin_s + self.now_s] * 2)

    async def stored(self):
        """The configuration of each second that a replay gives."""
        self.collect()
        await self.rig.deliver()
        span = self.rig.origin_s, self.rig.origin_s + 200
        return {
            int(time_s - span[0]): layout_of(run.configuration).configuration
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
    port = pmu.free_port()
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
    ("new", "missing"),
    [(RESCALED, [[False, False], [True, False]]), (SWAPPED, [[True, True], [True, True]])],
)
async def test_cl6_frames_around_a_second_change_are_quarantined_and_leave_the_window(
    rig, site, new, missing
):
    await site.frames(OLD, 1, 2)
    await site.frames(new, 2, 3)
    assert await site.stored() == {0: OLD}
    site.send(encode_configuration(new))
    await site.frames(new, 3, 4)
    site.send(encode_configuration(new))
    assert await site.stored() == {0: OLD, 3: new}
    assert site.missing(1, 3) == missing
    assert site.missing(3, 4) == [[False, False]] * 2
    unread = rig.archive.replay(0, rig.origin_s, rig.origin_s + 9, quarantined=True)
    assert sum([len(run.times_s) async for run in unread]) == 60


@pytest.mark.parametrize(
    ("new", "before", "after"),
    [
        (OLD, BIT, BIT),
        (replace(OLD, stations=(replace(ASH, change_count=1), BEECH)), BIT, BIT),
        (RESCALED, BIT, 0),
        (RESCALED, [[0], [BIT]], BIT),
        (pmu.configuration(3, phasors=ASH.phasors), BIT, BIT),
    ],
    ids=["none", "only its count", "as the bit falls", "as the bit rises", "another size"],
)
async def test_a_change_whose_time_is_known_costs_no_frame(rig, site, new, before, after):
    site.send(pmu.frames(OLD, 1, 2, rig.origin_s, status=before))
    site.send(encode_configuration(OLD))
    await site.frames(OLD, 2, 3, before)
    site.send(pmu.frames(new, 3, 4, rig.origin_s, status=after))
    site.send(encode_configuration(new))
    await site.frames(new, 4, 5, after)
    site.send(encode_configuration(new))
    third = OLD if new.stations[0].change_count else new  # both read it alike
    assert await site.stored() == {0: OLD, 1: OLD, 2: OLD, 3: third, 4: new}
    assert site.missing(1, 3) == [[False, False]] * 2
    await eventually(lambda: _shows(rig, [(0, 5)]))


async def test_frames_that_never_get_a_configuration_are_stored_all_the_same(site):
    await site.frames(OLD, 1, 2)
    site.now_s = 3 + LONGEST_WAIT_S
    assert await site.stored() == {0: OLD, 1: OLD}


def test_cl6_a_device_that_answers_only_when_its_bit_falls_is_waited_for():
    unconfirmed, stored, doubted = Unconfirmed(), [], []
    for at_s in range(92):  # it changes at 30 s, which keeps its bit up until 91 s
        config = RESCALED if at_s == 91 else OLD
        run = pmu.run_of(config, pmu.frames(config, at_s, at_s + 1, status=BIT * (0 < at_s < 91)))
        sure, doubts = unconfirmed.add(run)
        stored += sure + unconfirmed.take_overdue(run.arrival_s)
        doubted += doubts
    assert (len(stored), len(doubted)) == (2, 90)


@pytest.mark.parametrize("end", ["stopped", "killed"])
async def test_cl6_frames_that_wait_when_their_area_ends_are_quarantined(rig, site, end):
    await site.frames(RESCALED, 1, 2)
    await site.stored()
    until_s, kept = rig.origin_s + 1.9, site.area.unshipped
    await eventually(lambda: any(run.times_s[-1] > until_s for run in kept.read()))
    if end == "killed":
        site.area.shipper._hand_over = lambda: asyncio.sleep(0)
    await rig.stop("area-0")
    if end == "killed":
        rig.shipper().recover(await eventually(kept.read))
        await rig.deliver()
    await eventually(lambda: quarantined(rig))
    assert (await rig.frames_found(0, 9), await quarantined(rig)) == (30, 30)
    await eventually(lambda: _shows(rig, [(0, 1)]))


@pytest.mark.parametrize(
    ("status", "doubted"),
    [
        (BIT, True),
        ([[BIT], [0]], True),
        ([np.where(RISING, BIT, 0xFFFF), [0] * 30], True),
        (0, False),
        ([[0xFFFF], [0]], False),
    ],
    ids=["both", "one", "absent at first", "none", "absent"],
)
async def test_cl6_frames_from_before_an_areas_first_configuration(rig, unheard, status, doubted):
    site = unheard
    site.send(pmu.frames(OLD, 0, 1, rig.origin_s, status=status))
    site.send(encode_configuration(RESCALED))
    later = np.array(status, ndmin=2)[:, -1:]
    site.send(pmu.frames(RESCALED, 1, 2, rig.origin_s, status=later))
    site.now_s = 2
    await eventually(site.collect)
    await site.frames(RESCALED, 2, 3, later)
    site.send(encode_configuration(RESCALED))
    stored = await site.stored()
    assert (0 in stored, stored[2]) == (not doubted, RESCALED)
    assert (await quarantined(rig) >= 30) == doubted


@pytest.mark.parametrize(
    ("new", "before", "after", "is_doubted"),
    [
        (RESCALED, BIT, BIT, True),
        (counted(1), BIT, BIT, False),
        (counted(2, RESCALED), 0, BIT, False),
        (RESCALED, BIT, 0, False),
        (RESCALED, [[0], [BIT]], BIT, False),
    ],
)
def test_cl6_frames_from_before_the_answer_on_a_new_connection(new, before, after, is_doubted):
    unconfirmed = Unconfirmed()
    for at_s, status in enumerate([0, before]):
        unconfirmed.add(pmu.run_of(OLD, pmu.frames(OLD, at_s, at_s + 1, status=status)))
    unconfirmed.confirm(np.inf)
    run = pmu.run_of(new, pmu.frames(new, 9, 10, status=after))
    assert [doubt.run for doubt in unconfirmed.add(run)[1]] == [run] * is_doubted


def test_cl6_a_doubt_of_the_first_frames_costs_only_those_stations_power():
    run = pmu.run_of(OLD, pmu.frames(OLD, 0, 1, status=[[BIT], [0]]))
    sure, (doubt,) = Unconfirmed().add(run)
    assert (sure, doubt.power.tolist(), doubt.frequency.any()) == ([], [True, False], False)


async def test_another_stream_gets_no_time_acknowledged_whose_frames_wait(rig, site, monkeypatch):
    await site.frames(OLD, 1, 2)
    monkeypatch.setattr(ranges, "SILENT_S", 0)
    site.area.shipper.add(rig.run_of(0, 4, stream="other"))
    await site.stored()
    await eventually(lambda: _shows(rig, [(0, 1), (2, 4)]))
    site.send(encode_configuration(OLD))
    await site.stored()
    await eventually(lambda: _shows(rig, [(0, 4)]))


async def quarantined(rig):
    span = rig.origin_s, rig.origin_s + 200
    return sum([len(run.times_s) async for run in rig.archive.replay(0, *span, quarantined=True)])


@pytest.mark.parametrize("new", [counted(1), counted(1, RESCALED)])
async def test_st47_frames_that_a_new_configuration_releases_wait_for_no_other(rig, site, new):
    site.send(pmu.frames(OLD, 1, 2, rig.origin_s) + encode_configuration(OLD))
    await site.frames(OLD, 2, 3, 0)
    site.send(pmu.frames(new, 3, 5, rig.origin_s, status=BIT) + encode_configuration(new))
    await site.frames(new, 5, 6)
    assert await site.stored() == {0: OLD, 1: OLD, 2: OLD, 3: new, 4: new}


async def test_st47_a_range_waits_for_frames_that_have_no_configuration_yet(rig, site, monkeypatch):
    monkeypatch.setattr(ranges, "SILENT_S", 0)
    await site.frames(OLD, 1, 2)
    site.send(encode_configuration(OLD) + pmu.frames(OLD, 2, 3, rig.origin_s))
    await eventually(lambda: site.collect() and site.area.reader._links[0]._decoder.held_frames)
    site.area.shipper.add(rig.run_of(0, 4, stream="other"))
    await site.stored()
    await eventually(lambda: _shows(rig, [(0, 2), (3, 4)]), 10)
    site.now_s = 9
    await site.stored()
    await eventually(lambda: _shows(rig, [(0, 4)]))
    assert await quarantined(rig) == 30


async def test_st47_frames_that_come_after_their_range_are_stored_at_once(rig, site, monkeypatch):
    monkeypatch.setattr(ranges, "SILENT_S", 0)
    await site.frames(OLD, 1, 2)
    site.send(encode_configuration(OLD))
    site.area.shipper.add(rig.run_of(0, 4, stream="other"))
    await site.stored()
    await eventually(lambda: _shows(rig, [(0, 4)]))
    await site.frames(OLD, 2, 3)
    await site.stored()
    assert await quarantined(rig) == 30


@pytest.mark.parametrize(
    ("before", "after", "is_stored"),
    [(0, 1, True), (0, 2, False), (65535, 0, True), (65535, 1, False), (9, 0, True)],
)
async def test_cl37_a_change_that_may_have_been_undone(rig, site, before, after, is_stored):
    old, new = counted(before), counted(after)
    site.send(pmu.frames(old, 1, 2, rig.origin_s) + encode_configuration(old))
    site.send(pmu.frames(old, 2, 3, rig.origin_s, status=BIT) + encode_configuration(old))
    await site.frames(old, 3, 4)
    site.send(encode_configuration(new))
    await site.frames(new, 4, 5)
    assert (3 in await site.stored()) == is_stored
    assert site.missing(3, 4) == [[False, False], [not is_stored, False]]


async def test_cl37_held_frames_whose_change_may_have_been_undone(rig, site):
    site.send(pmu.frames(OLD, 1, 2, rig.origin_s) + encode_configuration(OLD))
    await site.frames(OLD, 2, 3, 0)
    site.send(pmu.frames(RESCALED, 3, 4, rig.origin_s, status=BIT))
    site.send(encode_configuration(counted(2)))
    await site.frames(counted(2), 4, 5)
    site.send(encode_configuration(counted(2)))
    assert await site.stored() == {0: OLD, 1: OLD, 2: OLD, 4: counted(2)}


@pytest.mark.parametrize(
    ("new", "status", "is_stored"),
    [(RESCALED, BIT, False), (OLD, BIT, True), (counted(1), BIT, True), (RESCALED, 0, True)],
)
async def test_cl53_a_change_among_the_frames_that_a_new_decoder_held(site, new, status, is_stored):
    await site.frames(OLD, 1, 2)
    link = site.area.reader._links[0]
    link._decoder = link._new_decoder()  # as when a splitter restarts
    site.send(pmu.frames(new, 3, 4, site.rig.origin_s, status=status) + encode_configuration(new))
    await site.frames(new, 4, 5, status)
    site.send(encode_configuration(new))
    stored = await site.stored()
    assert (3 in stored, stored[4]) == (is_stored, new)
    assert site.missing(3, 4) == [[False, False], [not is_stored, False]]


@pytest.mark.parametrize(
    ("new", "before", "after", "is_stored"),
    [
        (counted(2, RESCALED), 0, BIT, False),
        (counted(2), 0, BIT, False),
        (counted(1, RESCALED), BIT, BIT, False),
        (counted(2, RESCALED), [[0], [BIT]], BIT, False),
        (counted(1, RESCALED), 0, BIT, True),
        (counted(2, RESCALED), 0, 0, True),
        (counted(2, RESCALED), 0, [[0], [BIT]], True),
        (counted(1), BIT, BIT, True),
    ],
)
async def test_cl39_a_new_decoder_s_held_frames_when_none_waited(
    site, new, before, after, is_stored
):
    origin_s, link = site.rig.origin_s, site.area.reader._links[0]
    site.send(pmu.frames(OLD, 1, 2, origin_s, status=before) + encode_configuration(OLD))
    await site.frames(OLD, 2, 3, before)
    site.send(encode_configuration(OLD))
    assert 2 in await site.stored()
    link._decoder = link._new_decoder()  # as when a splitter restarts
    site.send(pmu.frames(new, 3, 4, origin_s, status=after) + encode_configuration(new))
    await site.frames(new, 4, 5, after)
    site.send(encode_configuration(new))
    stored = await site.stored()
    assert (3 in stored, stored[4]) == (is_stored, new)


@pytest.mark.parametrize(
    ("first", "status", "second", "is_stored"),
    [
        (counted(1), BIT, counted(2, RESCALED), False),
        (RESCALED, BIT, OLD, False),
        (RESCALED, BIT, RESCALED, True),
        (OLD, BIT, counted(1, RESCALED), True),
        (counted(1), 0, counted(2, RESCALED), True),
        (replace(OLD, stations=(ASH, replace(BEECH, change_count=1))), BIT, RESCALED, True),
    ],
    ids=[
        "counted",
        "undone",
        "one, at the rise",
        "one, at the fall",
        "an earlier one",
        "another's",
    ],
)
async def test_cl41_a_second_change_before_the_bit_falls(
    rig, site, first, status, second, is_stored
):
    second = replace(second, stations=(second.stations[0], first.stations[1]))
    steps = (OLD, 0), (first, status), (first, status), (first, BIT)
    for at_s, (config, bit) in enumerate(steps, 1):
        sent = pmu.frames(config, at_s, at_s + 1, rig.origin_s, status=bit)
        site.send(sent + encode_configuration(config))
        if at_s == 3:  # or the area would read the change and the rise at one go
            site.now_s = 4
            await eventually(site.collect)
    await site.frames(first, 5, 6)
    site.send(pmu.frames(second, 6, 7, rig.origin_s) + encode_configuration(second))
    await site.frames(second, 7, 8, 0)
    stored = await site.stored()
    assert (stored[4], 5 in stored, stored[6]) == (first, is_stored, second)


async def test_cl41_an_area_that_started_after_the_first_change(rig, unheard):
    site = unheard
    site.send(encode_configuration(OLD) + pmu.frames(OLD, 0, 1, rig.origin_s, status=BIT))
    site.send(encode_configuration(OLD))
    site.now_s = 1
    await eventually(site.collect)
    await site.frames(RESCALED, 1, 2)
    site.send(pmu.frames(RESCALED, 2, 3, rig.origin_s) + encode_configuration(RESCALED))
    await site.frames(RESCALED, 3, 4, 0)
    assert await site.stored() == {2: RESCALED, 3: RESCALED}


async def test_cl41_two_changes_between_two_configurations(rig, site):
    second = counted(2, RESCALED)
    await site.frames(second, 1, 2)
    site.send(pmu.frames(second, 2, 3, rig.origin_s) + encode_configuration(second))
    await site.frames(second, 3, 4, 0)
    assert await site.stored() == {0: OLD, 2: second, 3: second}


def widened(station):
    return replace(station, phasors=(*station.phasors, Phasor("V2")))


def doubted(*steps):
    """The seconds in doubt, if each step is one second's stations and the first one's bit."""
    unconfirmed, doubts = Unconfirmed(False), []
    for at_s, (stations, bit) in enumerate([(OLD.stations, 0), *steps]):
        config = replace(OLD, stations=stations)
        status = [[bit]] + [[0]] * (len(stations) - 1)
        run = pmu.run_of(config, pmu.frames(config, at_s, at_s + 1, status=status))
        doubts += unconfirmed.add(run)[1]
    return [round(doubt.run.times_s[0] - pmu.ORIGIN_S) for doubt in doubts]


@pytest.mark.parametrize(
    ("ash", "beech", "expected"), [(ASH, widened(BEECH), []), (widened(ASH), BEECH, [2])]
)
def test_cl42_a_new_phasor_is_a_change_of_its_own_station_only(ash, beech, expected):
    rescaled = replace(ash, phasors=(Phasor(scale=20.0), *ash.phasors[1:]))
    assert doubted((OLD.stations, BIT), ((ash, beech), BIT), ((rescaled, beech), 0)) == expected


def test_cl59_an_absent_frame_lowers_no_bit():
    first, second = counted(1).stations, counted(2, RESCALED).stations
    assert doubted((first, BIT), (first, 0x8000), (first, BIT), (second, 0))[-1:] == [3]


HALVED, CEDAR = RESCALED.stations[0], replace(BEECH, name="CEDAR", idcode=99)


@pytest.mark.parametrize(
    ("stations", "bit", "expected"),
    [
        ((HALVED, widened(BEECH)), BIT, [1]),
        ((CEDAR, HALVED, BEECH), BIT, [1]),
        ((HALVED,), BIT, [1]),
        ((HALVED, widened(BEECH)), 0, []),
        ((widened(HALVED), BEECH), BIT, [1]),  # CL58, as the next three
        ((replace(HALVED, name="ASH 500"), BEECH, CEDAR), BIT, [1]),
        ((replace(widened(HALVED), change_count=1), BEECH), BIT, []),
        ((widened(ASH), BEECH), BIT, []),
        ((replace(widened(HALVED), name="ASH 500"), BEECH), BIT, [1]),  # CL74
        ((replace(widened(ASH), name="ASH 500"), BEECH), BIT, []),
        ((CEDAR, ASH, BEECH), BIT, []),
        ((BEECH,), BIT, []),
    ],
)
def test_cl43_a_new_size_does_not_date_another_stations_change(stations, bit, expected):
    assert doubted((OLD.stations, BIT), (stations, bit)) == expected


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
        await site.frames(RESCALED, 2, 3)  # the first run after a second change is in doubt too
        await site.frames(RESCALED, 3, 4)
        await eventually(lambda: has_stored({0: OLD, 3: RESCALED}))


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
