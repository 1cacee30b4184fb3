"""A window is never quiet, with all watched, while a station's second voltage swings."""

import numpy as np
import pytest
from support.forms import EPOCH, T

import swingwatch
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import (
    FLOAT_FREQUENCY,
    FLOAT_PHASORS,
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.framing import checksum
from swingwatch.phasor.raw import new_run

NOISE = np.random.default_rng(0).normal(0, 1, (3, len(T)))
HZ = 60 + 3e-4 * NOISE[0]


def voltages(level_kv, first_pct, second_pct, hz):
    wave = np.sin(2 * np.pi * hz * T) / 100
    return 130 * (1 + first_pct * wave + 2e-4 * NOISE[1]), level_kv * (
        1 + second_pct * wave + 2e-4 * NOISE[2]
    )


def run_of(first_kv, second_kv):
    phasors = Phasor("BUS1 V1"), Phasor("BUS2 V1")
    station = Station("Ash", 1, format=FLOAT_PHASORS | FLOAT_FREQUENCY, phasors=phasors)
    layout, frames = Layout(own := Configuration(1, (station,))), []
    for time_s, hz, *kv in zip(T, HZ, first_kv, second_kv, strict=True):
        blank = layout.encode([EPOCH + time_s], hz)
        body = blank[:16] + (1000 * np.array(kv)).astype(">c8").tobytes() + blank[-10:-2]
        frames.append(body + checksum(body).to_bytes(2))
    return new_run("a:1/1", encode_configuration(own), frames)


CASES = [
    ((130, 0, 0.5, 0.2), True),
    ((130, 0, 0.5, 1.3), True),
    ((66, 0, 0.5, 10), True),
    ((130, 0, 0, 1), False),
    ((130, 2, 2.5, 1.3), False),  # the first one shows that swing
    ((1, 0, 5, 1.3), False),  # an open line's
]


@pytest.mark.parametrize(("case", "is_unwatched"), CASES)
@pytest.mark.parametrize("form", ["table", "frames", "stream"])
def test_a_station_is_named_and_counted_while_its_second_voltage_moves_more(
    tmp_path, caplog, form, case, is_unwatched
):
    first_kv, second_kv = voltages(*case)
    run = run_of(first_kv, second_kv)
    if form == "stream":
        run.arrival_s = run.times_s[-1]
        (buffer := SampleBuffer(70)).add(run)
        count = len(buffer.readings(EPOCH + 30, EPOCH + 58)[0].lacking)
        said = "".join(buffer.quality().problems)
    else:
        (path := tmp_path / "a.c37").write_bytes(run.configuration + run.frames)
        table = {"time": EPOCH + T, "Ash:Frequency (Hz)": HZ}
        table |= {"Ash:Bus1:VoltageMag (kV)": first_kv, "Ash:Bus2:VoltageMag (kV)": second_kv}
        analysis = swingwatch.analyze(table if form == "table" else path, jobs=1)
        count, said = analysis.records[-1].unwatched_sensors, caplog.text
    assert count == is_unwatched and ("a second voltage moves more" in said) == is_unwatched
