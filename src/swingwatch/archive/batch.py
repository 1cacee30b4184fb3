"""A batch: about a second of one area's frames, immutable and named by its content.

Stored and sent as one byte of format, 16 of SHA-256, and the msgpack that they cover. A store
acknowledges it by the header alone. Nodes unpack the batches of others only in worker processes.
"""

import hashlib
import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Annotated, Any, Final, TypeVar

import msgspec
import zstandard
from msgspec import Meta, Struct
from msgspec.structs import replace

from swingwatch.archive.packing import packed, unpack_run
from swingwatch.archive.spans import ALL_TIME, STANDBY_LANES, Claim
from swingwatch.config.halves import area_of, is_standby
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.raw import RawRun, Ruling
from swingwatch.system.time_limit import OutOfTime, time_limit

FORMAT: Final = b"\x01"
DIGEST_BYTES: Final = 16
BY_STANDBY: Final = b"s"  # follows the digest in a name, so that a listing shows whose each is
MAX_BATCH_BYTES: Final = 4 << 20
MAX_CONTENT_BYTES: Final = 16 << 20
MAX_EXTENT_MS: Final = 300_000
MAX_CLAIMS: Final = 1024
LONGEST_READ_S: Final = 30.0  # of the processor's time. 2,000 new PMUs with a signal map take 4 s
GLANCE_BYTES: Final = (16 << 10, 128 << 10)  # packed and unpacked, which takes under 0.5 ms
AMBIENT: Final = 0  # as a mark's version, for a vote in the ambient series
SLOT_MS: Final = 600_000  # batches that start in one slot share a file, and expire together

Millisecond = Annotated[int, Meta(ge=ALL_TIME[0], le=ALL_TIME[1])]
Decoded = TypeVar("Decoded")
Lane = Annotated[int, Meta(ge=0, lt=2 * STANDBY_LANES)]
Claims = Annotated[list[tuple[Lane, Millisecond, Millisecond]], Meta(max_length=MAX_CLAIMS)]


class DamagedBatch(ValueError):
    pass


@contextmanager
def damage_if_unreadable() -> Iterator[None]:
    """Around the decoding of an area's bytes, which can be chosen to raise almost anything."""
    try:
        yield
    except MemoryError:  # the bytes may be sound, and must not be dropped
        raise
    except Exception as error:
        raise DamagedBatch(str(error)) from error


def decoded(decode: Callable[[Any], Decoded], content: bytes | memoryview) -> Decoded:
    """As `damage_if_unreadable`, which would take longer than decoding a small message does."""
    try:
        return decode(content)
    except Exception:
        with damage_if_unreadable():
            raise


class BatchName(Struct, frozen=True, array_like=True, gc=False):
    area: Annotated[int, Meta(ge=0, lt=1 << 32)]
    start_ms: Millisecond
    end_ms: Millisecond
    digest: bytes

    @property
    def slot(self) -> int:
        return self.start_ms // SLOT_MS

    @property
    def half(self) -> int:
        """The one that wrote it."""
        return ~self.area if self.digest[DIGEST_BYTES:] == BY_STANDBY else self.area


class Traces(Struct, frozen=True, array_like=True):
    """What an area had of its own trace and of its partner's when it made an ambient fit."""

    newest: int  # the number of the last piece
    pieces: int
    sums: tuple[float, ...]  # by which an audit can tell whether it has the same traces
    tails_until_s: tuple[int, ...] = ()  # for each trace, the end of what it had after that piece


class Mark(Struct, frozen=True, array_like=True):
    """The area's report for this window and version used what had arrived by the cutoff."""

    window_end: int
    version: int
    arrival_cutoff_s: float
    estimator: int = 1  # the edition of the fit that the area ran
    fit_age_s: int | None = 0  # it repeated the votes of a window this much older; None: no time
    was_quiet: bool = False  # it saw nothing move, and so cast no vote
    fit_ahead_s: float = 0.0  # that fit left out so much of the end of its window
    # Only if `version` is AMBIENT: those of the fit, after those of any older baseline.
    traces: tuple[Traces, ...] = ()

    @property
    def whole_age_s(self) -> float | None:
        return None if self.fit_age_s is None else self.fit_age_s + self.fit_ahead_s


