import asyncio
import time
from contextlib import asynccontextmanager

import numpy as np
import pytest
from msgspec.structs import replace

from swingwatch.arrays import RATE_HZ
from swingwatch.config import Stream
from swingwatch.errors import UserError
from swingwatch.estimator.area.energy_flow import energy_flows
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.net.addresses import free_port
from swingwatch.nodes.sensors import MAX_CLIENTS_PER_AREA, SensorServer
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import encode_configuration
from swingwatch.phasor.codec.framing import Command, FrameSplitter, encode_command
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.recording import open_recording
from swingwatch.phasor.streams import StreamReader
from swingwatch.simulator.outbox import Outbox
from swingwatch.simulator.scenario import LinkFault, Scenario, SensorFault, load_scenario
from swingwatch.simulator.setup import load_simulation, save_simulation

ORIGIN_S = 1_800_000_000


def simulation_in(root, scenario, origin_s=ORIGIN_S):
    save_simulation(root, scenario, 20, 1, origin_s)
    return load_simulation(root)


@asynccontextmanager
async def serving(simulation):
    port = free_port()
    task = asyncio.create_task(SensorServer(simulation).serve("127.0.0.1", port))
    await asyncio.sleep(0)
    try:
        yield port
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


async def connected(port):
    while True:
        try:
            return await asyncio.open_connection("127.0.0.1", port)
        except ConnectionRefusedError:
            await asyncio.sleep(0.01)


def departures(simulation, area, first_tick, ticks):
    """(tick at which it leaves, tick of its timestamp) for each frame."""
    outbox, layout, left = Outbox(simulation, area, first_tick), simulation.layout(area), []
    for tick in range(first_tick, first_tick + ticks):
        while outbox.ready_until <= tick:
            outbox.prepare_block()
        stamps_s = layout.times_s(outbox.take(tick)) - simulation.origin_s
        left += [(tick, round(stamp_s * RATE_HZ)) for stamp_s in stamps_s]
    return left


@pytest.mark.slow
async def test_an_area_receives_what_a_checker_recomputes(tmp_path):
    faults = [SensorFault(kind="flagged", areas=[3])]
    scenario = replace(load_scenario("default"), sensor_faults=faults)
    simulation = simulation_in(tmp_path, scenario, time.time() - 7200)
    runs, buffer = [], SampleBuffer(60)
    async with serving(simulation) as port, asyncio.timeout(60):
        reader = StreamReader([Stream(host="127.0.0.1", port=port, idcode=4)])
        reading = asyncio.create_task(reader.run())
        while sum(len(run.times_s) for run in runs) < 45:
            await asyncio.sleep(0.02)
            runs += reader.drain(time.time())
        reading.cancel()
    for run in runs:
        buffer.add(run)
        assert max(run.times_s) <= run.arrival_s + 1e-3
    from_s, to_s = runs[0].times_s[0] - 0.01, runs[-1].times_s[-1] + 0.01
    checker = load_simulation(tmp_path)
    assert b"".join(run.frames for run in runs) == checker.frames(3, from_s, to_s)
    expected = checker.world.samples(3, from_s - checker.origin_s, to_s - checker.origin_s)
    np.testing.assert_allclose(buffer.samples(from_s, to_s), expected, rtol=0, atol=1e-7)
    true = checker.world.terminals(3, from_s - checker.origin_s, to_s - checker.origin_s)
    read = buffer.terminals(from_s, to_s)
    assert read.names == true.names and np.isnan(read.mw[0]).all()  # the flagged sensor's line
    for quantity in ("mw", "mvar", "voltage_kv", "angle_rad"):
        np.testing.assert_allclose(
            getattr(read, quantity)[1:], getattr(true, quantity)[1:], rtol=0, atol=1e-3
        )


