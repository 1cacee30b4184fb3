"""The checker passes a clean history, and names the promise that each planted fault breaks."""

import hashlib

import msgspec
import pytest
from msgspec.structs import replace

from drill.history import FramesDigest, check_acknowledged, check_records, check_samples
from drill.observations import (
    Acknowledged,
    Fed,
    HistoryFile,
    Listening,
    LookedUp,
    ReadBack,
    Replayed,
    SaidOverdue,
    Streamed,
    Unfed,
    Watched,
    load_history,
)
from swingwatch.errors import UserError
from swingwatch.record import Mode, Record, Solver, Window

ROSTER = [0, 1, 2]
ENDS = [100, 102, 104, 106, 108]
MODE = Mode(
    frequency_hz=0.3,
    damping_pct=6.0,
    damping_interval_pct=(5, 7),
    standard_error_pct=0.4,
    amplitude_mhz=9,
    kind="natural",
    witnesses=3,
)


def estimate(end, epoch=2, **changes):
    record = Record(
        series="window",
        window=Window(end - 20, end),
        status="estimate",
        hostile_budget=0,
        modes=[MODE],
        contributing=ROSTER,
        solver=Solver(coordinator=f"coordinator-{epoch % 3}", epoch=epoch, rounds=3),
        decided_at=end + 0.1,
    )
    return replace(record, **changes)


def chained(records):
    bodies = []
    for sequence, record in enumerate(records, 1):
        previous = hashlib.sha256(bodies[-1]).hexdigest() if bodies else ""
        bodies.append(
            msgspec.json.encode(replace(record, sequence=sequence, previous_hash=previous))
        )
    return bodies


def history_of(bodies):
    streamed = [
        Streamed(source, 100.2 + 2 * number, body)
        for source in "ab"
        for number, body in enumerate(bodies)
    ]
    return [*streamed, Watched(100, 108), Listening("b", 99, 113), ReadBack("a", 120, bodies)]


def with_third(record):
    return chained([record if end == 104 else estimate(end) for end in ENDS])


def delayed(history, *places, by_s=4, **changes):
    changes = {"is_late": True} | changes
    return [
        replace(o, at_s=o.at_s + by_s, **changes) if n in places else o
        for n, o in enumerate(history)
    ]


def looked_up(asked_s, end, version, body):
    return LookedUp("b", asked_s, asked_s + 0.1, "window", end, version, body)


BODIES = chained(map(estimate, ENDS))
CLEAN = history_of(BODIES)
REVISED = history_of(chained([*map(estimate, ENDS), estimate(104, version=2)]))
PLANTED = {
    "altered": ("P1 altered", [*CLEAN, looked_up(110, 104, 1, BODIES[2].replace(b"6.0", b"6.1"))]),
    "two writers": ("P2 and", [*CLEAN, looked_up(110, 104, 1, with_third(estimate(104, 3))[2])]),
    "fencing off": ("P2 deposed", history_of(with_third(estimate(104, epoch=1)))),
    "lost": ("P1 no longer", [*CLEAN, ReadBack("b", 121, BODIES[:4])]),
    "denied": ("P1 denied", [*CLEAN, looked_up(110, 104, None, None)]),
    "revision hidden": ("P1 denied", [*REVISED, looked_up(115, 104, None, BODIES[2])]),
    "other window": ("P1 gave", [*CLEAN, looked_up(110, 104, 1, BODIES[1])]),
    "broken chain": ("P1 chain", history_of([BODIES[0].replace(b"6.0", b"6.1"), *BODIES[1:]])),
    "area unnamed": ("P1 every area", history_of(with_third(estimate(104, contributing=[0, 1])))),
    "swapped": ("P3 after", [CLEAN[1], CLEAN[0], *CLEAN[2:]]),
    "skipped": ("P3 never", history_of(chained(map(estimate, [100, 102, 106, 108])))),
    "late": ("P3 no word", delayed(CLEAN, 4, 9)),
    "one gateway mute": ("P3 alive", delayed(CLEAN, 9)),
    "decided in time, and stalled": ("P3 as current", delayed(CLEAN, 4, is_late=False)),
    "current after overdue": (
        "P3 as current",
        [*delayed(CLEAN, 9, by_s=3.5, is_late=False), SaidOverdue("b", 111.5, 108)],
    ),
    "not held as it connected": (
        "P3 as current",
        delayed(CLEAN, 4, by_s=8, is_late=False, connected_s=109),
    ),
    "history served as current": (
        "P3 as current",
        delayed(CLEAN, 4, by_s=8, is_late=False, connected_s=116),
    ),
    "late for a client that would have heard overdue": (
        "P3 it was not",
        delayed(CLEAN, 9, by_s=111.8 - CLEAN[9].at_s, connected_s=111.4),
    ),
    "late for no reason": ("P3 it was not", delayed(CLEAN, 4, by_s=0)),
    "late as the latest": (
        "P3 stale",
        [
            *delayed(CLEAN, 9),
            SaidOverdue("b", 111.5, 108),
            looked_up(113, "latest", None, BODIES[4]),
        ],
    ),
    "stale": ("P3 stale", [*CLEAN, looked_up(110.5, "latest", None, BODIES[2])]),
    "version skipped": (
        "P1 does not follow",
        history_of(chained([*map(estimate, ENDS), estimate(104, version=3)])),
    ),
    "no read-back": ("P1 read back", CLEAN[:-1]),
}
ALLOWED = {
    "clean": CLEAN,
    "revised": [*REVISED, looked_up(115, 104, 1, BODIES[2]), looked_up(109, 104, None, BODIES[2])],
    "a dead gateway is late": delayed(CLEAN, 4),
    "history on reconnecting": delayed(CLEAN, 4, by_s=8, is_late=True, connected_s=116),
    "UP4: late for a client that came after the overdue": delayed(
        CLEAN, 9, by_s=111.8 - CLEAN[9].at_s, connected_s=111.75
    ),
    "late but announced": [*delayed(CLEAN, 4, 9), SaidOverdue("b", 111.5, 108)],
    "absent before it was served": [*CLEAN, looked_up(104.15, 104, None, None)],
}


