"""Open bugs in how powers and their stations are read."""

import numpy as np
from support.forms import EPOCH, SOURCE, T, metered
from support.known import xfail_always

from swingwatch.offline.study import Options, Study
from swingwatch.phasor.codec.configuration import Configuration, Phasor, Station
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.track import Track

ASH, WAVE = metered(SOURCE), np.sin(2 * np.pi * 0.7 * T[:600])


def read(columns):
    return Study([{"time": T} | columns], Options()).recording


def size_at(values, hz):
    values = np.nan_to_num(values)
    return 2 * abs(np.mean(values * np.exp(2j * np.pi * hz * T[: len(values)])))


def unclear_mw(other_v, amperes):
    def layout(is_current):
        phasors = Phasor("NORTH V1"), Phasor("SOUTH V1", is_current), Phasor("TIE I1", True)
        return Layout(Configuration(1, (Station("ASH", 1, phasors=phasors),)))

    both = np.array([other_v + 0 * WAVE, amperes + 0 * WAVE])
    frames = layout(True).encode(
        EPOCH + T[:600], ASH["f"][:600], magnitude_v=133e3, currents=(abs(both), np.angle(both))
    )
    (track := Track(layout(False), 60)).add(frames)
    return track.power(EPOCH, EPOCH + 20)[0, 0]


@xfail_always(reason="VI3: another bus's voltage makes a swing of an unclear line's power")
def test_vi3_another_buss_voltage_makes_no_swing_of_power():
    assert size_at(unclear_mw(66e3 * (1 + 0.02 * WAVE), 1500), 0.7) < 1


@xfail_always(reason="VI4: an unclear line's reversing flow swings at twice its frequency")
def test_vi4_a_flow_that_reverses_keeps_its_frequency():
    assert size_at(unclear_mw(66e3, 200 * WAVE + 12j), 1.4) < 1


@xfail_always(reason="VI8: a power at a slower rate gains a false fast swing")
def test_vi8_a_slower_tag_gains_no_swing(tmp_path):
    mw = 300 + 40 * np.sin(2 * np.pi * 3.1 * T)
    rows = [(at, "Ash:Frequency", hz) for at, hz in zip(T, ASH["f"], strict=True)]
    rows += [(at, "Ash:MW", own) for at, own in zip(T[::3], mw[::3], strict=True)]
    lines = (f"{at:.4f},{tag},{value:.6f}" for at, tag, value in sorted(rows))
    (path := tmp_path / "a.csv").write_text("\n".join(["time,tag,value", *lines]))
    (found,) = Study([path], Options()).recording.readings(0, 10, 30)
    assert np.isnan(found.mw).any() or size_at(found.mw[0], 6.9) < 2


@xfail_always(reason="VI9: a station called (A) is taken for amperes")
def test_vi9_a_station_called_a_is_no_unit():
    columns = {f"Frequency ({name})": metered(at)["f"] for at, name in enumerate("ABC")}
    assert read(columns).sensor_count == 3
