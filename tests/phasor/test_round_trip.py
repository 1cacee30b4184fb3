"""The same samples give the same swings live, in each format of a replay, and when played."""

import numpy as np
import pytest
from support.forms import EPOCH

from swingwatch.estimator.area.monitor import Monitor
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import (
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.export import FrameCopy, as_comtrade, as_csv
from swingwatch.phasor.raw import RawRun
from swingwatch.phasor.readers.frames import FrameStore
from swingwatch.phasor.readers.scratch import Scratch
from swingwatch.phasor.signal_map import parse_map
from swingwatch.simulator.dynamics import BLOCK_S
from swingwatch.simulator.playback import Playback, first_frames, unpack

START_S, SECONDS, SWING_FROM_S = EPOCH // BLOCK_S * BLOCK_S, 48, 30
SIZES = {"mhz": 40, "mw": 40, "mvar": 40, "voltage_pct": 2}


def run_of(configuration, times_s, hz, volts, mva):
    with np.errstate(invalid="ignore"):
        amperes = np.conj(mva / volts[: len(mva)]) / 3e-6
    currents, times_s = (abs(amperes), np.angle(amperes)), START_S + times_s
    frames = Layout(configuration).encode(
        times_s, hz, np.angle(volts), abs(volts), currents=currents
    )
    name, framed = str(configuration.idcode), encode_configuration(configuration)
    return RawRun(name, framed, START_S + SECONDS, frames, list(times_s))


def station(number, rate, rng, quantity=None, swing_hz=0):
    times_s = np.arange(SECONDS * rate) / rate
    wave = np.sin(2 * np.pi * swing_hz * (times_s - SWING_FROM_S).clip(0))
    mhz, mw, mvar, pct = (
        size * (wave * (name == quantity) + rng.normal(0, 0.005, (1, len(wave))))
        for name, size in SIZES.items()
    )
    hz = 0.01 + mhz / 1000
    volts = 133e3 * (1 + pct / 100) * np.exp(2j * np.pi * hz.cumsum(1) / rate)
    own = Station(f"BUS{number}", number, phasors=(Phasor("V1"), Phasor("I1", True)))
    mva = 300 + mw + 1j * (30 + mvar)
    return run_of(Configuration(number, (own,), rate), times_s, 60 + hz, volts, mva)


def swings(source, *area):
    monitor = Monitor()
    for end in START_S + 28, START_S + 30, START_S + 44:
        span = *area, end - 28, end
        given = source.samples(*span), source.terminals(*span)
        fit = monitor.observe(end, *given, readings=source.readings(*span))
    return fit.swings


def live(runs):
    buffer = SampleBuffer(SECONDS)
    for run in runs:
        buffer.add(run)
    return swings(buffer)


def replayed(runs, suffix, folder):
    store, copy = FrameStore(Scratch()), FrameCopy()
    for run in runs:
        store.add(run.stream, run.configuration, run.frames)
    frames = ((".c37", copy.encode(run)) for run in runs)
    for own, piece in {".c37": frames, ".csv": as_csv(store), ".cfg": as_comtrade(store)}[suffix]:
        with (folder / f"a{own}").open("ab") as file:
            file.write(piece)
    return Analyzer([folder / f"a{suffix}"], Options(map=parse_map("channel,area\n*,0"))).recording


def played(recording, folder):
    unpack(recording, folder)
    playback, runs = Playback(folder), []
    configuration = Configuration(1, playback.stations(0), rate := playback.rate(0))
    for block in range(SECONDS // BLOCK_S):
        volts, angle_rad, mva = playback.phasors(0, block)
        times_s = block * BLOCK_S + np.arange(BLOCK_S * rate) / rate
        values = times_s, playback.reported_hz(0, block), volts * np.exp(1j * angle_rad), mva
        sent = np.isfinite(playback.delivery(0, block).leaves_s).repeat(np.diff(first_frames(rate)))
        runs.append(run_of(configuration, *(own[..., sent] for own in values)))
    return live(runs)


@pytest.mark.slow
@pytest.mark.parametrize("quantity", SIZES)
@pytest.mark.parametrize("is_fast", [False, True])
@pytest.mark.parametrize(
    "rates", [(10,), (20,), (25,), (30,), (50,), (30, 60), (25, 50), (25, 60)], ids=str
)
def test_ct16_ct17_every_way_in_gives_the_same_swing(tmp_path, rates, is_fast, quantity):
    rng = np.random.default_rng([*rates, is_fast, *quantity.encode()])
    hz = rates[0] * rng.uniform(0.25, 0.38) if is_fast else rng.uniform(0.4, 1.5)
    runs = [station(1, rates[0], rng, quantity, hz), *(station(2, own, rng) for own in rates[1:])]
    (expected,) = live(runs)
    assert expected["hz"] == pytest.approx(hz, abs=0.05)
    found = {}
    for suffix in ".c37", ".csv", ".cfg":
        found[suffix] = swings(recording := replayed(runs, suffix, tmp_path), 0)
        found[f"played {suffix}"] = played(recording, tmp_path)
    for way, own in found.items():
        assert own["hz"].tolist() == pytest.approx([hz], abs=0.05), way
        assert own[quantity][0] == pytest.approx(expected[quantity], rel=0.1), way


@pytest.mark.parametrize(("tag", "quantity"), [("MW", "mw"), ("VM (kV)", "voltage_pct")])
@pytest.mark.parametrize(
    ("rate", "late_s", "hz"), [(10, 0, 3.1), (30, 0.016, 12), (60, 0, 21), (5, 0, 0.7), (15, 0, 6)]
)
def test_vi8_a_tag_with_its_own_times_has_its_own_swing(tmp_path, rate, late_s, hz, tag, quantity):
    rng, times_s = np.random.default_rng(0), late_s + np.arange(SECONDS * rate) / rate
    wave = np.sin(2 * np.pi * hz * (times_s - SWING_FROM_S).clip(0))
    values = 100 + SIZES[quantity] * (wave + rng.normal(0, 0.005, len(wave)))
    rows = [(at / 30, "Frequency", rng.normal(60, 3e-4)) for at in range(SECONDS * 30)]
    rows += [(at_s, tag, value) for at_s, value in zip(times_s, values, strict=True)]
    lines = (f"{START_S + at_s:.4f},Ash:{own},{value:.6f}" for at_s, own, value in sorted(rows))
    (path := tmp_path / "a.csv").write_text("\n".join(["time,tag,value", *lines]))
    found = swings(Analyzer([path], Options()).recording, 0)
    assert found["hz"].tolist() == pytest.approx([hz], abs=0.05)
    assert found[quantity][0] == pytest.approx(SIZES[quantity], rel=0.2)


def test_ct13_playback_keeps_measured_zeros(tmp_path):
    rng, times_s = np.random.default_rng(0), np.arange(SECONDS * 30) / 30
    mw = rng.normal(40, 0.1, len(times_s)) * ((times_s < SWING_FROM_S) | (times_s % 2 < 1))
    columns = {"time": START_S + times_s, "F": rng.normal(60, 3e-4, len(mw)), "MW": mw}
    recording = Analyzer([columns], Options(zeros="measured")).recording
    expected, found = swings(recording, 0), played(recording, tmp_path)
    assert found["mw"].max() == pytest.approx(expected["mw"].max(), rel=0.01)


@pytest.mark.parametrize(
    ("rates", "tags", "hz"),
    [
        ((30, 30, 10), "Mvar", 3.1),
        ((30, 30, 10), "Mvar", 0.7),
        ((30, 30, 10), "MW", 9.3),
        ((30, 30, 10), "MW Mvar", 3.1),
        ((30, 30, 1), "MW", 0.7),
        ((30, 30, 2), "MW", 0.7),
        ((30, 10, 30), "Mvar", 9.3),
        ((10, 30, 30), "MW", 9.3),
        ((10, 30, 10), "MW", 0.7),
        ((10, 10, 30), "Mvar", 9.3),
        ((10, 25, 25), "MW", 9.3),
    ],
    ids=str,
)
def test_xi7_xi8_mw_and_mvar_have_their_own_rates(tmp_path, rates, tags, hz):
    rng, rows = np.random.default_rng(0), []
    for own, rate in zip(["Frequency", "MW", "Mvar"], rates, strict=True):
        times_s = np.arange(SECONDS * rate) / rate
        wave = np.sin(2 * np.pi * hz * (times_s - SWING_FROM_S).clip(0)) * (own in tags)
        usual = (60, 3e-4) if own == "Frequency" else (100, 0.2)
        values = rng.normal(*usual, len(wave)) + 40 * wave
        rows += [(at_s, own, value) for at_s, value in zip(times_s, values, strict=True)]
    lines = (f"{START_S + at_s:.4f},Ash:{own},{value:.6f}" for at_s, own, value in sorted(rows))
    (path := tmp_path / "a.csv").write_text("\n".join(["time,tag,value", *lines]))
    found = swings(Analyzer([path], Options()).recording, 0)
    assert found["hz"].tolist() == pytest.approx([hz], abs=0.05)
    for quantity in tags.lower().split():
        assert found[quantity][0] == pytest.approx(40, rel=0.2)


def test_xi7_a_slow_mvar_does_not_narrow_the_watch_of_its_line(tmp_path):
    rng = np.random.default_rng(0)
    rows = [(at, "MW") for at in range(900)] + [(at, "Mvar") for at in range(0, 900, 3)]
    lines = (
        f"{START_S + at / 30:.4f},Ash:{tag},{rng.normal(100, 0.2)}" for at, tag in sorted(rows)
    )
    (path := tmp_path / "a.csv").write_text("\n".join(["time,tag,value", *lines]))
    source, span = Analyzer([path], Options()).recording, (0, START_S, START_S + 28)
    given = source.samples(*span), source.terminals(*span)
    assert Monitor().observe(span[2], *given, readings=source.readings(*span)).watch.up_to_hz > 10
