import asyncio
import math
import re
import shutil
import struct
import subprocess
import time
from contextlib import asynccontextmanager, suppress

import msgspec
import pytest
from support.gateway import PATIENCE_S, gateway_rig, is_listening, until
from support.recordings import capture, save, udp_segments
from support.records import mode, notice, record

from swingwatch.alarms.alarm import Alarm
from swingwatch.config import C37Output, NamedMode
from swingwatch.gateway.outputs.c37 import MAX_CLIENTS, ResultFrames, ResultServer
from swingwatch.gateway.outputs.points import ALARM_BITS, Snapshot
from swingwatch.net.addresses import free_port
from swingwatch.phasor.codec.configuration import decode_configuration, encode_configuration
from swingwatch.phasor.codec.framing import Command, Kind, body_of, checksum, encode_command

NORTH = NamedMode(name="North", from_hz=0.6, to_hz=0.8)
END = 1_800_000_000


def stations_in(configuration, frame):
    """{station: {channel: value}}, or None for one that is marked invalid."""
    body, found = body_of(frame), {}
    for station in configuration.stations:
        layout = struct.Struct(f">H{2 + len(station.analogs)}f{station.digital_words}H")
        (status, hz, _, *values), body = layout.unpack_from(body), body[layout.size :]
        assert hz == 0 and status in (0, 0x8000)
        if status:
            assert all(map(math.isnan, values[: len(station.analogs)]))
        found[station.name] = None if status else dict(zip(station.analogs, values, strict=False))
        if station.digital_words:
            found["bits"] = {name for bit, name in enumerate(ALARM_BITS) if values[-1] >> bit & 1}
    return found


class Historian:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    async def frame(self):
        async with asyncio.timeout(PATIENCE_S):
            head = await self.reader.readexactly(4)
            frame = head + await self.reader.readexactly(int.from_bytes(head[2:]) - 4)
        assert checksum(frame) == 0
        return frame

    async def start(self):
        self.writer.write(encode_command(1, Command.START) + encode_command(1, Command.SEND_CFG2))
        while (frame := await self.frame())[1] >> 4 != Kind.CFG2:
            pass
        self.configuration = decode_configuration(frame)

    async def reading(self, rig):
        """The rig's clock stands still, so each step of it brings one frame."""
        rig.now_s += 0.1
        while True:
            second, fraction = struct.unpack_from(">II", frame := await self.frame(), 6)
            if rig.now_s - second - fraction / 1e6 < 0.1:
                return stations_in(self.configuration, frame)

    async def is_dropped(self):
        with suppress(ConnectionError):
            async with asyncio.timeout(PATIENCE_S):
                await self.reader.read()
        return True


@asynccontextmanager
async def serving(root):
    output, clients = C37Output(port=free_port()), []

    async def connect():
        clients.append(Historian(*await asyncio.open_connection("127.0.0.1", output.port)))
        return clients[-1]

    async with gateway_rig(root, c37=output, modes=[NORTH]) as rig:
        await rig.start(0)
        await until(lambda: is_listening(output.port))
        try:
            yield rig, connect
        finally:
            for client in clients:
                client.writer.close()


async def test_a_refusal_an_overdue_and_a_late_window_are_invalid_and_never_the_last_value(
    tmp_path,
):
    async with serving(tmp_path) as (rig, connect):
        await (historian := await connect()).start()

        async def after(*swings):
            rig.publish(*swings)
            await rig.settled()
            rig.now_s += 0.05
            return await historian.reading(rig)

        said = await after(mode(0.25, 6.5), mode(0.7, 9), mode(0.4, 0, kind="forced"))
        assert list(said["W LEAST DAMPED"].values()) == pytest.approx([0.25, 6.5, 5.9, 7.1, 10])
        assert said["W North"]["DAMPING_PCT"] == 9 and "ESTIMATE" in said["bits"]
        assert said["A North"] is None

        said = await after()
        assert said["W LEAST DAMPED"] is said["W North"] is said["SWING"] is None
        assert said["ALARMS"]["AGE_S"] < 1 and "QUIET" in said["bits"]
        assert said["N LEAST DAMPED"]["DAMPING_PCT"] == 6.5 and said["N North"]["AGE_S"] > 2

        assert (await after(mode()))["W LEAST DAMPED"]
        rig.now_s = rig.end + 5.55
        said = await historian.reading(rig)
        assert said["W LEAST DAMPED"] is said["ALARMS"] is None and "OVERDUE" in said["bits"]
        assert said["N LEAST DAMPED"] is None

        rig.gateways[0].feed.overdue()
        said = await after(mode())
        assert said["W LEAST DAMPED"] is None and "OVERDUE" in said["bits"]
        assert (await after(mode()))["W LEAST DAMPED"]


async def test_an_alarm_and_its_swing_arrive_while_the_window_is_refused(tmp_path):
    async with serving(tmp_path) as (rig, connect):
        await (historian := await connect()).start()
        rig.publish(
            notice(
                amplitude=30.0,
                amplitude_mw=60.0,
                source_areas=[1],
                amplitude_mvar=45,
                amplitude_voltage_pct=0.5,
            ),
            count=4,
        )
        await rig.settled()
        await until(rig.gateways[0].alarms.listed)
        rig.now_s += 0.05
        said = await historian.reading(rig)
    assert list(said["SWING"].values()) == pytest.approx([1.13, 30, 60, 1, 1])
    assert list(said["SWING VOLTAGE"].values()) == [45, 0.5]
    assert said["ALARMS"]["ALARM_LEVEL"] >= 2 and "UNACKNOWLEDGED" in said["bits"]
    assert said["W LEAST DAMPED"] is None


