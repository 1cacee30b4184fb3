"""Tables with a swing in one channel, at any rate, beside dead and noisy channels."""

import logging
from dataclasses import dataclass
from logging.handlers import BufferingHandler
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.signal import lfilter

import swingwatch
from swingwatch.errors import UserError

SECONDS, SWING_FROM_S, EPOCH = 70, 34, 1_700_000_040
SETTLED_S = 16  # after a swing begins, from when its size is judged
STATIONS = "Ash", "Elm", "Oak", "Yew"  # the last is switched out, and the one before is noisy
# Each quantity's heading, level, noise and planted size, and its field in a notice with its unit.
QUANTITIES = {
    "Freq (Hz)": (60.01, 3e-4, 0.03, "amplitude_mhz", 1000),
    "VM (kV)": (290, 0.03, 5.8, "amplitude_voltage_pct", 100 / 290),
    "MW": (300, 0.1, 30, "amplitude_mw", 1),
    "Mvar": (40, 0.1, 30, "amplitude_mvar", 1),
}


@dataclass
class Case:
    table: pd.DataFrame
    is_long: bool
    channel: str  # empty if nothing is planted
    hz: float
    words: str


def draw(seed: int, is_planted: bool = True) -> Case:
    rng = np.random.default_rng([83, seed])
    rate = int(rng.choice([10, 25, 30, 50, 60]))
    time_s = np.arange(SECONDS * rate) / rate
    columns = {}
    for station in STATIONS:
        for heading, (level, noise, *_) in QUANTITIES.items():
            loudness = noise * (5 if station == "Oak" else 1)
            columns[f"{station} {heading}"] = level + rng.normal(0, loudness, len(time_s))
    left_kv, share = 10 ** rng.uniform(-1.7, 0.5), 10 ** rng.uniform(-2.5, -1)
    errors = rng.normal(0, share, (4, len(time_s)))
    ripple = rng.uniform(0, 0.02) * np.sin(2 * np.pi * rng.uniform(0.3, 0.45 * rate) * time_s)
    columns["Yew VM (kV)"] = left_kv * (1 + ripple + errors[0])
    columns["Yew Freq (Hz)"] = 60.01 + 4 * lfilter([1, 0.5, -0.9, -0.6], 1, errors[1])
    columns["Yew MW"], columns["Yew Mvar"] = errors[2:]

    heading = str(rng.choice(list(QUANTITIES)))
    channel = f"{rng.choice(STATIONS[:2])} {heading}"
    every = int(rng.choice([n for n in range(1, rate + 1) if rate % n == 0]))
    fill = str(rng.choice(["blank", "held", "lines"]))
    hz = float(np.exp(rng.uniform(np.log(0.2), np.log(max(0.46 * rate / every, 2)))))
    if is_planted:
        wave = np.sin(2 * np.pi * hz * (time_s - SWING_FROM_S)) * (time_s > SWING_FROM_S)
        columns[channel] += QUANTITIES[heading][2] * wave
    table = pd.DataFrame(columns, index=pd.Index(EPOCH + time_s, name="time"))
    own = table[channel].where(np.arange(len(table)) % every == 0)
    table[channel] = {"blank": own, "held": own.ffill(), "lines": own.interpolate()}[fill]
    is_long = bool(rng.random() < 0.5)
    words = f"{hz:.2f} Hz in {channel}, {rate / every:g} values in {rate} rows, {fill}"
    return Case(table, is_long, channel * is_planted, hz, words + ", long" * is_long)


def verdict(case: Case, folder: Path) -> str:
    """`sized`, `named` or `calm` if the records are right, and otherwise what is wrong."""
    table = case.table
    if case.is_long:
        table = table.rename_axis(columns="tag").stack().dropna().rename("value").reset_index(1)
    table.to_csv(path := folder / "planted.csv", float_format="%.6f")
    (log := logging.getLogger("swingwatch")).addHandler(warnings := BufferingHandler(1000))
    try:
        analysis = swingwatch.analyze(path, jobs=1)
    except UserError as error:
        return f"refused: {error}"
    finally:
        log.removeHandler(warnings)
    if not case.channel:
        swings = [own.alarm.text for own in analysis.alarms if own.alarm.get("frequency_hz")]
        return f"false alarm: {swings[0]}" if swings else "calm"
    *_, size, field, unit = QUANTITIES[case.channel.partition(" ")[2]]
    records = [
        own for own in analysis.records if own.window.end >= EPOCH + SWING_FROM_S + SETTLED_S
    ]
    said = " ".join(
        each.getMessage() for each in warnings.buffer if "unwatched" in each.getMessage()
    )
    shares = [
        max(
            (
                (getattr(notice, field) or 0) / unit / size
                for notice in record.notices
                for hz in (notice.frequency_hz, notice.image_hz or 0)
                if abs(hz - case.hz) < 0.05 + 0.03 * case.hz
            ),
            default=0,
        )
        for record in records
    ]
    if all(abs(share - 1) <= 0.2 for share in shares):
        return "sized"
    area = STATIONS.index(case.channel.partition(" ")[0])
    is_counted = all(area in (*own.unwatched_areas, *own.silent) for own in records)
    if case.channel in said and is_counted:
        return "named"
    return f"read {min(shares):.2f} to {max(shares):.2f} of its size" + ", counted" * is_counted
