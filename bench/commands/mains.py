"""Counts the alarms on recordings of a mains socket, where nothing calls for any.

The manual's figures are for ENF-WHU-Dataset/H1_ref of the repository ghuawhu/ENF-WHU-Dataset."""

import argparse
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from scipy.io import wavfile
from scipy.signal import resample_poly

import swingwatch
from swingwatch.errors import UserError
from swingwatch.offline import analysis as planning

NOMINAL_HZ, RATE = 50, 25


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, help="of WAV files of a 50 Hz voltage")
    parser.add_argument("--ambient-every", type=int, default=60, help="seconds; a cluster has 8")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))


def run(options: argparse.Namespace) -> int:
    """The rules were settled on the first, third and so on of the files. The rest are apart."""
    if not (paths := sorted(options.folder.glob("*.wav"))):
        raise UserError(f"{options.folder} holds no WAV file")
    with ProcessPoolExecutor(options.jobs, None, _pace, (options.ambient_every,)) as pool:
        for name, half in (("odd", paths[::2]), ("even", paths[1::2])):
            hours, events, alarms, emergencies = np.sum(list(pool.map(_count, half)), axis=0)
            print(
                f"{name} files: {hours:.1f} h, {events:.0f} events, {alarms:.0f} alarms,"
                f" of which {emergencies:.0f} emergencies",
                flush=True,
            )
    return 0


def _pace(every_s: int) -> None:
    planning.AMBIENT_EVERY_S = every_s


def _count(path: Path) -> tuple[float, int, int, int]:
    wave_rate, volts = wavfile.read(path)
    shifted = volts * np.exp(-2j * np.pi * NOMINAL_HZ * np.arange(len(volts)) / wave_rate)
    phasors = resample_poly(shifted, RATE, wave_rate, window=("kaiser", 10))[RATE:-RATE]
    hz = NOMINAL_HZ + np.diff(np.unwrap(np.angle(phasors))) * RATE / (2 * np.pi)
    analysis = swingwatch.analyze(hz[None], rate=RATE)
    rises = [each for each in analysis.alarms if each.event in ("raised", "escalated")]
    for each in rises:
        print(f"{path.name} at {each.at:.0f} s, {each.alarm.level}: {each.alarm.text}", flush=True)
    alarms = {each.alarm.id for each in rises}
    emergencies = {each.alarm.id for each in rises if each.alarm.level == "emergency"}
    return len(hz) / RATE / 3600, len(analysis.events), len(alarms), len(emergencies)