def test_a_confirmed_swing_has_the_size_that_liars_cannot_inflate():
    swing = notice(amplitude=900.0, amplitude_mw=5000.0, confirmed_mhz=8.0, confirmed_mw=20.0)
    frames = ResultFrames(C37Output(), [])
    frame = frames.frame(10 * END, Snapshot(record(END, swing), None, []))
    said = stations_in(frames.configuration, frame)["SWING"]
    assert (said["AMPLITUDE_MHZ"], said["AMPLITUDE_MW"], said["CONFIRMED"]) == (8, 20, 1)


async def test_clients_are_bounded_and_idle_or_flooding_ones_give_way(tmp_path):
    async with serving(tmp_path) as (rig, connect):
        (flooding := await connect()).writer.write(1000 * encode_command(1, Command.SEND_CFG2))
        assert await flooding.is_dropped()
        idle = await connect()
        for _ in range(MAX_CLIENTS):
            await (historian := await connect()).start()
        assert await idle.is_dropped() and await (await connect()).is_dropped()
        rig.now_s += 0.05
        assert await historian.reading(rig)


def test_it_stays_on_loopback_unless_others_are_allowed():
    closed, opened = (
        ResultServer(C37Output(allow=allow), [], float, None) for allow in ([], ["192.0.2.0/28"])
    )
    assert closed.listening_hosts("192.0.2.1") == ["127.0.0.1"] and not closed.allows("192.0.2.9")
    assert opened.listening_hosts("192.0.2.1") == ["192.0.2.1"]
    assert closed.listening_hosts("127.4.5.2") == ["127.4.5.2"]
    assert opened.listening_hosts("127.4.5.2") == ["127.4.5.2", "0.0.0.0"]
    assert opened.allows("192.0.2.9") and not opened.allows("192.0.2.16")
    with pytest.raises(msgspec.ValidationError, match="historian"):
        msgspec.convert({"allow": ["historian"]}, C37Output)


@pytest.mark.skipif(not shutil.which("tshark"), reason="tshark is not installed")
@pytest.mark.parametrize("kind", [Kind.CFG2, Kind.CFG3])
def test_tshark_reads_values_alarm_bits_and_invalid_data(tmp_path, kind):
    frames = ResultFrames(C37Output(), [])
    alarm = Alarm(id="1", kind="growing", level="alert", text="", raised_at=END, changed_at=END)
    snapshots = Snapshot(record(END, mode(0.25, 6.5)), None, [alarm]), Snapshot(None, None, [])
    sent = [frames.frame(10 * END + 3 + n, snapshot) for n, snapshot in enumerate(snapshots)]
    segments = udp_segments([encode_configuration(frames.configuration, kind), *sent])
    command = ["tshark", "-n", "-O", "synphasor", "-r", save(tmp_path / "a", capture(segments))]
    report = subprocess.run(command, capture_output=True, check=True, encoding="utf-8").stdout
    assert report.count("Checksum Status: Good") == 3 and "Malformed" not in report
    _, _, estimate, overdue = re.split(r"^Frame \d", report, flags=re.MULTILINE)
    assert "Fraction of second: 300" in estimate and "Digital status word #1: 0x001a" in estimate
    assert re.search(r'"MODE_HZ *", 0\.25', estimate)
    assert re.search(r'"DAMPING_PCT *", 6\.5', estimate)
    good = [part.count("Good measurement data") for part in (estimate, overdue)]
    assert good == [3, 0] and overdue.count("do not use") == 7


async def test_pc26_frames_say_when_their_time_is_not_reliable(tmp_path):
    async with serving(tmp_path) as (rig, connect):
        await (historian := await connect()).start()
        for is_known, quality in ((True, 0), (False, 0xF), (True, 0)):
            clock = rig.gateways[0].clock
            clock.__init__()
            if is_known:
                clock.report("coordinator-0", rig.now_s, rig.now_s - time.monotonic())
            rig.now_s = int(rig.now_s) + 1.01
            while int.from_bytes((frame := await historian.frame())[6:10]) < int(rig.now_s):
                pass
            assert frame[10] == quality


async def test_pc57_an_alarm_level_is_never_dated_by_a_window_that_is_not_judged(tmp_path):
    async with serving(tmp_path) as (rig, connect):
        await (historian := await connect()).start()
        rig.publish()
        await rig.settled()
        gateway = rig.gateways[0]
        async with gateway.alarms.log._writing:  # as during a slow write
            for _ in range(3):  # the judge stops at the second, which raises the alarm
                rig.publish(notice(amplitude=50))
                await until(lambda: gateway.feed.last_window_end == rig.end)
            rig.now_s += 0.05
            alarms = (await historian.reading(rig))["ALARMS"]
        assert alarms is None or alarms["ALARM_LEVEL"] > 0 or alarms["AGE_S"] > 2


def test_js37_the_c37_output_serves_only_the_addresses_that_it_lists():
    server = ResultServer(C37Output(port=4800, allow=["198.51.100.30"]), [], None, None)
    assert not server.allows("127.0.0.1")
