import struct
import time
import zlib

import numpy as np
import pytest
from support.traces import (
    TIMES_S,
    assert_finds,
    sensors,
    swings,
)

from swingwatch.estimator.area.ambient.history import SLOT, History
from swingwatch.estimator.area.ambient.trace import PIECE_S, PIECE_TICKS, gain, make_piece
from swingwatch.nodes.area_ambient import AreaAmbient


def test_pieces_join_up_and_shrug_off_bad_sensors_and_fast_swings():
    times_s = np.arange(3000) / 30
    hz, samples = sensors(10 * np.sin(np.pi * times_s) + 10 * np.sin(2 * np.pi * 2.4 * times_s))
    hz[0, 1100:] = 0
    hz[1, ::97] += 0.5
    hz[2] = 60.013
    trace = np.concatenate([make_piece(samples, number) for number in (1, 2, 3)])
    angles = np.pi * TIMES_S[: len(trace)]
    waves = np.c_[np.sin(angles), np.cos(angles)]
    sizes = np.linalg.lstsq(waves, trace)[0]
    assert np.hypot(*sizes) == pytest.approx(10 * gain(np.array(0.5)), rel=0.02)
    assert abs(trace - waves @ sizes).max() < 0.6


def test_a_damaged_or_foreign_slot_costs_only_itself():
    history = History(600)
    for number in range(50, 54):
        history.add(number, np.ones(PIECE_TICKS))
    stored = bytearray(history.to_bytes())
    stored[51 % (600 // PIECE_S) * SLOT.itemsize + 40] ^= 1
    longer = History(1200, bytes(stored[:-7]))
    assert [number in longer for number in range(50, 55)] == [True, False, True, True, False]
    assert np.isnan(History(600, b"not a trace" * 500).trace(53)).all()


@pytest.fixture(scope="module")
def samples():
    return sensors(swings(np.random.default_rng(7), 30, 30 * 1400).sum(0))[1]


def tended(path, samples, from_s, until_s):
    area = AreaAmbient(5, 1200, path, samples)
    for now_s in range(from_s, until_s):
        area.tend(now_s)
        while area.writer.is_busy:
            time.sleep(0.001)
    return area


def test_an_area_keeps_its_history_over_a_restart(tmp_path, samples):
    path = tmp_path / "area" / "ambient.trace"
    assert tended(path, samples, 50, 700).fit(700)[1] == pytest.approx(700, abs=PIECE_S + 1)
    restarted = tended(path, samples, 730, 737)
    assert len(restarted.fit(736)[0].modes) == 3
    fit, span_s = tended(path, samples, 737, 1300).fit(1300)
    assert 1200 - PIECE_S < span_s <= 1200
    assert_finds(fit)


def test_an_old_fit_or_an_old_file_is_not_offered(tmp_path, samples):
    path = tmp_path / "ambient.trace"
    area = tended(path, samples, 50, 400)
    assert area.fit(400) is not None
    assert area.fit(500) is None
    assert area.fit(300) is None
    assert len(tended(path, samples, 1000, 1005).fit(1004)[0].modes) == 0


def test_an_area_with_no_disk_still_votes(tmp_path, samples, caplog):
    (tmp_path / "file").touch()
    with_disk, without = (
        tended(path, samples, 50, 1300).fit(1300)[0]
        for path in (tmp_path / "trace", tmp_path / "file" / "trace")
    )
    assert_finds(without)
    assert np.array_equal(with_disk.modes, without.modes)
    assert len(caplog.records) == 1


def test_a_trace_file_of_the_first_release_opens_whole():
    """Its bytes are spelt out, so that a change of the slot's layout fails here."""
    piece = np.linspace(-1, 1, 60)
    slots = [struct.pack("<Iq60f", 1, number, *piece) for number in range(1000, 1066)]
    stored = b"".join(slot + struct.pack("<I", zlib.crc32(slot)) for slot in slots)
    assert History(1200, stored).trace(1065) == pytest.approx(np.tile(piece, 66), abs=1e-7)


def test_only_its_owner_can_read_the_trace(tmp_path, samples):
    path = tmp_path / "area" / "ambient.trace"
    tended(path, samples, 50, 52)
    assert [each.stat().st_mode & 0o777 for each in (path, path.parent)] == [0o600, 0o700]


def test_a_fit_that_fails_costs_only_its_vote(tmp_path, samples, monkeypatch, caplog):
    area = tended(tmp_path / "trace", samples, 50, 400)
    with monkeypatch.context() as patch:
        patch.setattr(
            "swingwatch.estimator.area.ambient.follower.fit_traces", lambda *_, **__: 1 / 0
        )
        for now_s in range(400, 418):
            area.tend(now_s)
    assert (area.fit(418), len(caplog.records)) == (None, 1)
    for now_s in range(418, 436):
        area.tend(now_s)
    assert len(area.fit(436)[0].modes) >= 3


@pytest.mark.parametrize(("turn_s", "works_at_close"), [(0.6, False), (1.5, True)])
def test_work_waits_for_the_record_unless_the_areas_turn_is_too_late(
    samples, turn_s, works_at_close
):
    """The turn goes by the machine's own clock, which may be wrong."""
    area, at_close = AreaAmbient(5, 1200, None, samples), False
    for end in range(50, 500, 2):
        before, waits = (area._follower.piece, area.own.to_bytes()), area.should_wait(end)
        area.tend(end + (turn_s if waits else 0.05))
        at_close |= not waits and before != (area._follower.piece, area.own.to_bytes())
    assert (at_close, len(area.fit(500)[0].modes)) == (works_at_close, 3)
