"""Two PMUs, of which one is on a line that is switched out."""

import numpy as np
from scipy.signal import lfilter
from support.forms import EPOCH, T, write_csv

from swingwatch.phasor.codec.configuration import (
    FLOAT_FREQUENCY,
    FLOAT_PHASORS,
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout

NAMES, LIVE_V = ("Ash", "Oak"), 290_000
NOISE = np.random.default_rng(3).standard_normal((6, len(T)))
RIPPLE = 1 + 0.014 * np.sin(2 * np.pi * 11 * T)
# What is left of the voltage, and the deviation of the frequency's noise in Hz.
LEFT = {
    "tens of volts": (30 + 3 * NOISE[4], 0.5),
    "ripple": (1000 * RIPPLE + 3 * NOISE[4], 0.02),
    "noisy kilovolts": (12_000 + 200 * NOISE[4], 0.05),
}


def station(number):
    phasors = Phasor("V1"), Phasor("I1", True)
    own = FLOAT_PHASORS | FLOAT_FREQUENCY
    return Station(NAMES[number], number + 1, format=own, phasors=phasors)


def two_lines(left, from_s=0):
    """Hz and volts. The second line is switched out."""
    hz, volts = 60.01 + 5e-4 * NOISE[:2], LIVE_V + 30 * NOISE[2:4]
    left_v, noise_hz = LEFT[left] if isinstance(left, str) else left
    hz[1] += (from_s <= T) * noise_hz * lfilter([1, 0.5, -0.9, -0.6], 1.56, NOISE[5])
    volts[1] = np.where(from_s <= T, left_v, volts[1])
    return hz, volts


def encoded(numbers, hz, volts):
    configuration = Configuration(numbers[0] + 1, tuple(map(station, numbers)))
    angle_rad = np.broadcast_to(0.06 * T, hz[numbers].shape)
    currents = 500 + NOISE[numbers], angle_rad
    frames = Layout(configuration).encode(
        EPOCH + T, hz[numbers], angle_rad, volts[numbers], currents=currents
    )
    return configuration, frames


def written(folder, form, hz, volts):
    if form == "frames":
        configuration, frames = encoded([0, 1], hz, volts)
        (path := folder / "a.c37").write_bytes(encode_configuration(configuration) + frames)
        return path
    columns = {"time": EPOCH + T}
    for name, own_hz, own_v, noise in zip(NAMES, hz, volts, NOISE, strict=False):
        columns |= {f"{name} F": own_hz, f"{name} VM (V)": own_v, f"{name} MW": 300 + noise}
    return write_csv(folder / "a.csv", columns)
