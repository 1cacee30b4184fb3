"""Open bugs in channels that have few rows, or gaps."""

import numpy as np
import pandas as pd
from support.forms import EPOCH, T
from support.known import xfail_always

import swingwatch


@xfail_always(reason="ZI3: a few slow rows still size a swing")
def test_zi3_a_slow_power_gives_the_true_size_or_none(tmp_path):
    wave = np.sin(2 * np.pi * 0.7 * T)
    noise = np.random.default_rng(0).normal(0, 1, (2, len(T)))
    hz, mw = 60 + 0.012 * wave + 3e-4 * noise[0], 300 + 40 * wave + 0.1 * noise[1]
    frequency = pd.DataFrame({"time": EPOCH + T, "tag": "Ash F", "value": hz})
    power = pd.DataFrame({"time": EPOCH + T, "tag": "Ash MW", "value": mw})[::30]
    pd.concat([frequency, power]).sort_values("time").to_csv(
        path := tmp_path / "a.csv", index=False
    )
    sizes = [n.amplitude_mw for own in swingwatch.analyze(path).records for n in own.notices]
    assert sizes and all(size is None or abs(size - 40) < 8 for size in sizes)


@xfail_always(reason="ZI5: short gaps raise the least swing in voltage that can be seen")
def test_zi5_a_few_absent_seconds_hide_no_swing_in_voltage():
    noise = np.random.default_rng(0).normal(0, 1, (2, len(T)))
    kv = 133 * (1 + 0.03 * np.sin(2 * np.pi * 0.7 * T)) + 0.003 * noise[1]
    hz = 60 + 3e-4 * noise[0]
    columns = {"time": EPOCH + T, "Ash Frequency (Hz)": hz, "Ash Voltage (kV)": kv}
    kept = {name: values[T // 1 % 8 != 3] for name, values in columns.items()}
    assert any(own.notices for own in swingwatch.analyze(kept).records)
