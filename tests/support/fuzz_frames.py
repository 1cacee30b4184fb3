"""Gives the front end's kernels random bytes, values and sizes: fuzz_frames.py FOLDER SEED CALLS.

FOLDER has the modules, built with the sanitizers. Each call starts from arguments that fit, and
half of them then have one spoilt. A kernel must return, or raise ValueError.
"""

import sys
from collections import Counter

import numpy as np

ODD = [np.nan, np.inf, -np.inf, 0, 0, 1e300, -3e38, 1e-320]
ODD_COUNTS = [-(2**63), -1, 0, 1, 2, 3, 7, 2**31, 2**63 - 1]


def calls(rng, frames, samples, spans, signals):
    def d(*shape):
        values = rng.normal(size=shape).round(rng.integers(4)) * rng.choice([1, 1, 1, 99], shape)
        return np.where(
            rng.random(shape) < rng.choice([0, 0.02, 0.9]), rng.choice(ODD, shape), values
        )

    def f(*shape):
        return d(*shape).astype(np.float32)

    def i(*shape):
        return rng.integers(-2, 9, shape)

    def b(*shape):
        return rng.random(shape) < 0.8

    r, n, size, period, outputs, reach = map(int, rng.integers(1, [4, 70, 40, 5, 4, 9]))
    content = rng.integers(256, size=n * size, dtype=np.uint8)
    places, lags = (
        np.c_[rng.integers(-2, size + 2, r), rng.integers(8, size=r)],
        rng.integers(-2, 80, r),
    )
    taps = d(outputs, period + 2 * reach)
    return [
        (signals.checksum, content),
        (signals.intact_frames, content, size, content[:reach]),
        (frames.read_pairs, content, size, places, d(r, 2), d(r, n), d(r, n)),
        (frames.raised_bits, content, size, rng.integers(-1, size // 2 + 2, r)),
        (frames.power, d(r, n), d(r, n), d(r, n), d(r, n), 1e6, 1e7, d(4, r, n)),
        (frames.still_phasors, f(4, r, n), 0.1, b(r, n - 1)),
        (frames.angle_slopes, d(r, n), 30.0, d(r, n)),
        (frames.agreement, d(r, n), d(r, n), size, d(5, r)),
        (frames.least_bends, d(r, n), d(r), 1.0, d(r)),
        (frames.keep_straight, d(r, n), lags, d(r), b(r, n), lags.copy()),
        (samples.bridge, d(r, n)),
        (samples.mark_runs, b(r, n), period, reach, b(r, n)),
        (samples.resample_singles, f(r, n * period), taps, period, 1, f(r, n * outputs), b(r)),
        (samples.resample_doubles, d(r, n * period), taps, period, 1, d(r, n * outputs), b(r)),
        (samples.runs, d(r, n), 1e-9, 1e-5, 1.5, d(r), d(4, r), d(4, r)),
        (samples.rests, d(r, n), reach, period, 1e-9, 1e-5, 1.5, 0.1, d(6, r)),
        (samples.level_power_spikes, f(r, n), 2.0, 3.0),
        (samples.level_frequency_spikes, d(r, n), b(r, n), b(r), 3.0, 2.0, 0.75),
        (spans.cut, f(r, size), reach - 1, b(n), f(r, n)),
        (spans.oddities, f(r, n), f(r, n), 5.0, 0.1, 0.1, 0.01, d(r, n), i(r, 4)),
        (spans.mean_moves, f(r, n), lags, d(r, r)),
        (spans.timing_sums, d(r, n * period), d(r, n * period), 30.0, 3.0, d(3, r, period)),
        (spans.claim, content, 30.0, 0.25, 1000, i(reach), i(3, reach), d(2), i(n)),
        (spans.place, d(r, n), i(n), f(r, size)),
        (spans.held_samples, i(size), 5, 7, 30, b(n)),
        (spans.known_steps, *d(4, r, n), 1.0, 3.0, d(5, r, n - 1)),
        (spans.by_second, d(r, n * period), d(r), b(r, n * period), period, d(2, r, n)),
        (spans.zigzags, d(r, n), 0.1, 0.5, i(2, r)),
    ]


def spoilt(rng, argument):
    if not isinstance(argument, np.ndarray):
        return type(argument)(rng.choice(ODD if isinstance(argument, float) else ODD_COUNTS))
    if argument.dtype == np.int64 and rng.random() < 0.5:
        return rng.choice(ODD_COUNTS, argument.shape)
    shape = np.maximum(argument.shape + rng.choice([-99, -1, 0, 1], argument.ndim), 0)
    return np.resize(argument, shape[:: rng.choice([1, -1])]).copy()


def main(folder, seed, count):
    sys.path.insert(0, folder)
    import frames
    import samples
    import signals
    import spans

    rng, done, refused = np.random.default_rng(int(seed)), Counter(), 0
    np.seterr(all="ignore")
    while done.total() + refused < int(count):
        for kernel, *arguments in (listed := calls(rng, frames, samples, spans, signals)):
            if rng.random() < 0.5:
                at = rng.integers(len(arguments))
                arguments[at] = spoilt(rng, arguments[at])
            try:
                kernel(*arguments)
                done[kernel.__name__] += 1
            except ValueError:
                refused += 1
    names = {name for module in (frames, samples, spans) for name in dir(module) if name[0] != "_"}
    assert names <= done.keys() and len(done) == len(listed) and refused, done
    print(done.total(), "calls returned, and", refused, "were refused")


if __name__ == "__main__":
    main(*sys.argv[1:])
