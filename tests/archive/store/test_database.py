"""Telling a damaged index, which is set aside, from a statement that SQLite cannot run."""

import re
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from swingwatch.archive import store
from swingwatch.archive.store.promises import Promises
from swingwatch.archive.store.slots import SlotDamaged, Slots

SLOT = 7


@pytest.fixture
def samples(tmp_path):
    samples = Slots(tmp_path / "samples")
    samples.add(SLOT, [], {b"peer": 5})
    samples.close()
    yield (samples := Slots(tmp_path / "samples"))
    samples.close()


@pytest.mark.parametrize("statement", ["SELECT FROM WHERE", "SELECT too_new()"])
def test_an_sql_error_does_not_cost_the_slot(samples, statement):
    with pytest.raises(OSError) as raised, samples.using(SLOT):
        sqlite3.connect(":memory:").execute(statement)
    assert not isinstance(raised.value, SlotDamaged)
    with samples.using(SLOT) as file:
        assert file.cursors() == {b"peer": 5}


@pytest.mark.parametrize(
    ("good", "bad"),
    [
        (b"digest, at, size", b"digest, at, sizd"),
        (b"digest, at, size", b"digest, at_ size"),
        (b"area INTEGER PRIMARY KEY", b"area INTEGER QRIMARY JEY"),
        (b"usage", b"usagd"),
        (b"\0\0\0\4\0\0\0\0\0\0\0\0\0\0\0\1", b"\0\0\0\5\0\0\0\0\0\0\0\0\0\0\0\1"),  # the format
    ],
)
def test_a_damaged_schema_is_still_damage(samples, good, bad):
    path = samples.path(SLOT)
    assert good in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(good, bad))
    with pytest.raises(SlotDamaged):
        samples.add(SLOT, [])


def test_a_name_of_the_wrong_type_is_damage(samples):
    with closing(sqlite3.connect(samples.path(SLOT))) as db, db:
        columns = "area, start_ms, end_ms, digest, at, size"
        db.execute(f"INSERT INTO batches ({columns}) VALUES (0.5, 0, 1, x'00', 0, 0)")
    with pytest.raises(SlotDamaged), samples.using(SLOT) as file:
        file.names_after(0, 9, 9)


def flip_write_version(path):
    content = bytearray(path.read_bytes())
    content[18] ^= 1
    path.write_bytes(content)


def test_an_index_whose_header_forbids_writing_is_replaced(samples):
    flip_write_version(samples.path(SLOT))
    with pytest.raises(SlotDamaged):
        samples.add(SLOT, [], {b"peer": 6})
    samples.add(SLOT, [], {b"peer": 6})
    assert samples.state(SLOT).cursors == {b"peer": 6}


def test_promises_whose_header_forbids_writing_are_replaced(tmp_path):
    with closing(Promises(tmp_path / "promises.sqlite", 86_400)) as promises:
        promises.add([(0, 0, 1, 2)])
        promises.close()
        flip_write_version(tmp_path / "promises.sqlite")
        with pytest.raises(OSError, match="readonly"):
            promises.add([(0, 0, 3, 4)])
        promises.add([(0, 0, 3, 4)])
        assert promises.within(0, (3, 4)) == [(0, 3, 4)]


def test_a_sound_index_that_cannot_be_written_is_kept(samples):
    read_only = sqlite3.connect(f"{samples.path(SLOT).as_uri()}?mode=ro", uri=True)
    with closing(read_only), pytest.raises(OSError, match="readonly"), samples.using(SLOT):
        read_only.execute("DELETE FROM cursors")
    assert samples.state(SLOT).cursors == {b"peer": 5}


def test_every_upsert_names_its_target_as_sqlite_before_3_35_requires():
    source = "".join(path.read_text() for path in Path(store.__file__).parent.glob("*.py"))
    assert set(re.findall(r"ON CONFLICT\s*(\S)", source)) == {"("}


def test_an_idle_file_is_closed_and_opens_again_whole(samples, monkeypatch):
    journal = Path(f"{samples.path(SLOT)}-wal")  # there for as long as the file is open
    samples.add(SLOT, [], {b"peer": 6})
    samples.close_idle()
    assert journal.exists()
    monkeypatch.setattr("swingwatch.archive.store.slots.IDLE_S", 0)
    samples.close_idle()
    assert not journal.exists()
    with samples.using(SLOT) as file:
        assert file.cursors() == {b"peer": 6}


def test_a_promise_whose_write_failed_is_not_taken_for_stored(tmp_path):
    def failing():
        yield 3, 0, 10, 20
        error = sqlite3.OperationalError("the disk is full")
        error.sqlite_errorcode = sqlite3.SQLITE_FULL
        raise error

    with closing(Promises(tmp_path / "promises.sqlite", 3600)) as promises:
        promises.add([(3, 0, 0, 10)])
        with pytest.raises(OSError, match="full"):
            promises.add(failing())
        promises.add([(3, 0, 10, 20)])
        assert promises.within(3, (0, 100)) == [(0, 0, 20)]
