"""Open bugs in reading PMUs and concentrators."""

import asyncio
import socket
from contextlib import AsyncExitStack

import msgspec
import numpy as np
import pytest
from support import pmu
from support.known import xfail_always, xfail_live
from support.pmu import ORIGIN_S, Device, drained, reading, until

from swingwatch.cluster.description import OneServer
from swingwatch.cluster.local import install_local, lay_out_server
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.nodes.splitter import AreaStreams, Splitter
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.clock import ClockCheck
from swingwatch.phasor.codec.configuration import (
    Configuration,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import Command
from swingwatch.phasor.delivery import DeliveryMeter
from swingwatch.protocol.messages import Subject

ONE_PMU = pmu.configuration(1)


def laid_out(*streams, port=4712):
    """One area for each stream."""
    where = {"host": "127.0.0.1", "port": port, "idcode": 7}
    areas = [{"id": n, "streams": [where | stream]} for n, stream in enumerate(streams)]
    return lay_out_server(msgspec.convert({"areas": areas}, OneServer), None, None)


def named(*names):
    return Configuration(7, tuple(Station(name, n) for n, name in enumerate(names, 1)), 30)


def stations_in(runs):
    return [
        each.idcode for run in runs for each in layout_of(run.configuration).configuration.stations
    ]


async def delivers(reader, config, address, for_s, host="127.0.0.1"):
    """Whether what a device sends there by UDP reaches the reader."""
    with socket.socket(type=socket.SOCK_DGRAM) as device:
        device.bind((host, 0))
        for _ in range(10 * for_s):
            device.sendto(encode_configuration(config) + pmu.frames(config, 0, 0.1), address)
            await asyncio.sleep(0.1)
            if reader.drain(ORIGIN_S + 1):
                return True
    return False


@xfail_live(reason="CL3: two areas of one machine cannot share a UDP port")
async def test_cl3_two_areas_that_listen_on_one_udp_port_get_frames_or_are_refused():
    port = pmu.free_port()
    streams = [{"idcode": n, "transport": "udp-listen", "port": port} for n in (1, 2)]
    try:
        laid_out(*streams)
    except UserError:
        return
    async with reading(streams[0]) as first, reading(streams[1]) as second:
        for idcode, reader in enumerate((first, second), 1):
            config = pmu.configuration(idcode=idcode)
            assert await delivers(reader, config, ("127.0.0.1", port), 1), reader.problems()


@xfail_live(reason="CL7: the splitter matches names by their first 16 bytes")
async def test_cl7_an_area_never_gets_a_station_whose_name_starts_like_its_own(tmp_path):
    names = "GRAND COULEE DAM 230", "GRAND COULEE DAM 500", "ASH"
    device = Device(named(*names), answers=(Command.SEND_CFG2, Command.SEND_CFG3))
    async with device.on_tcp() as port, AsyncExitStack() as stack:
        config = laid_out(*({"stations": [name]} for name in names), port=port)
        install_local(tmp_path, config)
        areas = [AreaStreams(NodeContext(tmp_path, config, f"area-{n}")) for n in range(3)]
        for node in (Splitter(NodeContext(tmp_path, config, "splitter-0")), *areas):
            stack.callback(asyncio.create_task(node.run()).cancel)
        await until(lambda: Command.START in device.commands)
        await until(lambda: not any("splitter" in text for a in areas for text in a.problems()))
        device.send(pmu.frames(device.config, 0, 1))
        await drained(areas[2], 30)
        await asyncio.sleep(0.3)
        assert stations_in(areas[0].drain(ORIGIN_S + 1)) in ([1], [])


def runs_stamped(stamps_s):
    """What an area reads, second by second, from a PMU whose clock gives these times."""
    check, configuration = ClockCheck(), encode_configuration(ONE_PMU)
    for second, own in enumerate(stamps_s.reshape(-1, 30)):
        frames = pmu.frames(ONE_PMU, second, second + 1, times_s=ORIGIN_S + own)
        yield from check.stamp([("a", configuration, frames)], ORIGIN_S + second + 1)


@xfail_always(reason="CL10: scattered repeats of a timestamp blank a stream")
def test_cl10_one_repeated_timestamp_a_second_costs_only_its_own_frames():
    ticks, buffer = np.arange(30 * 40), SampleBuffer(keep_s=60)
    for run in runs_stamped((ticks - (ticks % 30 == 0)) / 30):
        buffer.add(run)
    assert np.isfinite(buffer.samples(ORIGIN_S + 10, ORIGIN_S + 38)).mean() > 0.8


@xfail_always(reason="CL13: a stream whose timestamp stands still reads as good")
def test_cl13_a_stream_counts_as_bad_80_s_after_its_clock_stopped():
    meter = DeliveryMeter("a")
    for run in runs_stamped(np.minimum(np.arange(30 * 150) / 30, 70)):
        meter.add(run)
    assert meter.read(ORIGIN_S + 150).good_pct <= 10


@pytest.mark.slow
@xfail_live(reason="CL11: udp-listen keeps the address of the first route")
async def test_cl11_a_stream_delivers_once_the_link_to_its_device_is_up(ip):
    """The server is 10.8.0.1 on that link. Its PMU is 10.8.0.2, and sends from this machine."""
    ip("link add office type veth peer name nowhere", "link set nowhere up", "link set office up")
    ip("address add 10.9.0.1/24 dev office", "route add default via 10.9.0.2")
    async with reading({"host": "10.8.0.2", "port": 4713, "transport": "udp-listen"}) as reader:
        await asyncio.sleep(1)
        ip("address add 10.8.0.1/32 dev lo", "route add local 10.8.0.2 dev lo src 10.8.0.1")
        assert await delivers(reader, ONE_PMU, ("10.8.0.1", 4713), 12, "10.8.0.2"), (
            reader.problems()
        )


@xfail_live(reason="CL16: UDP streams of one host and IDCODE get each other's frames")
async def test_cl16_two_udp_streams_of_one_host_each_get_their_own_frames():
    devices = [Device(Configuration(7, (Station("PMU", n),), 30)) for n in (1, 2)]
    async with AsyncExitStack() as stack:
        ports = [await stack.enter_async_context(device.on_udp()) for device in devices]
        streams = ({"port": port, "transport": "udp"} for port in ports)
        reader = await stack.enter_async_context(reading(*streams))
        await until(lambda: all(Command.START in device.commands for device in devices))
        devices[0].send(pmu.frames(devices[0].config, 0, 1))
        runs = await drained(reader, 30)
    assert [(run.stream, *stations_in([run])) for run in runs] == [(f"127.0.0.1:{ports[0]}/7", 1)]


@xfail_always(reason="CL19: a listed station that is not sent is not counted as unwatched")
async def test_cl19_a_station_that_its_concentrator_leaves_out_is_unwatched(tmp_path):
    config, sent = laid_out({"stations": ["ASH", "BEECH"]}), named("ASH")
    install_local(tmp_path, config)
    area = AreaSamples(NodeContext(tmp_path, config, "area-0"), lambda fit: fit)
    (inbox,) = area.reader.shared.values()
    for second in range(40):
        inbox.keep(encode_configuration(sent), pmu.frames(sent, second, second + 1))
        area.complete_until(ORIGIN_S + second, ORIGIN_S + second + 1)
    fitted = area.fit(Subject("window", ORIGIN_S + 40), ORIGIN_S + 40, lambda: 0)
    assert fitted.respondent.unwatched == 1


@xfail_always(reason="CL22: one PMU may be listed under two areas", raises=pytest.fail.Exception)
def test_cl22_a_stream_that_two_areas_list_without_stations_is_refused():
    with pytest.raises(UserError):
        laid_out({}, {})
