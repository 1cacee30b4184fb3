"""Batches that are small to send and slow to read."""

import hashlib

import msgspec
import zstandard

from swingwatch.archive.batch import verify
from swingwatch.phasor.codec.configuration import Configuration, Station, encode_configuration
from swingwatch.phasor.raw import Ruling


def slow_configuration(rows=30_000):
    """Every row fits every station. With the most rows, reading it takes minutes."""
    stations = tuple(Station("A", number) for number in range(800))
    text = "channel,area\n" + "A/FREQ,x\n" * rows
    return encode_configuration(Configuration(1, stations, signal_map=text))


def sealed(half, span_ms, contents, claims=()):
    """Without reading the layouts, as `make_batch` would."""
    compressed = zstandard.compress(msgspec.msgpack.encode(contents))
    body = msgspec.msgpack.encode([half, *span_ms, claims, compressed])
    return verify(b"\1" + hashlib.sha256(body).digest()[:16] + body)


def slow_ruling(at_s, rows=30_000):
    return Ruling(1, (at_s, at_s), slow_configuration(rows), b"", True)


def slow_batch(half, from_s, to_s, rows=30_000):
    return sealed(half, (1000 * from_s, 1000 * to_s), [[], [], [slow_ruling(from_s, rows)]])
