"""Open bugs that the fixes of streams and readers left. Most tests first try a clean input."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace
from support.forms import STATIONS, SWING_HZ, T, analyze, assert_ringdown, ringdown, stamps, times
from support.forms import wide as wide_csv
from support.forms import write_csv as csv
from support.pmu import Device, configuration, drained, frames, reading, until

from swingwatch.phasor.codec.configuration import Component, Phasor, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.codec.framing import Command, FrameSplitter, Kind, kind_of
from swingwatch.phasor.decoder import StreamDecoder

COUNT, WIDE = np.arange(len(T)), dict(zip(STATIONS, 60 + SWING_HZ, strict=True))


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=False)


def rows_of(columns, rows):
    return {name: np.asarray(values)[rows] for name, values in columns.items()}


@known("IN34: one lost request leaves a stream on CFG-2, and on the wrong phasor")
async def test_in34_a_stream_returns_to_cfg3_after_a_lost_request():
    phasors = Phasor("CH1", component=Component.ZERO), Phasor("CH2", component=Component.POSITIVE)
    both = Command.SEND_CFG2, Command.SEND_CFG3
    device = Device(configuration(1, phasors=phasors), both)
    async with device.on_udp() as port, reading({"port": port, "transport": "udp"}) as reader:
        async with asyncio.timeout(15):
            await until(lambda: Command.START in device.commands)
            changed = replace(device.config.stations[0], change_count=2)
            device.config = replace(device.config, stations=(changed,))
            for step in range(16):  # the bit is up for the first second
                if step == 4:
                    device.answers, device.commands = both[:1], []
                elif Command.SEND_CFG3 in device.commands:
                    device.answers = both
                device.send(
                    frames(device.config, step / 4, (step + 1) / 4, status=BIT * (step < 4))
                )
                await asyncio.sleep(0.25)
            runs = await drained(reader, 1)
    assert kind_of(runs[-1].configuration) == Kind.CFG3


@known("IN35: a burst of late datagrams, or two wrong stamps, blind a udp-listen stream")
@pytest.mark.parametrize("strays", [[(10, 15)], [(-3600, -3599.9), (-60, -59.9)]])
def test_in35_several_stray_frames_are_no_gap(strays):
    config = configuration(rate=10)
    for spans in ([], strays):
        decoder = StreamDecoder(heeds_gaps=True, is_asked=False)
        late = b"".join(frames(config, *span) for span in spans)
        sent = encode_configuration(config) + frames(config, 0, 22) + late + frames(config, 22, 30)
        decoder.feed(FrameSplitter().feed(sent))
        assert decoder.held_frames == 0


@pytest.mark.slow
@known("IN36: a breaker's state is taken for the name of a station")
def test_in36_two_rows_at_a_switching(tmp_path):
    for twice in ([750], [0, 750]):
        rows = np.sort(np.r_[COUNT, twice])
        is_closed = np.arange(len(rows)) <= np.flatnonzero(rows == 750)[0]
        columns = {"time": T[rows], "Breaker": is_closed * 1} | rows_of(WIDE, rows)
        assert_ringdown(analyze(csv(tmp_path / "a.csv", columns)))


@pytest.mark.slow
@known("IN37: stations with letters are still dropped beside PMU F")
@pytest.mark.parametrize("letters", ["ABCDEF", "ABSUWF"])
def test_in37_stations_beside_pmu_f(tmp_path, letters):
    hz = 60 + SWING_HZ
    # F is in an island, or near the mode's node.
    hz[-1] = hz[-1] + 0.1 if "E" in letters else 60 + 0.1 * SWING_HZ[-1]
    for ends in ("123456", letters):
        path = wide_csv(tmp_path / "a.csv", [f"PMU {end}" for end in ends], hz=hz)
        assert analyze(path).areas == len(ends)


@pytest.mark.slow
@known("IN38: the true --rate 60 is refused if times have two decimals and a row is absent")
def test_in38_sixty_rows_a_second_with_two_decimals(tmp_path):
    t = times(rate=60)
    columns = {"time": t.round(2)} | dict(zip(STATIONS, 60 + ringdown(t, 6), strict=True))
    for rows in (t >= 0, t != 2):
        assert_ringdown(analyze(csv(tmp_path / "a.csv", rows_of(columns, rows)), "--rate", 60))


@pytest.mark.slow
@known("IN39: a column of whole numbers gets a wide table with rounded stamps refused")
def test_in39_a_heartbeat_names_no_station(tmp_path):
    columns = {"time": [stamp[:19] for stamp in stamps(T)]} | WIDE
    for more in ({}, {"Heartbeat": COUNT // 15 % 2}):
        assert_ringdown(analyze(csv(tmp_path / "a.csv", columns | more)))


@pytest.mark.slow
@known("IN40: numbered rows that come newest first are read backwards")
def test_in40_sample_numbers_that_fall(tmp_path):
    for rows in (COUNT, COUNT[::-1]):
        path = csv(tmp_path / "a.csv", rows_of({"sample": COUNT} | WIDE, rows))
        assert_ringdown(analyze(path, "--rate", 30))


@pytest.mark.slow
@known("IN41: --rate is ignored if dates add up a rounded step")
def test_in41_dates_that_add_up_a_rounded_step(tmp_path):
    for time in (COUNT * 0.03, stamps(COUNT * 0.03)):
        found = analyze(wide_csv(tmp_path / "a.csv", time=time), "--rate", 30)
        if not isinstance(time, list) or "--rate" not in found.said:  # a refusal will do
            assert_ringdown(found)
