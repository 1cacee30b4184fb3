"""Compares ways of bringing a stream to 30 samples a second, and of reading a coarse sensor."""

import argparse
from collections.abc import Callable

import numpy as np
from scipy import signal

from swingwatch.arrays import LEAD_S, RATE_HZ, WINDOW_S, Floats
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.model import DAMPING_PCT, HZ, poles_of
from swingwatch.phasor.frequency import in_absolute_hz
from swingwatch.signals.resampling import resample

SPAN_S = LEAD_S + WINDOW_S
OUTPUT_TIMES_S = np.arange(SPAN_S * RATE_HZ) / RATE_HZ
MODE_HZ, MODE_PCT = 0.5, 5.0


def _interpolated(values: Floats, rate: int) -> Floats:
    return np.interp(OUTPUT_TIMES_S, np.arange(len(values)) / rate, values)


def _causal(values: Floats, rate: int) -> Floats:
    if rate > RATE_HZ:
        values = signal.sosfilt(signal.butter(4, 5, fs=rate, output="sos"), values)
    return _interpolated(values, rate)


RESAMPLERS: dict[str, Callable[[Floats, int], Floats]] = {
    "linear interpolation": _interpolated,
    "causal low-pass, then interpolation": _causal,
    "polyphase, zeros past the end": lambda x, rate: signal.resample_poly(x, RATE_HZ, rate),
    "polyphase, reflected (the product)": lambda x, rate: resample(x[None], rate)[0],
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--trials", type=int, default=100, help="ringdowns of each size")


def run(options: argparse.Namespace) -> None:
    print("Worst error in % of a 1 Hz swing, inside the span / in its last half second.")
    print("Alias: what is left of a 29.5 Hz tone sampled 120 times a second.\n")
    print("| Method | 10/s | 50/s | 120/s | Alias, % |\n" + "|---" * 5 + "|")
    for name, method in RESAMPLERS.items():
        errors = " | ".join(_errors(method, rate) for rate in (10, 50, 120))
        alias = method(np.cos(2 * np.pi * 29.5 * np.arange(SPAN_S * 120) / 120), 120)
        print(f"| {name} | {errors} | {100 * np.abs(alias[RATE_HZ:-RATE_HZ]).max():.3f} |")
    print("\nOne PMU with integer frames: windows within 1 point of the damping (rms error).\n")
    print("| Swing, mHz | From the frequency field | From the angle |\n" + "|---" * 3 + "|")
    for swing_mhz in (1, 2, 5, 20):
        scores = (_score(swing_mhz, by_angle, options.trials) for by_angle in (False, True))
        print(f"| {swing_mhz} | {' | '.join(scores)} |")


def _errors(method: Callable[[Floats, int], Floats], rate: int) -> str:
    inside = last = 0.0
    for phase in np.linspace(0, np.pi, 8):
        swing = np.cos(2 * np.pi * np.arange(SPAN_S * rate) / rate + phase)
        errors = 100 * np.abs(method(swing, rate) - np.cos(2 * np.pi * OUTPUT_TIMES_S + phase))
        inside, last = max(inside, errors[RATE_HZ:-RATE_HZ].max()), max(last, errors[-15:].max())
    return f"{inside:.2f} / {last:.1f}"


def _score(swing_mhz: float, by_angle: bool, trials: int) -> str:
    [pole] = poles_of(np.array([MODE_HZ]), np.array([MODE_PCT]))
    errors_pct = []
    for random in map(np.random.default_rng, range(trials)):
        offset_hz, phase = random.uniform(-0.02, 0.02), random.uniform(0, 2 * np.pi)
        swing = swing_mhz / 1000 * np.exp(pole * (OUTPUT_TIMES_S - LEAD_S) + 1j * phase)
        angle_rad = 2 * np.pi * (offset_hz * OUTPUT_TIMES_S + (swing / pole).real)
        angle_rad += random.normal(0, 1e-4, len(angle_rad))
        frequency_hz = 60 + offset_hz + swing.real + random.normal(0, 1e-4, len(swing))
        angles = angle_rad.round(4)[None] if by_angle else None
        fit = fit_window(in_absolute_hz(frequency_hz.round(3)[None], angles, RATE_HZ))
        if fit is not None:
            near = fit.modes[np.abs(fit.modes[:, HZ] - MODE_HZ) < 0.02]
            errors_pct += (near[:1, DAMPING_PCT] - MODE_PCT).tolist()
    errors = np.abs(errors_pct)
    rms = f" ({np.sqrt(np.mean(errors**2)):.2f})" if len(errors) else ""
    return f"{(errors <= 1).sum()} of {trials}{rms}"