class Echo(Struct, frozen=True, array_like=True):
    """Stands for frames that came to this half of a pair just as the other has stored them."""

    source: BatchName
    stream: str
    first_s: Annotated[float, Meta(ge=0, le=1e11)]
    last_s: Annotated[float, Meta(ge=0, le=1e11)]
    arrival_s: float


class Contents(Struct, array_like=True):
    runs: list[RawRun]
    marks: list[Mark]
    rulings: list[Ruling] = []
    echoes: list[Echo] = []

    def extend(self, more: "Contents") -> None:
        self.runs += more.runs
        self.marks += more.marks
        self.rulings += more.rulings


class Batch(Struct):
    name: BatchName
    claims: list[Claim]
    blob: bytes
    spared_bytes: int = 0  # by its echoes, as its writer says


class _Body(Struct, array_like=True):
    half: int
    start_ms: Millisecond
    end_ms: Millisecond
    claims: Claims
    compressed: memoryview
    spared_bytes: Annotated[int, Meta(ge=0, le=MAX_CONTENT_BYTES)] = 0

    def name(self, digest: bytes) -> BatchName:
        digest += BY_STANDBY * is_standby(self.half)
        return BatchName(area_of(self.half), self.start_ms, self.end_ms, digest)


# Frames are packed already, so it only seeks repeats. Level 1 takes three times as long, for 1%.
_compressor = zstandard.ZstdCompressor(level=-1)
_decompressor = zstandard.ZstdDecompressor()
_decode_body = msgspec.msgpack.Decoder(_Body).decode
_NO_RUNS = msgspec.msgpack.encode(Contents([], []))[:2]  # how such contents begin
_decode_contents = msgspec.msgpack.Decoder(Contents).decode


def digest_of(content: bytes | memoryview) -> bytes:
    return hashlib.sha256(content).digest()[:DIGEST_BYTES]


def with_checksum(content: bytes) -> bytes:
    return FORMAT + digest_of(content) + content


def checked(stored: bytes) -> bytes | None:
    """What `with_checksum` was given, or None if it has been damaged."""
    content = stored[len(FORMAT) + DIGEST_BYTES :]
    return content if stored.startswith(FORMAT + digest_of(content)) else None


def make_batch(
    half: int,
    start_ms: int,
    end_ms: int,
    claims: Sequence[Claim],
    contents: Contents,
    whole_bytes: int = 0,
) -> Batch:
    """`whole_bytes` is its size without echoes, if it has any."""
    runs = [packed(run) for run in contents.runs]
    compressed = _compressor.compress(msgspec.msgpack.encode(replace(contents, runs=runs)))
    spared_bytes = max(0, whole_bytes - len(compressed))
    body = _Body(half, start_ms, end_ms, list(claims), memoryview(compressed), spared_bytes)
    encoded = msgspec.msgpack.encode(body)
    digest = digest_of(encoded)
    return Batch(body.name(digest), body.claims, FORMAT + digest + encoded, spared_bytes)


def verify(blob: bytes, expected: BatchName | None = None) -> Batch:
    """Raises DamagedBatch unless `blob` is whole, well formed and the one `expected`."""
    digest, encoded = blob[1 : 1 + DIGEST_BYTES], memoryview(blob)[1 + DIGEST_BYTES :]
    if blob[:1] != FORMAT or digest_of(encoded) != digest:
        raise DamagedBatch("its checksum or format is wrong")
    body = decoded(_decode_body, encoded)
    name, first_ms, last_ms = body.name(digest), body.start_ms, body.end_ms
    if not 0 < last_ms - first_ms <= MAX_EXTENT_MS:
        raise DamagedBatch("its time span is empty or too long")
    for _, start, end in body.claims:
        if not first_ms <= start < end <= last_ms:
            raise DamagedBatch("it accounts for times outside its own span")
    if expected not in (None, name):
        raise DamagedBatch("it is not the batch that was asked for")
    return Batch(name, body.claims, blob, body.spared_bytes)


