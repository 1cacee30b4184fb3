"""Counts the alarms on recordings of a mains socket, where nothing is known to call for any.

docs/accuracy.md says where the recordings behind its figures are."""

import argparse
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from scipy.io import wavfile
from scipy.signal import periodogram, resample_poly

import swingwatch
from swingwatch.arrays import Floats
from swingwatch.errors import UserError
from swingwatch.offline import analysis as planning

RATE = 25
CLEAN_DB = 25  # of the mains over the noise beside it. A microphone's hum is far below


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, help="of WAV files of a 50 or 60 Hz voltage")
    parser.add_argument("--ambient-every", type=int, default=60, help="seconds; a cluster has 8")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))


def run(options: argparse.Namespace) -> int:
    if not (paths := sorted(options.folder.glob("*.wav"))):
        raise UserError(f"{options.folder} holds no WAV file")
    with ProcessPoolExecutor(options.jobs, None, _pace, (options.ambient_every,)) as pool:
        hours, events, alarms, emergencies = np.sum(list(pool.map(_count, paths)), axis=0)
    print(
        f"{hours:.1f} h, {events:.0f} events, {alarms:.0f} alarms,"
        f" of which {emergencies:.0f} emergencies"
    )
    return 0


def _pace(every_s: int) -> None:
    planning.AMBIENT_EVERY_S = every_s


def _frequency_hz(path: Path) -> Floats | None:
    """None if it is no clean recording of the mains."""
    wave_rate, volts = wavfile.read(path)
    bins_hz, powers = periodogram(volts, wave_rate)
    nominal_hz = max((50, 60), key=lambda hz: powers[abs(bins_hz - hz) < 1.5].sum())
    off_hz = abs(bins_hz - nominal_hz)
    mains, beside = powers[off_hz < 1.5].sum(), powers[(off_hz > 3) & (off_hz < 10)].sum()
    if 10 * np.log10(mains / beside) < CLEAN_DB:
        return None
    shifted = volts * np.exp(-2j * np.pi * nominal_hz * np.arange(len(volts)) / wave_rate)
    phasors = resample_poly(shifted, RATE, wave_rate, window=("kaiser", 10))[RATE:-RATE]
    return np.asarray(nominal_hz + np.diff(np.unwrap(np.angle(phasors))) * RATE / (2 * np.pi))


def _count(path: Path) -> tuple[float, int, int, int]:
    if (hz := _frequency_hz(path)) is None:
        print(f"{path.name} is left out, as it is no clean recording of the mains", flush=True)
        return 0, 0, 0, 0
    analysis = swingwatch.analyze(hz[None], rate=RATE)
    rises = [each for each in analysis.alarms if each.event in ("raised", "escalated")]
    for each in rises:
        print(f"{path.name} at {each.at:.0f} s, {each.alarm.level}: {each.alarm.text}", flush=True)
    alarms = {each.alarm.id for each in rises}
    emergencies = {each.alarm.id for each in rises if each.alarm.level == "emergency"}
    return len(hz) / RATE / 3600, len(analysis.events), len(alarms), len(emergencies)
