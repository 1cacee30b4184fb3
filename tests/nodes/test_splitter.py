"""One concentrator's stations, dealt out to several areas."""

import asyncio
from contextlib import AsyncExitStack
from copy import deepcopy

import msgspec
import numpy as np
import pytest
from support.pmu import (
    ORIGIN_S,
    Device,
    configuration,
    drained,
    frames,
    reading,
    run_of,
    until,
)

from swingwatch.cluster.description import Description, OneServer, configure
from swingwatch.cluster.local import install_local, lay_out_server
from swingwatch.cluster.survey import troubles
from swingwatch.config import NodeContext, Stream
from swingwatch.errors import UserError
from swingwatch.net.addresses import free_port
from swingwatch.nodes.splitter import AreaStreams, Splitter
from swingwatch.phasor.codec.configuration import Configuration, Station, encode_configuration
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.excerpt import Allotment
from swingwatch.phasor.codec.framing import Command, FrameSplitter, Kind
from swingwatch.phasor.delivery import Delivery, DeliveryMeter
from swingwatch.phasor.raw import Ruling, ruled
from swingwatch.phasor.streams import Connections
from swingwatch.phasor.waiting import MOST_BYTES
from swingwatch.protocol.status import AreaStatus
from swingwatch.system.locker import Locker

CONFIG = configuration(stations=4)


def laid_out(*streams, port=4712):
    where = {"host": "127.0.0.1", "port": port, "idcode": 7}
    areas = [{"id": n, "streams": [where | stream]} for n, stream in enumerate(streams)]
    return lay_out_server(msgspec.convert({"areas": areas}, OneServer), None, None)


def frequencies(configuration, content):
    return layout_of(configuration).decode(content).frequency_hz


async def test_each_area_gets_its_own_stations_over_one_connection(tmp_path):
    device, sent = Device(CONFIG), frames(CONFIG, 0, 1)
    async with device.on_tcp() as port, AsyncExitStack() as stack:
        config = laid_out({"stations": ["pmu 3", "PMU 0"]}, {"stations": [2, 3]}, port=port)
        install_local(tmp_path, config)
        areas = [AreaStreams(NodeContext(tmp_path, config, f"area-{n}")) for n in range(2)]
        assert areas[0].problems() == [
            f"127.0.0.1:{port}/7: this machine's splitter does not answer"
        ]
        for node in (Splitter(NodeContext(tmp_path, config, "splitter-0")), *areas):
            stack.callback(asyncio.create_task(node.run()).cancel)
        await until(lambda: Command.START in device.commands)
        await until(lambda: all("not connected yet" in area.problems()[0] for area in areas))
        device.send(sent)
        for area, rows in zip(areas, ([0, 3], [1, 2]), strict=True):
            [run] = await drained(area, 30)
            whole = frequencies(encode_configuration(CONFIG), sent)
            np.testing.assert_array_equal(frequencies(run.configuration, run.frames), whole[rows])
            assert area.problems() == []
        assert device.connections == 1


@pytest.mark.parametrize("kind", [Kind.CFG2, Kind.CFG3])
def test_an_excerpt_is_a_valid_stream_whatever_the_stations_formats(kind):
    stations = (
        Station(f"{n} has a very long name", n, format=n, analogs=("MW",) * n) for n in range(16)
    )
    config = Configuration(7, tuple(stations))
    whole, sent = encode_configuration(config, kind), frames(config, 0, 1)
    excerpt = Allotment(whole, {"a": [15, 6, "0 has a very LONG name"]}).excerpts["a"]
    content = excerpt.frames(sent)
    assert len(FrameSplitter().feed(excerpt.configuration + content)) == 31
    np.testing.assert_array_equal(
        frequencies(excerpt.configuration, content), frequencies(whole, sent)[[0, 6, 15]]
    )


def test_stations_that_are_unknown_taken_or_left_over_are_named():
    wanted = {"a": ["PMU 0", "PMU O"], "b": [1, 2], "c": ["North"]}
    allotment = Allotment(encode_configuration(CONFIG), wanted)
    assert allotment.problems == {
        "a": [
            "it has no station 'PMU O'",
            "stations that no area lists are not watched (2): 'PMU 2', 'PMU 3'",
        ],
        "b": ["another area already has '1'"],
        "c": ["it has no station 'North'"],
    }
    [station] = layout_of(allotment.excerpts["b"].configuration).configuration.stations
    assert station.name == "PMU 1" and "c" not in allotment.excerpts


