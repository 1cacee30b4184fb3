"""Small archives of a historian, around the turn of an hour, where a study's parts meet."""

import numpy as np
import pandas as pd

HOUR = 1_780_304_400  # 2026-06-01 09:00 UTC
RATE = 30
STATIONS = ("Ash", "Beech", "Cedar")


def table(from_s, to_s, stations=STATIONS, swing_s=(0, 0)):
    """Times count from HOUR. During `swing_s`, each station swings by 8 mHz at 0.7 Hz."""
    times_s = np.arange(from_s * RATE, to_s * RATE) / RATE
    is_on = (swing_s[0] <= times_s) & (times_s < swing_s[1])
    columns = {"Time": HOUR + times_s}
    for name in stations:
        noise = np.random.default_rng([HOUR + from_s, *name.encode()]).normal(0, 0.2, len(times_s))
        mhz = 8 * is_on * np.sin(2 * np.pi * 0.7 * times_s) + noise
        columns[f"{name} frequency (Hz)"] = 60 + mhz / 1000
    return pd.DataFrame(columns)


def write(path, *span, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    rows = table(*span, **options)
    if path.suffix == ".parquet":
        rows.to_parquet(path)
    else:
        rows.to_csv(path, index=False, float_format="%.6f")
    return path


def swinging(folder):
    """A swing across two files, of two formats, and across the hour. Names are not in order."""
    spans = {"z/late.csv": (-60, -10), "a/1.parquet": (-10, 20), "b.csv": (20, 70)}
    for name, span in spans.items():
        write(folder / name, *span, swing_s=(-30, 30))
    return folder
