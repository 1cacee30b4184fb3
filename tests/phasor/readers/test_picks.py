"""What is found once for a minute of a table must give each window what its own search would."""

import numpy as np
import pandas as pd
import pytest

from swingwatch.phasor.readers.picks import Pick
from swingwatch.phasor.recording import open_recording

SECONDS, STATIONS = 200, 4
CHANNELS = {  # the level, the noise, and the decimals that may be kept
    "FREQ (Hz)": (60, 0.001, (2, 3, 6)),
    "V1 MAG (kV)": (200, 0.02, (1, 4)),
    "V1 ANG (deg)": (0.2, 0.05, (2, 5)),
    "I1 MAG (A)": (700, 0.5, (0, 3)),
    "I1 ANG (deg)": (-10, 0.05, (2, 5)),
}


def dirty_table(seed):
    """Gaps, fillers, held values, a dead line, a slower channel, flags and absent rows."""
    rng = np.random.default_rng(seed)
    rate = (30, 60, 25)[seed % 3]
    count = SECONDS * rate
    table = {"Time": 1_780_300_807 + np.arange(count) / rate}

    def stretch(*lengths):
        first = int(rng.integers(count))
        return slice(first, first + int(rng.choice(lengths)))

    for station in range(STATIONS):
        for name, (level, noise, decimals) in CHANNELS.items():
            own = rng.normal(level, noise, count).round(rng.choice(decimals))
            for _ in range(rng.integers(3)):
                at = stretch(1, 2, 5, rate, 3 * rate, 30 * rate)
                own[at] = rng.choice([np.nan, own[at.start], -1, 999.99, 59.0])
            table[f"PMU{station}.{name}"] = own
        table[f"PMU{station}.STAT"] = np.zeros(count, int)
    table["PMU0.STAT"][stretch(3, rate)] = 0x8000
    table["PMU1.V1 MAG (kV)"][stretch(40 * rate)] *= 0.005
    table["PMU2.FREQ (Hz)"][stretch(4, 2 * rate)] = 0
    table["PMU3.V1 MAG (kV)"][count // 2 + seed % 2 :: 2] = np.nan
    return pd.DataFrame(table).drop(range(count)[stretch(1, 3 * rate)])


def windows(path, area_map):
    recording = open_recording([path], area_map)
    for start_s in range(int(recording.start_s) - 20, int(recording.end_s), 3):
        for area in recording.area_ids:
            span = area, start_s, start_s + 28
            parts = filter(None, [recording.terminals(*span), *recording.readings(*span)])
            yield recording.samples(*span), [vars(own) for own in parts]


@pytest.mark.parametrize("seed", range(3))
def test_a_dirty_table_gives_the_windows_that_a_search_of_each_does(seed, tmp_path, monkeypatch):
    dirty_table(seed).to_parquet(path := tmp_path / "table.parquet")
    (area_map := tmp_path / "areas.csv").write_text("PMU0,a\nPMU1,a\nPMU2,b\nPMU3,c\n")
    spared, search = [], Pick.may_have_fillers

    def counted(pick, *span):
        spared.append(1 - len(odd := search(pick, *span)) / len(pick.rows))
        return odd

    monkeypatch.setattr(Pick, "may_have_fillers", counted)
    found = list(windows(path, area_map))
    assert 0.2 < np.mean(spared) < 0.95
    monkeypatch.setattr(Pick, "has_gaps", lambda *_: True)
    monkeypatch.setattr(Pick, "may_have_fillers", lambda pick, *_: [*range(len(pick.rows))])
    np.testing.assert_equal(found, list(windows(path, area_map)))