async def test_junk_and_unknown_areas_do_not_stop_the_server(tmp_path):
    simulation = simulation_in(tmp_path, Scenario(), time.time())
    async with serving(simulation) as port, asyncio.timeout(60):
        incoming, outgoing = await connected(port)
        commands = [encode_command(idcode, Command.START) for idcode in (0, 21, 2)]
        outgoing.write(b"GET / HTTP/1.1\r\n\r\n" + b"".join(commands))
        frame = await incoming.readexactly(simulation.layout(1).frame_bytes)
        outgoing.close()
    assert FrameSplitter().feed(frame) == [frame]
    assert int.from_bytes(frame[4:6]) == 2


async def test_connections_that_ask_for_nothing_do_not_keep_an_area_out(tmp_path):
    simulation = simulation_in(tmp_path, Scenario(), time.time())
    async with serving(simulation) as port, asyncio.timeout(60):
        places = MAX_CLIENTS_PER_AREA * len(simulation.stream_areas)
        links = [await connected(port) for _ in range(places + 1)]
        incoming, outgoing = links[-1]
        outgoing.write(encode_command(2, Command.START))
        assert await incoming.readexactly(simulation.layout(1).frame_bytes)
        assert await links[0][0].read() == b""
        for _, outgoing in links:
            outgoing.close()


def test_each_frame_leaves_at_its_own_timestamp_from_the_origin(tmp_path):
    left = departures(simulation_in(tmp_path, Scenario()), 0, -20, 320)
    assert left == [(tick, tick) for tick in range(300)]


@pytest.mark.parametrize(
    ("kind", "strength", "ticks_late"),
    [("late", 5, 150), ("clock_step", 9, -270), ("clock_step", -9, 270)],
)
def test_mistimed_frames_leave_when_the_fault_says(tmp_path, kind, strength, ticks_late):
    scenario = Scenario(link_faults=[LinkFault(kind=kind, strength=strength, areas=[0])])
    left = departures(simulation_in(tmp_path, scenario), 0, 1000, 200)
    assert left == [(tick, tick - ticks_late) for tick in range(1000, 1200)]


def test_lost_repeated_and_reordered_frames_match_the_world(tmp_path):
    faults = [
        LinkFault(kind=kind, strength=0.1, areas=[0]) for kind in ("loss", "repeat", "reorder")
    ]
    simulation = simulation_in(tmp_path, Scenario(link_faults=faults))
    stamps = [stamp for _, stamp in departures(simulation, 0, 0, 320) if stamp < 300]
    held = np.flatnonzero(np.isfinite(simulation.world.samples(0, 0, 10)[0]))
    assert sorted(set(stamps)) == held.tolist()
    assert len(held) < min(300, len(stamps))
    assert stamps != sorted(stamps)
    sent = simulation.frames(0, ORIGIN_S, ORIGIN_S + 10)
    assert len(sent) == len(held) * simulation.layout(0).frame_bytes


def test_a_recording_is_replayed_with_its_gaps_and_names(tmp_path):
    hz = 50 + np.random.default_rng(0).normal(0, 0.01, (3, 300))
    hz[:, 100:110] = np.nan
    np.savez(tmp_path / "grid.npz", freq_hz=hz, area_of_sensor=[7, 9, 9], rate=30)
    recording = open_recording([tmp_path / "grid.npz"])
    save_simulation(tmp_path, Scenario(), 2, 0, ORIGIN_S, recording)
    simulation = load_simulation(tmp_path)
    layout = simulation.layout(1)
    played = layout.decode(simulation.frames(1, ORIGIN_S - 5, ORIGIN_S + 100)).frequency_hz
    np.testing.assert_allclose(played, np.delete(hz[1:], np.s_[100:110], 1), rtol=0, atol=1e-5)
    station = layout.configuration.stations[0]
    assert (station.name, station.nominal_hz) == (recording.sensor_names(9)[0], 50)
    with pytest.raises(UserError, match="plays a recording"):
        _ = simulation.world


