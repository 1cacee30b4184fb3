"""Telling a damaged index, which is set aside, from a statement that SQLite cannot run."""

import re
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from swingwatch.archive import store
from swingwatch.archive.store.promises import Promises
from swingwatch.archive.store.shelf import Shelf, SlotDamaged

SLOT = 7


@pytest.fixture
def shelf(tmp_path):
    shelf = Shelf(tmp_path / "samples")
    shelf.add(SLOT, [], {b"peer": 5})
    shelf.close()
    yield (shelf := Shelf(tmp_path / "samples"))
    shelf.close()


@pytest.mark.parametrize("statement", ["SELECT FROM WHERE", "SELECT too_new()"])
def test_an_sql_error_does_not_cost_the_slot(shelf, statement):
    with pytest.raises(OSError) as raised, shelf.using(SLOT):
        sqlite3.connect(":memory:").execute(statement)
    assert not isinstance(raised.value, SlotDamaged)
    with shelf.using(SLOT) as file:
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
def test_a_damaged_schema_is_still_damage(shelf, good, bad):
    path = shelf.path(SLOT)
    assert good in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(good, bad))
    with pytest.raises(SlotDamaged):
        shelf.add(SLOT, [])


def flip_write_version(path):
    content = bytearray(path.read_bytes())
    content[18] ^= 1
    path.write_bytes(content)


def test_an_index_whose_header_forbids_writing_is_replaced(shelf):
    flip_write_version(shelf.path(SLOT))
    with pytest.raises(SlotDamaged):
        shelf.add(SLOT, [], {b"peer": 6})
    shelf.add(SLOT, [], {b"peer": 6})
    assert shelf.state(SLOT).cursors == {b"peer": 6}


def test_promises_whose_header_forbids_writing_are_replaced(tmp_path):
    with closing(Promises(tmp_path / "promises.sqlite", 86_400)) as promises:
        promises.add([(0, 0, 1, 2)])
        promises.close()
        flip_write_version(tmp_path / "promises.sqlite")
        with pytest.raises(OSError, match="readonly"):
            promises.add([(0, 0, 3, 4)])
        promises.add([(0, 0, 3, 4)])
        assert promises.within(0, (3, 4)) == [(0, 3, 4)]


def test_a_sound_index_that_cannot_be_written_is_kept(shelf):
    read_only = sqlite3.connect(f"{shelf.path(SLOT).as_uri()}?mode=ro", uri=True)
    with closing(read_only), pytest.raises(OSError, match="readonly"), shelf.using(SLOT):
        read_only.execute("DELETE FROM cursors")
    assert shelf.state(SLOT).cursors == {b"peer": 5}


def test_every_upsert_names_its_target_as_sqlite_before_3_35_requires():
    source = "".join(path.read_text() for path in Path(store.__file__).parent.glob("*.py"))
    assert set(re.findall(r"ON CONFLICT\s*(\S)", source)) == {"("}


def test_an_idle_file_is_closed_and_opens_again_whole(shelf, monkeypatch):
    journal = Path(f"{shelf.path(SLOT)}-wal")  # there for as long as the file is open
    shelf.add(SLOT, [], {b"peer": 6})
    shelf.close_idle()
    assert journal.exists()
    monkeypatch.setattr("swingwatch.archive.store.shelf.IDLE_S", 0)
    shelf.close_idle()
    assert not journal.exists()
    with shelf.using(SLOT) as file:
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
