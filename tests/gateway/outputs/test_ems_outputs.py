import asyncio
import socket
import sys
from contextlib import ExitStack, asynccontextmanager, suppress
from functools import partial

import c104
import msgspec
import pytest
from support.gateway import gateway_rig, is_listening, until
from support.masters import (
    ADDRESS,
    ALARM_LEVEL,
    EACH_MODE,
    FIRST_NAMED,
    HEARTBEAT,
    SWING_HZ,
    dnp3_master,
    iec104_master,
    output,
)
from support.records import mode, notice
from support.waiting import wait_until

from swingwatch.config import NamedMode
from swingwatch.config.control_room import EmsOutput
from swingwatch.gateway.outputs.ems import MOST_MASTERS
from swingwatch.net.addresses import free_port

NORTH = NamedMode(name="North", from_hz=0.6, to_hz=0.8)
POINTS = FIRST_NAMED + EACH_MODE
MASTERS = {"dnp3": dnp3_master, "iec104": partial(iec104_master, count=POINTS)}


@asynccontextmanager
async def serving(root, protocol, modes=(NORTH,), **options):
    settings = {protocol: output(port := free_port(), **options)}
    async with gateway_rig(root, modes=list(modes), **settings) as rig:
        await rig.start(0)
        await until(lambda: is_listening(port))
        rig.publish(mode(0.7, 9), notice("growing", 1.1, 50), count=3)
        await rig.settled()
        yield rig, port


def is_hung_up(connection):
    with suppress(ConnectionError):
        return connection.recv(100) == b""
    return True


@pytest.mark.slow
@pytest.mark.parametrize("protocol", MASTERS)
async def test_a_master_reads_the_points_until_a_window_is_overdue(tmp_path, protocol):
    def read():
        with MASTERS[protocol](port) as master:
            points = wait_until(lambda: (said := master.points())[-1] is None and said)
            assert len(points) == POINTS and points[HEARTBEAT] == rig.end % 3600
            assert (points[ALARM_LEVEL], points[SWING_HZ]) == pytest.approx((3, 1.1))
            assert points[FIRST_NAMED:][:7] == pytest.approx([0.7, 9, 8.4, 9.6, 10, 0, 1])
            rig.now_s = rig.end + 2 + 3.6
            wait_until(lambda: master.points() == [None] * POINTS)

    async with serving(tmp_path, protocol) as (rig, port):
        await asyncio.to_thread(read)


async def test_dnp3_events_hold_no_old_value_and_controls_are_refused(tmp_path):
    def read():
        with dnp3_master(port) as master:
            assert master.values_of(master.read_analog_inputs(1, 2)) == {1: 3, 2: 1}
            assert not master.read_analog_inputs(1, 900)
            assert not master.direct_operate_binary(0, True)
            rig.now_s = rig.end + 2 + 3.6
            events = master.read_class(1).raw_response  # this master misreads timed events
            assert events[:4] == bytes([32, 3, 0x17, POINTS])
            assert set(events[5::12]) == {4}  # each one's flags are COMM_LOST alone

    async with serving(tmp_path, "dnp3") as (rig, port):
        await asyncio.to_thread(read)


async def test_dnp3_gives_more_points_than_fit_one_fragment(tmp_path):
    def read():
        with dnp3_master(port) as master:
            return master.points()

    async with serving(tmp_path, "dnp3", [NORTH] * 30) as (_, port):
        assert (await asyncio.to_thread(read))[FIRST_NAMED::EACH_MODE] == [0.7] * 30


@pytest.mark.slow
async def test_iec104_refuses_commands_and_other_stations_interrogations(tmp_path):
    def command():
        with iec104_master(port, POINTS) as master:
            switch = master.station.add_point(1, c104.Type.C_SC_NA_1)
            assert not switch.transmit(c104.Cot.ACTIVATION)
            assert not master.connection.clock_sync(ADDRESS)
            assert not master.connection.interrogation(ADDRESS + 1)
            assert master.connection.interrogation(ADDRESS)

    async with serving(tmp_path, "iec104") as (_, port):
        await asyncio.to_thread(command)


@pytest.mark.parametrize("protocol", MASTERS)
async def test_only_a_few_listed_masters_are_admitted(tmp_path, protocol):
    def connect():
        with ExitStack() as held:
            stranger, oldest, *_ = (
                held.enter_context(socket.create_connection(("127.0.0.1", port), 10, (host, 0)))
                for host in ["127.0.0.1"] + ["127.0.0.7"] * (MOST_MASTERS + 1)
            )
            return is_hung_up(stranger) and is_hung_up(oldest)

    async with serving(tmp_path, protocol, allow="127.0.0.7") as (_, port):
        with socket.create_connection(("127.0.0.1", port), 10) as alone:
            assert await asyncio.to_thread(is_hung_up, alone)
        assert await asyncio.to_thread(connect)


async def test_a_missing_library_and_a_busy_port_are_named(tmp_path, monkeypatch):
    monkeypatch.delitem(sys.modules, "swingwatch.gateway.outputs.dnp3", raising=False)
    monkeypatch.setitem(sys.modules, "py1815.session", None)
    with socket.create_server(("127.0.0.1", 0)) as busy:
        outputs = {"dnp3": output(free_port()), "iec104": output(busy.getsockname()[1])}
        async with gateway_rig(tmp_path, **outputs) as rig:
            await rig.start(0)
            for words in ("./run setup dnp3", "cannot listen on 127.0.0.1"):
                await until(lambda words=words: words in " ".join(rig.gateways[0].problems()))


@pytest.mark.parametrize(
    "wrong", [{"allow": []}, {"allow": ["ems"]}, {"listen": {"gateway-0": "10.1.2.5"}}]
)
def test_an_output_needs_its_addresses(wrong):
    right = {"listen": {"gateway-0": "10.1.2.5:2404"}, "allow": ["10.1.2.0/28"]}
    assert msgspec.convert(right, EmsOutput)
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(right | wrong, EmsOutput)


async def test_a_flood_of_iec104_test_frames_is_taken_in_small_turns(tmp_path):
    """Counted by what it answers between two turns of the event loop, which also sends records."""
    async with serving(tmp_path, "iec104") as (_, port):
        with socket.create_connection(("127.0.0.1", port)) as master:
            master.setblocking(False)
            sent, answered = master.send(bytes.fromhex("680443000000") * 5000), []
            while sum(answered) < sent - 6:
                await asyncio.sleep(0)
                with suppress(BlockingIOError):
                    answered.append(len(master.recv(1 << 20)))
    assert max(answered) < 5000 < sent
