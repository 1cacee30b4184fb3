"""Other designs for packing integer frames, which journal/packing.md compares."""

import lzma
import time

import msgspec
import numpy as np
from msgspec.structs import replace
from scipy.special import ndtr

from bench.archive.codecs import FORMATS, SPAN_S, noisy_runs
from swingwatch.archive.batch import Contents, make_batch
from swingwatch.arrays import Floats, Ints
from swingwatch.phasor.codec.configuration import FLOAT_PHASORS
from swingwatch.phasor.raw import RawRun

TERMS = 6  # of each column's polynomial
STEP = 2.0  # of its coefficients, in units of its noise
WIDEST = 64  # a column with larger misses is left to LZMA
BITS = np.arange(48)
SHARE_BITS, WORD_BITS, LEAST_STATE = 16, 16, 1 << 24


def pack(frames: bytes, rows: int) -> bytes:
    """A polynomial for each column, and an arithmetic code (rANS) of normal noise around it."""
    table = np.frombuffer(frames, ">i2").reshape(rows, -1).T.astype(np.int64)
    is_angle = np.ptp(table, axis=1) > 60_000  # which wraps at 31,416
    values = np.where(is_angle[:, None] & (table < 0), table + 62_832, table)
    terms = values @ _basis(rows)
    noise = (values - terms @ _basis(rows).T).std(axis=1, ddof=TERMS)
    levels = np.rint(4 * np.log2(np.maximum(noise, 1 / 8))).astype(np.int64)
    scaled = terms / (STEP * 2 ** (levels / 4))[:, None]
    counts = np.where(abs(scaled) > 1.25, np.rint(scaled), 0).astype(np.int64)
    means = _means(counts, levels, rows)
    misses = values - np.rint(means).astype(np.int64)
    widths = abs(misses).max(axis=1)
    widths[(widths > WIDEST) | (_wrapped(values, is_angle) != table).any(axis=1)] = -1
    states, words, lanes = np.full(rows, LEAST_STATE), [], np.arange(rows)
    for at in np.flatnonzero(widths > 0)[::-1]:
        edges, symbols = _edges(means[at], levels[at], widths[at]), misses[at] + widths[at]
        starts = edges[lanes, symbols]
        shares = edges[lanes, symbols + 1] - starts
        is_full = states >= (LEAST_STATE >> SHARE_BITS << WORD_BITS) * shares
        words.append(states[is_full].astype(np.uint16).tobytes())
        states[is_full] >>= WORD_BITS
        states = (states // shares << SHARE_BITS) + states % shares + starts
    side = [_squeezed(each) for each in (is_angle, levels, widths, *counts.T)]
    rest = _squeezed(np.diff(table[widths < 0], prepend=0))
    return msgspec.msgpack.encode([side, rest, _squeezed(states), b"".join(words[::-1])])


def unpack(packed: bytes) -> bytes:
    side, rest, last_states, coded = msgspec.msgpack.decode(packed)
    is_angle, levels, widths, *counts = map(_expanded, side)
    states, words = _expanded(last_states), np.frombuffer(coded, np.uint16)
    lanes = np.arange(rows := len(states))
    means = _means(np.stack(counts, axis=1), levels, rows)
    values = np.rint(means).astype(np.int64)
    for at in np.flatnonzero(widths > 0):
        edges, places = _edges(means[at], levels[at], widths[at]), states % (1 << SHARE_BITS)
        symbols = (edges <= places[:, None]).sum(axis=1) - 1
        starts = edges[lanes, symbols]
        states = (edges[lanes, symbols + 1] - starts) * (states >> SHARE_BITS) + places - starts
        taken = np.count_nonzero(is_low := states < LEAST_STATE)
        states[is_low], words = states[is_low] << WORD_BITS | words[:taken], words[taken:]
        values[at] += symbols - widths[at]
    table = _wrapped(values, is_angle)
    table[widths < 0] = _expanded(rest).reshape(-1, rows).cumsum(axis=1)
    return table.T.astype(">i2").tobytes()


def _wrapped(values: Ints, is_angle: Ints) -> Ints:
    return values - 62_832 * is_angle[:, None] * (values > 31_416)


def _basis(rows: int) -> Floats:
    return np.linalg.qr(np.vander(np.linspace(-1, 1, rows), TERMS, increasing=True))[0]


def _means(counts: Ints, levels: Ints, rows: int) -> Floats:
    means: Floats = (counts * STEP * 2 ** (levels / 4)[:, None]) @ _basis(rows).T
    return means


def _edges(means: Floats, level: int, width: int) -> Ints:
    """For each row, where each miss's share begins. No share is empty."""
    bounds = np.arange(-width - 0.5, width + 1) - (means - np.rint(means))[:, None]
    below = ndtr(bounds / 2 ** (level / 4))
    below = (below - below[:, :1]) / (below[:, -1:] - below[:, :1])
    spare = (1 << SHARE_BITS) - 2 * width - 1
    edges: Ints = (below * spare).astype(np.int64) + np.arange(2 * width + 2)
    return edges


def _squeezed(numbers: Ints) -> bytes:
    """Each number's length in bits goes to LZMA, and those bits follow as they are."""
    folded = (2 * abs(1 * numbers) + (numbers <= 0)).ravel()
    lengths = (np.frexp(folded)[1] - 1).astype(np.uint8)
    bits = (folded[:, None] >> BITS & 1)[lengths[:, None] > BITS]
    return lzma.compress(lengths.tobytes(), lzma.FORMAT_ALONE) + np.packbits(bits).tobytes()


def _expanded(squeezed: bytes) -> Ints:
    lengths = np.frombuffer((reader := lzma.LZMADecompressor()).decompress(squeezed), np.uint8)
    bits, is_given = 1 * (lengths[:, None] == BITS), lengths[:, None] > BITS
    bits[is_given] = np.unpackbits(np.frombuffer(reader.unused_data, np.uint8))[: is_given.sum()]
    folded = (bits << BITS).sum(axis=1)
    numbers: Ints = np.where(folded % 2, -(folded // 2), folded // 2)
    return numbers


def _batch_bytes(runs: list[RawRun]) -> int:
    frames, times_s = b"".join(r.frames for r in runs), [t for r in runs for t in r.times_s]
    whole = replace(runs[0], frames=frames, times_s=times_s)
    return len(make_batch(0, 0, 1, [], Contents([whole], [])).blob)


def compare_integers(seed: int) -> None:
    for title in (title for title, form in FORMATS.items() if not form & FLOAT_PHASORS):
        runs, entropy_bytes = noisy_runs(FORMATS[title], pmus := 100, seed)
        started_s = time.thread_time()
        packed = [pack(run.frames, len(run.times_s)) for run in runs]
        rate = sum(len(run.frames) for run in runs) / (time.thread_time() - started_s) / 1e6
        assert [unpack(each) for each in packed] == [run.frames for run in runs]
        sizes = {
            f"batches of {2 * n} s": sum(
                _batch_bytes(runs[at : at + n]) for at in range(0, len(runs), n)
            )
            for n in (1, 3, 18)
        }
        blank = replace(runs[0], frames=bytes(len(runs[0].frames)))  # its layout and times remain
        coded_bytes = sum(map(len, packed)) + len(runs) * _batch_bytes([blank])
        sizes[f"arithmetic, at {rate:.1f} MB/s"] = coded_bytes
        noise_bytes = sum(len(msgspec.msgpack.decode(each)[-1]) for each in packed)
        sizes["of that, the noise's code"] = noise_bytes
        print(f"{title}: entropy {entropy_bytes / pmus / SPAN_S:.0f} B/s a PMU")
        for name, size in sizes.items():
            print(f"  {name:26} {size / pmus / SPAN_S:5.0f} {size / entropy_bytes - 1:+5.0%}")
