"""Rows that end in a checksum. SQLite has none, so it would serve a flipped bit as a figure."""

import sqlite3
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, TypeVar

import msgspec

Row = Sequence[Any]
Value = TypeVar("Value")


class Damaged(Exception):
    def __init__(self, message: str, row: Row | None = None) -> None:
        super().__init__(message)
        self.row = row


def checksum(*values: object) -> int:
    """Numbers count as floats, since a column may store 12 as 12.0."""
    plain = [float(each) if isinstance(each, int) else each for each in values]
    return zlib.crc32(msgspec.msgpack.encode(plain))


def is_sound(row: Row) -> bool:
    return bool(row[-1] == checksum(*row[:-1]))


def insert(
    connection: sqlite3.Connection, table: str, rows: Iterable[Row], on_conflict: str = "ABORT"
) -> None:
    places = ", ".join("?" * len(columns_of(connection, table)))
    statement = f"INSERT OR {on_conflict} INTO {table} VALUES ({places})"
    connection.executemany(statement, ((*row, checksum(*row)) for row in rows))


def checked(rows: Iterable[Row]) -> Iterator[Row]:
    """Takes the rows of a `SELECT *`, and yields them without their checksums. Raises Damaged."""
    for row in rows:
        if not is_sound(row):
            raise Damaged("a row does not match its checksum")
        yield row[:-1]


def bodies(rows: Iterable[Row], decode: Callable[[bytes], Value]) -> Iterator[Value]:
    """The same, for the last column. A row may have been damaged before it had a checksum."""
    for row in checked(rows):
        try:
            yield decode(row[-1])
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise Damaged(f"a row cannot be read: {error}", row) from None


def columns_of(connection: sqlite3.Connection, table: str) -> list[str]:
    return [name for _, name, *_ in connection.execute(f"PRAGMA table_info({table})")]


def add_checksums(connection: sqlite3.Connection, table: str) -> None:
    """To a new table, or to one of a release before 0.6.0, whose rows are taken as they are."""
    if "crc" not in (columns := columns_of(connection, table)):
        connection.create_function("checksum", -1, checksum)
        connection.execute(f"ALTER TABLE {table} ADD COLUMN crc INTEGER")
        connection.execute(f"UPDATE {table} SET crc = checksum({', '.join(columns)})")