@pytest.mark.parametrize("rate", [50, 60, 120])
@pytest.mark.parametrize(
    ("column", "size", "field", "has_power"),
    [
        ("F", 0.1, "mhz", False),
        ("MW", 20, "mw", True),
        ("VM (kV)", 2, "voltage_pct", True),
        ("VM (kV)", 2, "voltage_pct", False),
    ],
)
def test_a_recordings_fast_swing_reaches_the_area(tmp_path, rate, column, size, field, has_power):
    times_s, rng = np.arange(28 * rate) / rate, np.random.default_rng(0)
    levels = {"F": 60, "VM (kV)": 200} | ({"MW": 110, "Mvar": 40} if has_power else {})
    columns = {name: rng.normal(level, level / 1e5, len(times_s)) for name, level in levels.items()}
    columns[column] += size * np.sin(2 * np.pi * 19 * times_s)
    head = "time" + "".join(f",North {name}" for name in columns)
    table = np.column_stack([times_s, *columns.values()])
    np.savetxt(tmp_path / "a.csv", table, "%.6f", ",", header=head, comments="")
    save_simulation(tmp_path, Scenario(), 1, 0, ORIGIN_S, open_recording([tmp_path / "a.csv"]))
    simulation, buffer, span = (
        load_simulation(tmp_path),
        SampleBuffer(60),
        (ORIGIN_S, ORIGIN_S + 28),
    )
    layout, frames = simulation.layout(0), simulation.frames(0, *span)
    configuration = encode_configuration(layout.configuration)
    buffer.add(RawRun("a", configuration, span[1], frames, layout.stamps_s(frames)))
    given = buffer.samples(*span), buffer.terminals(*span)
    (swing,) = Monitor().observe(span[1], *given, readings=buffer.readings(*span)).swings
    wanted = {"mhz": 100, "mw": 20, "voltage_pct": 1}[field]
    found = swing["hz"], swing["image_hz"], swing[field]
    assert found == pytest.approx((19, rate - 19, wanted), rel=0.02)


def played_and_recorded(tmp_path):
    recording = open_recording([tmp_path / "a.csv"])
    save_simulation(tmp_path, Scenario(), 1, 0, ORIGIN_S, recording)
    simulation, buffer = load_simulation(tmp_path), SampleBuffer(60)
    layout, frames = simulation.layout(0), simulation.frames(0, ORIGIN_S, ORIGIN_S + 20)
    configuration = encode_configuration(layout.configuration)
    buffer.add(RawRun("a", configuration, ORIGIN_S + 20, frames, layout.stamps_s(frames)))
    return buffer.terminals(ORIGIN_S, ORIGIN_S + 20), recording.terminals(0, 0, 20)


def test_a_recordings_voltages_and_currents_reach_the_area(tmp_path):
    times_s = np.arange(600) / RATE_HZ
    swing = np.sin(2 * np.pi * times_s)
    columns = [times_s, 60 + swing / 99, 200 + swing, 170 + 20 * times_s, 900 + 50 * swing]
    head = "Time" + ",North" * 5 + "\nT,F,VM,VA,IM,IA\nsec,Hz,kV,deg,A,deg"
    table = np.column_stack([*columns, 150 + 20 * times_s])
    np.savetxt(tmp_path / "a.csv", table, "%.5f", ",", header=head, comments="")
    played, recorded = played_and_recorded(tmp_path)
    assert played.names == recorded.names == ("North",)
    assert recorded.mw.min() > 400
    for quantity in ("mw", "mvar", "voltage_kv"):
        np.testing.assert_allclose(getattr(played, quantity), getattr(recorded, quantity), 1e-5)
    np.testing.assert_allclose(np.sin(played.angle_rad - recorded.angle_rad), 0, atol=1e-5)


@pytest.mark.parametrize("others", [{}, {"Mvar": 50}, {"VM (kV)": 200, "VA (deg)": 10}])
def test_in76_power_without_its_phasors_reaches_the_area(tmp_path, others):
    times_s = np.arange(600) / RATE_HZ
    hz, mw = (60 + np.sin(3 * times_s) / 99).round(3), np.where(times_s % 4 < 2, 110, -12)
    columns = {"F": hz, "MW": mw} | {name: level + hz - 60 for name, level in others.items()}
    head = "time" + "".join(f",North {name}" for name in columns)
    table = np.column_stack([times_s, *columns.values()])
    np.savetxt(tmp_path / "a.csv", table, "%.5f", ",", header=head, comments="")
    played, recorded = played_and_recorded(tmp_path)
    assert np.isfinite(recorded.mw).mean() > 0.9
    known = np.isfinite(recorded.mw)
    np.testing.assert_allclose(played.mw[known], recorded.mw[known], 1e-4)
    assert energy_flows(played, [0.25])[0].flows == ()  # a stand-in names no source


