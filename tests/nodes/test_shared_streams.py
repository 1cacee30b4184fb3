"""Each area gets its own stations and frames, whatever it shares with others."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager

import msgspec
import pytest
from msgspec.structs import replace
from support import pmu
from support.pmu import ORIGIN_S, Device, drained, until

from swingwatch.cluster.description import Description, configure
from swingwatch.cluster.local import install_local
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.net.addresses import free_port
from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.nodes.splitter import AreaStreams, Splitter
from swingwatch.phasor.codec.configuration import (
    POLAR,
    Configuration,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE, layout_of
from swingwatch.phasor.codec.excerpt import Allotment
from swingwatch.phasor.codec.framing import Command, Kind
from swingwatch.phasor.raw import ruled
from swingwatch.protocol.messages import Subject
from tests.nodes.test_splitter import laid_out

CUT = "GRAND COULEE DAM"
LOW, HIGH = f"{CUT} 230", f"{CUT} 500"


def named(*names):
    return Configuration(7, tuple(Station(name, n) for n, name in enumerate(names, 1)), 30)


def idcodes(configuration):
    return [station.idcode for station in layout_of(configuration).configuration.stations]


@asynccontextmanager
async def behind_a_splitter(root, config):
    install_local(root, config)
    areas = [AreaStreams(NodeContext(root, config, a.name)) for a in config.with_role("area")]
    async with AsyncExitStack() as stack:
        for node in (Splitter(NodeContext(root, config, "splitter-0")), *areas):
            stack.callback(asyncio.create_task(node.run()).cancel)
        await until(lambda: not any("splitter" in text for a in areas for text in a.problems()))
        yield areas


@pytest.mark.parametrize(
    ("sent", "listed", "by_cfg2", "by_cfg3"),
    [
        ([LOW, HIGH], [[LOW], [HIGH]], [[], []], [[1], [2]]),
        ([LOW, HIGH], [[HIGH]], [[]], [[2]]),
        ([HIGH], [[LOW], [HIGH]], [[], []], [[], [1]]),
        ([CUT, HIGH], [[HIGH], [CUT]], [[], []], [[2], [1]]),
        ([LOW, HIGH], [[LOW], [2]], [[1], [2]], [[1], [2]]),
        ([LOW, HIGH], [[CUT], [2]], [[1], [2]], [[1], [2]]),
        ([LOW, HIGH], [[LOW, HIGH]], [[1, 2]], [[1, 2]]),
        ([LOW, HIGH], [[CUT]], [[1, 2]], [[1, 2]]),
        ([LOW, "ASH"], [[LOW], ["ash"]], [[1], [2]], [[1], [2]]),
        ([CUT, "ASH"], [[LOW], ["ash"]], [[1], [2]], [[1], [2]]),
    ],
)
def test_a_name_that_is_cut_short_gives_no_area_anothers_station(sent, listed, by_cfg2, by_cfg3):
    wanted = dict(zip("ab", listed, strict=False))
    for kind, expected in [(Kind.CFG2, by_cfg2), (Kind.CFG3, by_cfg3)]:
        allotment = Allotment(encode_configuration(named(*sent), kind), wanted)
        excerpts = [allotment.excerpts.get(area) for area in wanted]
        assert [idcodes(e.configuration) if e else [] for e in excerpts] == expected
        assert any("by IDCODE" in text for text in allotment.problems["a"]) == (not any(expected))


async def test_the_splitter_asks_for_the_whole_names_of_stations_that_start_alike(tmp_path):
    device = Device(named(LOW, HIGH), answers=(Command.SEND_CFG2, Command.SEND_CFG3))
    async with device.on_tcp() as port:
        config = laid_out({"stations": [LOW]}, {"stations": [HIGH]}, port=port)
        async with behind_a_splitter(tmp_path, config) as areas:
            await until(lambda: Command.START in device.commands)
            device.send(pmu.frames(device.config, 0, 1))
            runs = [run for area in areas for run in await drained(area, 30)]
    assert [idcodes(run.configuration) for run in runs] == [[1], [2]]


@pytest.mark.parametrize("second", [{}, {"stations": ["PMU 0", "PMU 1", "PMU 2"]}])
async def test_two_areas_listen_on_one_udp_port(tmp_path, second):
    port, listen = free_port(), {"transport": "udp-listen"}
    config = laid_out(listen | {"idcode": 1}, listen | {"idcode": 2} | second, port=port)
    async with behind_a_splitter(tmp_path, config) as areas:
        for idcode, area in enumerate(areas, 1):
            sent = pmu.frames(own := pmu.configuration(idcode=idcode), 0, 1)
            pmu.send_datagram(port, encode_configuration(own) + sent)
            assert [run.frames for run in await drained(area, 30)] == [sent]


def test_areas_with_ports_of_their_own_need_no_splitter():
    streams = [{"transport": "udp-listen", "port": port, "idcode": port} for port in (4713, 4714)]
    others = [{"transport": kind, "idcode": n} for n, kind in enumerate(["udp", "udp", "tcp"])]
    assert not laid_out(*streams, *others).with_role("splitter")


async def test_a_splitter_keeps_the_frames_that_get_no_configuration(tmp_path):
    port, listen = free_port(), {"transport": "udp-listen"}
    config = laid_out(listen | {"idcode": 1}, listen | {"idcode": 2, "stations": [2]}, port=port)
    whole, shared = (pmu.frames(pmu.configuration(idcode=n), 0, 1) for n in (1, 2))
    kept, runs = tmp_path / "data/splitter-0/unread.c37", []
    async with behind_a_splitter(tmp_path, config) as areas:
        pmu.send_datagram(port, whole + shared)
        await until(lambda: runs.extend(areas[0].take(pmu.ORIGIN_S).runs) or runs)
        await until(kept.exists)
        assert not areas[1].take(pmu.ORIGIN_S).runs
    assert [(run.frames, run.configuration) for run in runs] == [(whole, b"")]
    assert kept.read_bytes() == shared


@pytest.mark.parametrize("why", ["undivided", "unsent"])
async def test_an_area_hears_of_the_frames_that_its_splitter_could_not_give_it(
    tmp_path, monkeypatch, why
):
    port, old = free_port(), pmu.configuration(2)
    new, dropped = replace(old, stations=old.stations[:: -1 if why == "undivided" else 1]), []
    config = laid_out({"transport": "udp-listen", "stations": [1, 2]}, port=port)
    async with behind_a_splitter(tmp_path, config) as (area,):
        area.on_dropped = dropped.extend
        pmu.send_datagram(port, encode_configuration(old) + pmu.frames(old, 0, 1))
        await drained(area, 30)
        with monkeypatch.context() as patch:
            refused = []
            if why == "unsent":
                patch.setattr(
                    "swingwatch.net.links.Link.send", lambda _, sent: refused.append(sent)
                )
            first, later = (
                pmu.frames(new, at, at + 1, status=0x400 * (old != new)) for at in (1, 2)
            )
            pmu.send_datagram(port, first)
            await until(lambda: refused or why == "undivided")
        pmu.send_datagram(port, encode_configuration(new) + later)
        await until(lambda: dropped)
    assert [round(ms / 1000 - ORIGIN_S) for span in dropped for ms in span] == [1, 2]


async def test_each_area_gets_the_rulings_on_its_own_stations(tmp_path):
    port, old = free_port(), pmu.configuration(2, format=POLAR)
    new = replace(old, stations=(old.stations[0], replace(old.stations[1], nominal_hz=50)))
    config = laid_out(*({"transport": "udp-listen", "stations": [n]} for n in (1, 2)), port=port)
    async with behind_a_splitter(tmp_path, config) as areas:
        for at_s, told in enumerate([old, new, new]):
            sent = pmu.frames(told, at_s, at_s + 1, status=STAT_CONFIGURATION_CHANGE)
            pmu.send_datagram(port, encode_configuration(told) + sent)
        for area, expected in zip(areas, [b"", b"\3"], strict=True):
            runs, rulings = [], []

            def has_all(area=area, runs=runs, rulings=rulings):
                taken = area.take(pmu.ORIGIN_S + 3)
                runs += taken.runs
                rulings += taken.rulings
                return sum(len(run.times_s) for run in runs) == 90

            await until(has_all)
            doubts = [run.doubts for run in ruled(runs, rulings) for _ in run.times_s]
            assert doubts[::30] == [expected, b"", b"\1"]


@pytest.mark.parametrize(
    ("listed", "missing"),
    [(["ASH", "BEECH"], 1), (["ash", 1, 2], 0), (["ASH", 8, 9], 2), ([LOW, HIGH], 1), ([HIGH], 0)],
)
async def test_a_station_that_its_concentrator_leaves_out_is_unwatched(tmp_path, listed, missing):
    config, sent = laid_out({"stations": listed}), named("ASH", LOW)
    install_local(tmp_path, config)
    area = AreaSamples(NodeContext(tmp_path, config, "area-0"), lambda fit: fit)
    (inbox,) = area.reader.shared.values()
    for second in range(40):
        inbox.keep([pmu.run_of(sent, pmu.frames(sent, second, second + 1), inbox.name)], [])
        area.complete_until(ORIGIN_S + second, ORIGIN_S + second + 1)
    fitted = area.fit(Subject("window", ORIGIN_S + 40), ORIGIN_S + 40, lambda: 0)
    assert fitted.respondent.unwatched == missing


@pytest.mark.parametrize(
    ("first", "second", "cause"),
    [
        ({}, {}, "areas 0 and 1 both list"),
        ({"host": "pdc"}, {"host": "PDC", "transport": "udp"}, "areas 0 and 1 both list"),
        ({"host": "pdc", "stations": [1]}, {"host": "PDC", "stations": [1]}, "both list"),
        ({"transport": "tcp+udp"}, {"transport": "tcp+udp", "port": 4714}, "`listen_port`"),
    ],
)
def test_streams_that_would_count_twice_or_mix_are_refused(first, second, cause):
    with pytest.raises(UserError, match=cause):
        laid_out(first, second)


def test_js16_two_areas_cannot_list_one_device_under_two_names():
    with pytest.raises(UserError, match=r"localhost and 127\.0\.0\.1 are both"):
        laid_out({"host": "127.0.0.1"}, {"host": "localhost"})


def test_each_machine_has_a_loopback_and_ports_of_its_own():
    stream = {"host": "127.0.0.1", "port": 4712, "idcode": 7, "transport": "tcp+udp"}
    stream["distinct"] = True
    description = {
        "machines": {name: {"host": name} for name in "ab"},
        "areas": [{"id": n, "machine": name, "streams": [stream]} for n, name in enumerate("ab")],
    }
    assert not configure(msgspec.convert(description, Description), None).with_role("splitter")


def test_two_devices_behind_one_address_can_send_one_idcode_to_different_ports():
    def sending_to(*ports):
        stream = {"host": "router", "idcode": 7, "transport": "udp-listen", "distinct": True}
        areas = [
            {"id": n, "machine": "ab"[n], "streams": [stream | {"port": port}]}
            for n, port in enumerate(ports)
        ]
        machines = {name: {"host": name} for name in "ab"}
        return configure(msgspec.convert({"machines": machines, "areas": areas}, Description), None)

    with pytest.raises(UserError, match="different ports"):  # it may be one PMU, sent to both
        sending_to(4713, 4713)
    assert sending_to(4713, 4714).area_ids() == [0, 1]
