"""The packing of frames gives back every byte, and no packed bytes can harm a reader."""

import random
import struct
from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace
from support import pmu

from swingwatch.archive import batch
from swingwatch.archive.batch import Contents, DamagedBatch, contents_of, make_batch
from swingwatch.archive.packing import SHAPE, _packed_table, byte_differences, packed
from swingwatch.native import columns

MEMORIES = [(1, 1), (1, 3), (1, 64), (4, 4), (6, 128), (10, 12), (32, 32), (128, 128)]
ODD_FLOATS = [0, 1 << 31, 1, 0x7FC00000, 0xFF800000, 0x7F7FFFFF, 0x7F800001, 0x00800000]


def signed(number):
    return (number + 2**31) % 2**32 - 2**31


def level_of(value, top, is_float):
    lower = top - (value >> 23 & 255)
    if not is_float or not value:
        return value << 16
    size = (value % 2**23 + 2**23) >> max(lower, 0) << 7
    return (-size if value >> 31 else size) if 0 <= lower <= 23 else 1


def plainly_unpacked(content, rows, column_count):
    """The stored format, which no release may change."""
    bits, at, table = int.from_bytes(content, "little"), 0, [b""] * rows

    def take(count):
        nonlocal at
        at += count
        return (bits >> at - count) % 2**count

    for _ in range(column_count):
        is_float, is_still, repeats, rice = take(1), take(1), take(1), take(5)
        width, escape, shift = (32, 8, 7) if is_float else (16, 16, 16)
        values, known, slope = [take(width)] * (rows if is_still else 1), [], 0
        memory, top = (None, 0) if is_still else (MEMORIES[take(3)], take(8 * is_float))
        expected = level_of(values[0], top, is_float)
        for row in range(len(values), rows):
            if repeats and take(1):
                value = values[-1]
            elif repeats and take(1):
                value = known[take((len(known) - 1).bit_length())]
            elif (zeros := next((n for n in range(escape) if take(1)), None)) is None:
                known = [*known, value := take(width)][:64]
            else:
                folded = zeros << rice | take(rice)
                steps = (expected + 2**shift // 2 - 1 >> shift) + (folded >> 1 ^ -(folded & 1))
                value = abs(signed(steps << 7)) >> 7 if is_float else steps % 2**16
                if is_float and value:
                    below = 24 - value.bit_length()
                    value = (value << below | take(below)) % 2**23 | top - below << 23
                    value |= (signed(steps << 7) < 0) << 31
                known = [*known, value][:64]
            values.append(value)
            level = level_of(value, top, is_float)
            miss = 0 if level == 1 else signed(level - expected)
            if abs(miss) > 2**27 and row > 1:
                expected, miss = level, 0
            m, n = (min(row, each) for each in memory)
            slope += miss * (65536 * 6 // ((n + 1) * (n + 2))) >> 16
            expected += (miss * (65536 * (4 * m + 2) // ((m + 1) * (m + 2))) >> 16) + slope
        take(-at % 8)
        table = [row + value.to_bytes(width // 8) for row, value in zip(table, values, strict=True)]
    return b"".join(table)


def any_table(rng):
    rows, parts = int(rng.choice([1, 2, 3, 60, 300])), []
    for _ in range(rng.integers(1, 6)):
        noise = rng.normal(size=rows) * 10 ** rng.uniform(-7, 1)
        values = rng.normal() + rng.normal() * np.arange(rows) / 100 + noise
        values = values.round(rng.choice([1, 2, 20]))
        with np.errstate(over="ignore"):
            column = (values * 10.0 ** rng.choice([-42, -36, 0, 5, 38])).astype(">f4").view(">u4")
        is_odd = rng.random(rows) < rng.choice([0, 0.05, 1])
        column[is_odd] = rng.choice([*ODD_FLOATS, *rng.integers(0, 2**32, 8)], is_odd.sum())
        parts.append(column if rng.random() < 0.6 else (values * 3e4).astype(int).astype(">u2"))
    table = np.hstack([part.view(np.uint8).reshape(rows, -1) for part in parts]).tobytes()
    return table, bytes(part.itemsize for part in parts), rows


def exact(content):
    """With no spare byte behind it, in which a sanitizer would miss a read."""
    return np.frombuffer(content, np.uint8).copy().data


@pytest.mark.parametrize("seed", range(3))
def test_any_table_comes_back_from_the_kernel_and_by_the_format(seed):
    rng = np.random.default_rng(seed)
    for _ in range(150):
        table, widths, rows = any_table(rng)
        content = exact(_packed_table(exact(table), widths))
        columns.unpack(content, back := exact(bytes(len(table))), rows)
        assert bytes(back) == table == plainly_unpacked(content, rows, len(widths))


@pytest.mark.parametrize("seed", range(3))
def test_damaged_bytes_are_refused_or_fill_only_the_table(seed):
    rng, chance = np.random.default_rng(seed), random.Random(seed)
    for _ in range(300):
        table, widths, rows = any_table(rng)
        content = bytearray(_packed_table(table, widths))
        with pytest.raises(ValueError, match="need"):
            columns.unpack(exact(content[:-1]), bytearray(len(table)), rows)
        for _ in range(chance.choice([1, 5, 500])):
            content[chance.randrange(len(content))] = chance.randrange(256)
        room = bytearray(len(table)) + b"fence"
        with suppress(ValueError):
            cut = content[: chance.choice([0, 7, 20, len(content)])]
            columns.unpack(exact(cut), memoryview(room)[:-5], chance.choice([rows, 1, 2, 0, -1]))
        assert room.endswith(b"fence")


@pytest.mark.parametrize("copies", [1, 200])
def test_a_few_bytes_cannot_unpack_to_more_than_a_batch_holds(monkeypatch, copies):
    sensors = pmu.configuration()
    run = packed(pmu.run_of(sensors, pmu.frames(sensors, 0, 1)).only([0]))
    rows = 2 * batch.MAX_CONTENT_BYTES // SHAPE.unpack_from(run.frames)[1] // copies
    run.frames = struct.pack(">I", rows) + run.frames[4:]
    monkeypatch.setattr(batch, "packed", lambda run: run)
    with pytest.raises(DamagedBatch, match="too large"):
        contents_of(make_batch(0, 0, 1, [], Contents([run] * copies, [])))


def test_a_batch_that_is_packed_as_0_6_0_did_is_read(monkeypatch):
    run = pmu.run_of(sensors := pmu.configuration(), pmu.frames(sensors, 0, 1))
    monkeypatch.setattr(batch, "packed", lambda run: replace(run, frames=byte_differences(run)))
    assert contents_of(make_batch(0, 0, 1, [], Contents([run], []))).runs == [run]
