"""Open bugs in how powers and their stations are read."""

import numpy as np
from support.forms import SOURCE, T, metered
from support.known import xfail_always

from swingwatch.offline.study import Options, Study

ASH = metered(SOURCE)


def read(columns):
    return Study([{"time": T} | columns], Options()).recording


def size_at(values, hz):
    values = np.nan_to_num(values)
    return 2 * abs(np.mean(values * np.exp(2j * np.pi * hz * T[: len(values)])))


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
