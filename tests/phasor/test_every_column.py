"""Each column of a table is read as what it is, or is named to the user."""

import numpy as np
import pytest
from support.forms import SOURCE, T, metered, write_csv
from support.recordings import all_samples

from swingwatch.offline.study import Options, Study

ASH, BEECH = metered(SOURCE), metered(0)


def read(given, **options):
    return Study([given], Options(**options)).recording


def saved_map(folder, *lines):
    (path := folder / "map.csv").write_text("\n".join(lines))
    return path


def with_header(path, *rows):
    path.write_text("\n".join([*rows, *path.read_text().splitlines()[1:]]))
    return path


@pytest.mark.parametrize("order", ["vm va im ia", "im ia vm va"])
def test_ou15_a_currents_angle_is_no_sensor(tmp_path, order):
    keys, units = order.split(), {"vm": "V", "va": "deg", "im": "A", "ia": "deg"}
    path = with_header(
        write_csv(tmp_path / "a.csv", {"time": T} | {key: ASH[key] for key in keys}),
        "Time" + ",Ash" * 4,
        ",".join(["T", *map(str.upper, keys)]),
        ",".join(["sec", *map(units.get, keys)]),
    )
    recording, alone = read(path), read({"time": T, "Angle (deg)": ASH["va"]})
    assert recording.sensor_count == 1
    np.testing.assert_allclose(all_samples(recording, 0, 60), all_samples(alone, 0, 60))
    np.testing.assert_allclose(recording.terminals(0, 0, 60).mw, [ASH["mw"]], atol=0.5)


@pytest.mark.parametrize(
    ("heading", "in_a_second"),
    [
        ("Elapsed (ms)", 1e3),
        ("Offset [ms]", 1e3),
        ("x (us)", 1e6),
        ("Run (min)", 1 / 60),
        ("x", 1e3),
    ],
)
def test_ou16_a_rate_leaves_the_gaps_that_the_times_show(tmp_path, heading, in_a_second):
    kept = (np.random.default_rng(1).random(len(T)) > 0.08) | (T == 0)
    path = write_csv(tmp_path / "a.csv", {heading: T[kept] * in_a_second, "F": ASH["f"][kept]})
    clean = read({"time": T[kept], "F": ASH["f"][kept]})
    np.testing.assert_allclose(all_samples(read(path, rate=30), 0, 60), all_samples(clean, 0, 60))
