"""Open bugs in channels that have few rows, or gaps."""

import numpy as np
from support.forms import EPOCH, T
from support.known import xfail_always

import swingwatch


@xfail_always(reason="ZI5: short gaps raise the least swing in voltage that can be seen")
def test_zi5_a_few_absent_seconds_hide_no_swing_in_voltage():
    noise = np.random.default_rng(0).normal(0, 1, (2, len(T)))
    kv = 133 * (1 + 0.03 * np.sin(2 * np.pi * 0.7 * T)) + 0.003 * noise[1]
    hz = 60 + 3e-4 * noise[0]
    columns = {"time": EPOCH + T, "Ash Frequency (Hz)": hz, "Ash Voltage (kV)": kv}
    kept = {name: values[T // 1 % 8 != 3] for name, values in columns.items()}
    assert any(own.notices for own in swingwatch.analyze(kept).records)
