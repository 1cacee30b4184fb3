"""Open bugs in channels that have far fewer rows than their station's frequency."""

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