@pytest.mark.parametrize(
    "gone", [{"Mvar": np.nan}, {"VM (kV)": np.nan, "VA (deg)": np.nan}, {"VM (kV)": 0}], ids=str
)
def test_in81_power_whose_phasors_stop_reaches_the_area(tmp_path, gone):
    times_s = np.arange(600) / RATE_HZ
    wave = np.sin(3 * times_s)
    levels = {"F": 60, "MW": 110, "Mvar": 40, "VM (kV)": 200, "VA (deg)": 10}
    columns = {name: level + wave * (9 if name == "MW" else 0.01) for name, level in levels.items()}
    columns |= {name: np.where(times_s < 5, columns[name], value) for name, value in gone.items()}
    head = "time" + "".join(f",North {name}" for name in columns)
    table = np.column_stack([times_s, *columns.values()])
    np.savetxt(tmp_path / "a.csv", table, "%.6f", ",", header=head, comments="")
    played, _ = played_and_recorded(tmp_path)
    np.testing.assert_allclose(played.mw[0], columns["MW"][: played.mw.shape[1]], 1e-3)


def gappy_table(path, quantity, is_lost):
    times_s = np.arange(600) / RATE_HZ
    wave = np.sin(3 * times_s)
    columns = {
        "F": 60.02 + 0.01 * np.cos(3 * times_s),
        "MW": 110 + 9 * wave,
        "Mvar": 40 + 0.01 * wave,
        "VM (kV)": 200 + 0.01 * wave,
        "VA (deg)": (170 + 7.2 * times_s + 1.2 * wave + 180) % 360 - 180,
    }
    columns[quantity][is_lost(times_s)] = np.nan
    head = "time" + "".join(f",North {name}" for name in columns)
    table = np.column_stack([times_s, *columns.values()])
    np.savetxt(path, table, "%.6f", ",", header=head, comments="")


@pytest.mark.parametrize("piece_s", [600, 4])
@pytest.mark.parametrize(
    "is_lost", [lambda t: t % 2 > 1.5, lambda t: t > 5], ids=["now_and_then", "for_good"]
)
def test_cl56_lost_mvar_makes_no_steps(tmp_path, monkeypatch, is_lost, piece_s):
    monkeypatch.setattr("swingwatch.simulator.playback.UNPACK_S", piece_s)
    gappy_table(tmp_path / "a.csv", "Mvar", is_lost)
    played, recorded = played_and_recorded(tmp_path)
    np.testing.assert_allclose(played.mw, recorded.mw, atol=0.01)
    np.testing.assert_allclose(played.mvar, 40, atol=0.02)


@pytest.mark.parametrize("quantity", ["Mvar", "VM (kV)", "VA (deg)"])
def test_cl56_a_lost_second_costs_no_source(tmp_path, quantity):
    gappy_table(tmp_path / "a.csv", quantity, lambda t: (t > 2.5) & (t < 3.5))
    played, recorded = played_and_recorded(tmp_path)
    np.testing.assert_allclose(played.mw, recorded.mw, atol=0.01)
    (found,), (wanted,) = (energy_flows(own, [0.48])[0].flows for own in (played, recorded))
    assert found.mw_rad_s == pytest.approx(wanted.mw_rad_s, abs=0.01)


def test_a_grid_saved_without_its_lines_strengths_is_built_again(tmp_path):
    sent = simulation_in(tmp_path, Scenario()).frames(0, ORIGIN_S, ORIGIN_S + 1)
    with np.load(path := tmp_path / "simulation/grid.npz") as saved:
        arrays = {name: saved[name] for name in saved if name != "line_stiffness"}
    np.savez(path, **arrays)
    assert load_simulation(tmp_path).frames(0, ORIGIN_S, ORIGIN_S + 1) == sent