def contents_of(batch: Batch, most_bytes: int = MAX_CONTENT_BYTES) -> Contents:
    """Raises DamagedBatch: a lying area can seal anything under a right checksum."""
    compressed = _decode_body(memoryview(batch.blob)[1 + DIGEST_BYTES :]).compressed
    with damage_if_unreadable():
        if not 0 <= zstandard.frame_content_size(compressed) <= most_bytes:
            raise DamagedBatch("it is too large when decompressed")
        contents = _decode_contents(_decompressor.decompress(compressed))
        for run in contents.runs:
            most_bytes -= unpack_run(run, most_bytes)
            if not math.isfinite(sum(run.times_s, run.arrival_s)):
                raise ValueError("a frame's time is not a number")
        if not math.isfinite(sum(e.arrival_s for e in contents.echoes)):
            raise ValueError("an echo's time is not a number")
    return contents


def is_plainly_frameless(batch: Batch) -> bool:
    """True for nearly every batch of echoes. The work is small, whatever the batch holds."""
    if len(batch.blob) > GLANCE_BYTES[0]:
        return False
    compressed = _decode_body(memoryview(batch.blob)[1 + DIGEST_BYTES :]).compressed
    try:
        is_small = 0 <= zstandard.frame_content_size(compressed) <= GLANCE_BYTES[1]
        return is_small and _decompressor.decompress(compressed).startswith(_NO_RUNS)
    except zstandard.ZstdError:
        return False


def unpack(batch: Batch, most_bytes: int = MAX_CONTENT_BYTES) -> Contents:
    """As `contents_of`, for a batch that another node wrote."""
    check_layouts(contents := unpack_without_layouts(batch, most_bytes))
    return contents


def unpack_without_layouts(batch: Batch, most_bytes: int = MAX_CONTENT_BYTES) -> Contents:
    """For the source of an echo. Its other layouts must not matter, however slow they are, or a
    lying half could spoil the frames that the honest one has echoed."""
    with _damage_if_slow():
        contents = contents_of(batch, most_bytes)
    by_standby = is_standby(batch.name.half)
    sign = -1 if by_standby else 1  # so that neither half can rule on the other's frames
    for run in contents.runs:
        run.by_standby, run.stretch = by_standby, sign * abs(run.stretch)
    contents.rulings = [
        replace(each, stretch=sign * abs(each.stretch)) for each in contents.rulings if each.stretch
    ]
    return contents


def check_layouts(contents: Contents) -> None:
    entries: list[RawRun | Ruling] = [*contents.runs, *contents.rulings]
    with _damage_if_slow(), damage_if_unreadable():
        sizes = {c: layout_of(c).frame_bytes for each in entries if (c := each.configuration)}
    for run in contents.runs:
        if run.configuration and len(run.frames) != sizes[run.configuration] * len(run.times_s):
            raise DamagedBatch("its frames do not fit their configuration")


@contextmanager
def _damage_if_slow() -> Iterator[None]:
    try:
        with time_limit(LONGEST_READ_S):
            yield
    except OutOfTime:
        raise DamagedBatch("it takes too long to read") from None


def memory_bytes(contents: Contents) -> int:
    frames = sum(len(run.frames) + 32 * len(run.times_s) for run in contents.runs)
    entries: list[RawRun | Ruling] = [*contents.runs, *contents.rulings]
    layouts = sum(len(each.configuration) + len(each.doubts) + 256 for each in entries)
    return 128 * (len(contents.marks) + len(contents.echoes)) + frames + layouts