@pytest.mark.parametrize("name", ALLOWED)
def test_passes(name):
    assert check_records(ALLOWED[name], ROSTER) == []


@pytest.mark.parametrize("name", PLANTED)
def test_catches(name):
    expected, history = PLANTED[name]
    promise, words = expected.split(" ", 1)
    assert any(v.promise == promise and words in v.what for v in check_records(history, ROSTER))


def test_every_acknowledged_frame_is_compared():
    def sent(area, from_s, to_s):
        return f"{area} {from_s} {to_s}".encode()

    def found(*replays):
        history = [Acknowledged(1, 10, [(0, 5)]), Acknowledged(1, 20, [(3, 9)]), *replays]
        return [violation.what for violation in check_samples(history, sent)]

    whole = Replayed(1, 30, 0, 9, hashlib.sha256(b"1 0 9").hexdigest())
    assert found(whole) == []
    assert "other frames" in found(replace(whole, digest="00"))[0]
    assert "gone" in found(replace(whole, digest=None, failure="gone"))[0]
    short = Replayed(1, 30, 3, 9, hashlib.sha256(b"1 3 9").hexdigest())
    assert "not replayed" in found(short)[0]
    assert "not replayed" in found(replace(whole, asked_s=15))[0]


def test_long_replays_are_compared_in_one_pass_through_time():
    asked = []

    def sent(area, from_s, to_s):
        asked.append(from_s // 60)
        return bytes(second for second in range(250) if from_s <= second < to_s)

    digest = hashlib.sha256(bytes(range(31, 201))).hexdigest()
    assert check_samples([Replayed(area, 300, 30.5, 200.5, digest) for area in (1, 2)], sent) == []
    assert asked == sorted(asked)


def test_each_stream_of_an_area_is_compared_however_they_interleave():
    def found(*runs):
        digest = FramesDigest()
        for run in runs:
            digest.add(*run)
        replay, sent = Replayed(1, 30, 0, 9, digest.text()), {1: b"ab", 7: b"xy"}
        return check_samples([replay], lambda stream, *_: sent[stream], lambda _: [*sent])

    assert not found((8, b"x"), (2, b"a"), (8, b"y"), (2, b"b"))
    assert found((2, b"ab"))
    assert found((2, b"ab"), (8, b"yx"))


def test_a_history_survives_its_file_and_a_cut_file_is_refused(tmp_path):
    path = tmp_path / "history.jsonl"
    file = HistoryFile(path)
    for observation in CLEAN:
        file.add(observation)
    file.close()
    assert load_history(path) == CLEAN
    path.write_bytes(path.read_bytes()[:-30])
    with pytest.raises(UserError, match="not a whole"):
        load_history(path)


def test_what_an_honest_area_was_fed_must_be_acknowledged_in_the_end():
    history = [Acknowledged(1, 90, [(0, 30), (35, 80)]), Fed(1, 40, 80)]
    assert check_acknowledged(history, set()) == []
    assert check_acknowledged([*history, Fed(1, 20, 40)], set())
    assert check_acknowledged([*history, Fed(1, 20, 40)], {1}) == []


@pytest.mark.parametrize(
    ("lacking", "unfed", "is_kept"),
    [
        (range(60, 75), Unfed(0, 2.0, 2.5), True),
        (range(15), Unfed(0, 0.0, 0.5), True),
        (range(60, 75), Unfed(1, 2.0, 2.5), False),
        (range(60, 75), Unfed(0, 5.0, 5.5), False),
        (range(60, 61), Unfed(0, 5.0, 5.5), False),
        (range(60, 92), Unfed(0, 2.0, 3.1), False),
        (range(60, 88), Unfed(0, 2.0, 2.1), False),
        ([60, 80], Unfed(0, 2.0, 3.0), False),
        (range(180, 195), Unfed(0, 6.0, 6.5), False),  # a lone gap in an only stream is shown
    ],
)
def test_a_replay_may_lack_only_a_short_gap_that_its_area_never_got(lacking, unfed, is_kept):
    def sent(stream, from_s, to_s):
        return bytes(frame for frame in range(240) if from_s <= frame / 30 < to_s)

    digest = FramesDigest()
    for frame in sorted(set(range(240)) - set(lacking)):
        digest.add(1, bytes([frame]), [frame / 30])
    replay = Replayed(0, 30, 0, 8, digest.text(), stamped=digest.stamped())
    assert (check_samples([replay, unfed], sent) == []) == is_kept


@pytest.mark.parametrize(("to_s", "breaches"), [(8.999, 0), (8.966, 1)])
def test_a_range_must_hold_the_last_frame_that_was_fed(to_s, breaches):
    history = [Acknowledged(1, 10, [(0, to_s)]), Fed(1, 2, 9)]
    assert len(check_acknowledged(history, ())) == breaches