@pytest.mark.parametrize(
    ("second", "cause"),
    [
        ({"stations": ["ash"]}, "'ash' is in areas 0 and 1"),
        ({}, "area 1 must list its `stations`"),
        ({"stations": ["Beech"], "transport": "udp"}, "the same transport"),
    ],
)
def test_a_description_that_would_count_a_station_twice_is_refused(second, cause):
    with pytest.raises(UserError, match=cause):
        laid_out({"stations": ["Ash"]}, second)


def test_each_machine_that_shares_a_stream_has_a_splitter_and_keeps_it():
    def areas_on(*machines):
        stream = {"host": "pdc", "port": 4712, "idcode": 7}
        areas = [
            {"id": n, "machine": machine, "streams": [stream | {"stations": [n]}]}
            for n, machine in enumerate(machines)
        ]
        hosts = {name: {"host": name} for name in "abc"}
        return msgspec.convert({"machines": hosts, "areas": areas}, Description)

    before = configure(areas_on("b", "b", "c"), None)
    assert [node.machine for node in before.with_role("splitter")] == ["b", "c"]
    after = configure(areas_on("a", "c", "c"), before)
    assert after.named("splitter-1") == before.named("splitter-1")
    assert len({(node.machine, node.port) for node in after.nodes}) == len(after.nodes) == 5


def test_latency_and_the_share_of_good_frames():
    meter = DeliveryMeter("a")
    assert meter.read(ORIGIN_S) == Delivery("a", None, 0)
    for second in range(200):
        status = np.array([[0x8000 * (second >= 170)], [0], [0], [0]])
        run = run_of(CONFIG, frames(CONFIG, second, second + 1, status=status))
        run.arrival_s += 0.25
        if second not in range(150, 156):
            meter.add(run)
        if second == 140:
            assert meter.read(run.arrival_s) == Delivery("a", 250, 100)
    assert meter.read(run.arrival_s).good_pct == round(100 * (60 - 6 - 29 / 4) / 60, 1)
    assert meter.read(run.arrival_s + 62) == Delivery("a", None, 0)


def test_a_problem_that_many_areas_share_is_one_line_and_a_liars_text_stays_text():
    areas = [AreaStatus(n, problems=[f"pmu{n}:4712/1: connection refused"]) for n in range(9)]
    areas[4].problems = [*areas[4].problems, "all\x1b[2J\nis well"]
    assert troubles(areas) == [
        "9 areas (0, 1, ...), 9 streams (pmu0:4712/1, pmu1:4712/1, ...): connection refused",
        "area 4: all[2J is well",
    ]


