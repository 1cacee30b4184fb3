"""Packing beside the entropy, on PMUs of 12 phasors whose noise is known, in each number format."""

import time
from collections.abc import Callable

import numpy as np
import zstandard
from scipy.special import entr, ndtr

from swingwatch.archive.batch import Batch, Contents, contents_of, make_batch
from swingwatch.archive.packing import byte_differences
from swingwatch.arrays import Floats
from swingwatch.phasor.codec.configuration import (
    ALL_FLOAT_POLAR,
    FLOAT_PHASORS,
    POLAR,
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import Kind, encode_frame
from swingwatch.phasor.raw import RawRun

RATE, SPAN_S, PHASORS, FIRST_S = 60, 36, 12, 1_800_000_000
NOISE = 1e-4  # of a phasor's size, and in radians
FORMATS = {
    "float, polar": ALL_FLOAT_POLAR,
    "float, rectangular": ALL_FLOAT_POLAR - POLAR,
    "integer, polar": POLAR,
    "integer, rectangular": 0,
}


def noisy_runs(form: int, pmus: int, seed: int) -> tuple[list[RawRun], float]:
    """A ringdown, 28 mHz off nominal, in runs of 2 s. And the entropy of its noise, in bytes."""
    rng, t = np.random.default_rng(seed), np.arange(RATE * SPAN_S) / RATE
    is_float, columns, bits = form & FLOAT_PHASORS, [], 0.0
    for _ in range(pmus):
        swing = rng.normal(0, 0.1) * np.exp(-0.14 * t) * np.sin(2 * np.pi * 0.31 * t)
        turned = swing + 2 * np.pi * t / SPAN_S
        channels: list[tuple[Floats, float]] = []  # each with its noise
        for place in range(PHASORS):
            size = rng.uniform(8000, 28000) * (1 + 0.5 * swing * (place >= 4))
            phasor = size * np.exp(1j * (turned + rng.uniform(0, 7)))
            per_rad = 1 if is_float else 1e4
            polar = [(size, NOISE * size[0]), (np.angle(phasor) * per_rad, NOISE * per_rad)]
            parts = [(part, NOISE * size[0]) for part in (phasor.real, phasor.imag)]
            channels += polar if form & POLAR else parts
        hz = np.gradient(turned, t) / (2 * np.pi)
        rocof = np.gradient(hz, t)
        channels += (
            [(60 + hz, 5e-4), (rocof, 0.02)] if is_float else [(1e3 * hz, 0.5), (100 * rocof, 2)]
        )
        channels += [(1500 * (1 + swing), 0.5)] * 2
        columns.append(np.zeros((len(t), 2), np.uint8))
        for clean, noise in channels:
            sent = clean + rng.normal(0, noise, len(t))
            sent = sent.astype(">f4") if is_float else np.rint(sent).astype(">i2")
            steps = np.spacing(np.abs(sent)).astype(float) if is_float else np.ones(len(t))
            bits += _entropy_bits(clean / steps, noise / steps)
            columns.append(sent.view(np.uint8).reshape(len(t), -1))
    phasors = tuple(Phasor(f"P{n}", is_current=n >= 4) for n in range(PHASORS))
    stations = tuple(
        Station(f"S{n}", n + 1, 60, form, phasors, ("MW", "MVAR")) for n in range(pmus)
    )
    configuration = encode_configuration(Configuration(1, stations, RATE))
    frames = [
        encode_frame(Kind.DATA, 1, row.tobytes(), FIRST_S + n // RATE, round(n % RATE * 1e6 / RATE))
        for n, row in enumerate(np.hstack(columns))
    ]
    cuts = (b"".join(frames[at : at + 2 * RATE]) for at in range(0, len(t), 2 * RATE))
    stamps_s = layout_of(configuration).stamps_s
    return [RawRun("pmus", configuration, 0, part, stamps_s(part)) for part in cuts], bits / 8


def _entropy_bits(clean: Floats, noise: Floats) -> float:
    """Of values with normal noise that are rounded to whole numbers."""
    if noise.min() > 2:
        return float(np.log2(noise * np.sqrt(2 * np.pi * np.e)).sum())
    edges = (np.arange(-12.5, 13)[:, None] - clean % 1) / noise
    return float(entr(np.diff(ndtr(edges), axis=0)).sum() / np.log(2))


def compare_codecs(seed: int) -> None:
    def batch(run: RawRun) -> Batch:
        return make_batch(0, 0, 1, [], Contents([run], []))

    codecs: dict[str, Callable[[RawRun], bytes]] = {
        "zstd 1": lambda run: zstandard.compress(run.frames, 1),
        "byte differences": lambda run: zstandard.compress(byte_differences(run), 1),
        "a batch": lambda run: batch(run).blob,
    }
    for title, form in FORMATS.items():
        runs, entropy_bytes = noisy_runs(form, pmus := 100, seed)
        raw_bytes, pmu_s = sum(len(run.frames) for run in runs), pmus * SPAN_S
        print(f"{title}: {raw_bytes / pmu_s:.0f} B/s a PMU, entropy {entropy_bytes / pmu_s:.0f}")
        for name, codec in codecs.items():
            codec(runs[0])
            started_s = time.thread_time()
            size = sum(len(codec(run)) for run in runs)
            rate = raw_bytes / (time.thread_time() - started_s) / 1e6
            print(
                f"  {name:18} {size / pmu_s:5.0f} {size / entropy_bytes - 1:+5.0%} {rate:5.0f} MB/s"
            )
        batches, started_s = list(map(batch, runs)), time.thread_time()
        assert all(contents_of(each).runs == [run] for each, run in zip(batches, runs, strict=True))
        print(f"  unpacking {raw_bytes / (time.thread_time() - started_s) / 1e6:26.0f} MB/s")