@pytest.mark.slow
async def test_cl51_frames_that_follow_a_minute_of_held_ones_are_passed_on(tmp_path):
    burst = frames(CONFIG, 0, 1) * (MOST_BYTES // len(frames(CONFIG, 0, 1)))
    config = laid_out({"stations": [1, 2, 3, 4]})
    install_local(tmp_path, config)
    area = AreaStreams(NodeContext(tmp_path, config, "area-0"))
    splitter = Splitter(NodeContext(tmp_path, config, "splitter-0"))
    ((name, source),) = splitter._sources.items()
    source.keep_connected = asyncio.Event().wait
    async with AsyncExitStack() as stack:
        for node in (splitter, area):
            stack.callback(asyncio.create_task(node.run()).cancel)
        await until(lambda: splitter._links)
        for content in (burst, frames(CONFIG, 1, 2)):
            source.keep([run_of(CONFIG, content)], [])
            splitter._pass_on(source)
        async with asyncio.timeout(5):
            await until(lambda: len(area.shared[name]._runs) == 2)


async def test_a_ruling_fits_frames_from_before_and_after_a_change_of_stations(tmp_path):
    config = install_local(tmp_path, laid_out({"stations": [2, 3]}))
    contexts = [NodeContext(tmp_path, config, name) for name in ("area-0", "splitter-0")]
    area, splitter = AreaStreams(contexts[0]), Splitter(contexts[1])
    ((name, source),) = splitter._sources.items()
    source.keep_connected = asyncio.Event().wait
    (changed := deepcopy(config)).named("area-0").streams[0].stations.append(1)
    async with AsyncExitStack() as stack:
        for node in (splitter, area):
            stack.callback(asyncio.create_task(node.run()).cancel)
        await until(lambda: splitter._links)
        for second in range(2):
            run = run_of(CONFIG, frames(CONFIG, second, second + 1))
            source.keep([msgspec.structs.replace(run, stretch=9, doubts=bytes([1] * 4))], [])
            splitter._pass_on(source)
            for context in contexts:
                context.adopt(changed)
        source.keep([], [Ruling(9, (ORIGIN_S, ORIGIN_S + 1), b"", bytes([0, 3, 0, 0]), True)])
        await until(lambda: area.shared[name].rulings)
    assert [list(run.doubts) for run in ruled(*area.shared[name].take())] == [[3, 0], [0, 3, 0]]
    assert not splitter._parts


async def test_streams_come_and_go_while_the_others_stay_connected():
    device, udp_port = Device(CONFIG), free_port()
    async with device.on_tcp() as port, reading({"port": port}) as reader:
        await until(lambda: Command.START in device.commands)
        first = Stream(host="127.0.0.1", port=port, idcode=7)
        second = Stream(host="127.0.0.1", port=udp_port, idcode=7, transport="udp-listen")
        reader.follow([first, second])
        await until(lambda: reader._links[1]._port)
        listening = reader._links[1]._port.socket
        reader.follow([first])
        await until(lambda: listening.fileno() < 0)
        device.send(frames(CONFIG, 0, 1))
        assert await drained(reader, 30) and device.connections == 1 and reader.problems() == []


@pytest.mark.parametrize("is_stopped", [False, True])
async def test_js45_yr1_frames_that_are_not_due_yet_outlast_the_splitter(
    tmp_path, monkeypatch, is_stopped
):
    monkeypatch.setattr("swingwatch.nodes.splitter.STALL_S", 60)
    device, held = Device(CONFIG), frames(CONFIG, 0.7, 1)
    async with device.on_tcp() as port, AsyncExitStack() as stack:
        install_local(tmp_path, config := laid_out({"stations": [1]}, port=port))
        context = NodeContext(tmp_path, config, "splitter-0")
        context.locker = locker = Locker()
        stack.callback(locker.close)
        area = AreaStreams(NodeContext(tmp_path, config, "area-0"))
        for node in area, Splitter(context):
            stack.push_async_callback(asyncio.wait, [task := asyncio.create_task(node.run())])
            stack.callback(task.cancel)
        await until(lambda: Command.START in device.commands)
        await until(lambda: "not connected yet" in area.problems()[0])
        device.send(frames(CONFIG, 0, 0.7))
        await drained(area, 21)
        device.send(held)
        if is_stopped:
            task.cancel()
            assert await drained(area, 9)
        else:
            await asyncio.sleep(0.1)
            runs = area.drain(ORIGIN_S + 1) + Connections(locker).left
            # The locker also repeats the last reads, which the area would leave out.
            assert len({t for run in runs for t in run.times_s if t >= ORIGIN_S + 0.69}) == 9


async def test_an_area_that_dials_its_splitter_again_misses_no_frame(tmp_path):
    """ZX1."""
    device = Device(CONFIG)
    async with device.on_tcp() as port, AsyncExitStack() as stack:
        install_local(tmp_path, config := laid_out({"stations": [1]}, port=port))
        area = AreaStreams(NodeContext(tmp_path, config, "area-0"))
        splitter = Splitter(NodeContext(tmp_path, config, "splitter-0"))
        for node in area, splitter:
            stack.push_async_callback(asyncio.wait, [task := asyncio.create_task(node.run())])
            stack.callback(task.cancel)
        await until(lambda: Command.START in device.commands)
        await until(lambda: "not connected yet" in area.problems()[0])
        device.send(frames(CONFIG, 0, 1))
        await drained(area, 30)
        (old := splitter._links["area-0"]).close()  # as when its key is revoked
        device.send(frames(CONFIG, 1, 3))
        await until(lambda: splitter._links.get("area-0", old) is not old)
        await asyncio.sleep(0.2)
        assert not area.left
        assert await drained(area, 60)
