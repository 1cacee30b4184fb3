"""One flipped bit in history.sqlite is never served, and the gateway mends itself."""

import asyncio
import sqlite3
from contextlib import closing, suppress
from random import Random

import pytest
from support.gateway import PATIENCE_S, until
from support.records import mode

from swingwatch.gateway.history.alarm_copy import AlarmCopy
from swingwatch.gateway.history.database import TABLES, Database, DiskTrouble
from swingwatch.gateway.history.rows import checked, insert
from swingwatch.record import Exclusion


async def answers(rig, paths):
    """Waits out 503 and spans that are lacking. Any other failure ends the test."""
    said = []
    async with asyncio.timeout(PATIENCE_S):
        for path in paths:
            while (reply := await rig.get(path)).status == 503 or reply.json.get("lacking"):
                rig.publish()
                await asyncio.sleep(0.05)
            assert reply.status == 200
            said.append(reply.json)
    return said


@pytest.mark.slow
@pytest.mark.parametrize(
    ("table", "text", "is_released"),
    [
        ("events", b'"peak_mhz":1', False),
        ("events", b'"peak_mhz', False),
        ("events", b'"peak_mhz', True),
        ("alarm_events", b'"damping_pct":1', False),
        ("alarm_events", b'"raised_at', True),
        ("exclusions", b"outlying_pull", False),
    ],
)
async def test_op29_a_flipped_bit_changes_no_answer(rig, monkeypatch, table, text, is_released):
    monkeypatch.setattr("swingwatch.gateway.service.RESTART_AFTER_S", 0.05)
    monkeypatch.setattr("swingwatch.gateway.history.digest.LOOK_EVERY_S", 0.02)
    out = {"contributing": [0, 1, 3], "excluded": [Exclusion(2, "outlying_pull")]}
    rig.publish(mode(damping=1.5), count=10, **out)
    rig.publish(mode(damping=9), count=10)
    rig.publish(count=450)
    await rig.start(0)
    await rig.settled()
    event = (await answers(rig, ["/v1/events"]))[0]["events"][0]["id"]
    paths = ["/v1/events", f"/v1/events/{event}", "/v1/areas/2/exclusions"]
    before = await answers(rig, paths)
    assert before[1]["alarms"] and before[2]["exclusions"]
    await rig.stop(0)
    file = rig.root / "data/gateway-0/history.sqlite"
    await until(lambda: not file.with_name("history.sqlite-wal").exists())
    with closing(sqlite3.connect(file)) as connection:
        for each in TABLES if is_released else ():
            connection.execute(f"ALTER TABLE {each} DROP COLUMN crc")
        connection.execute("VACUUM")  # so that the file has one copy of each row
        column = "reason" if table == "exclusions" else "body"
        (body,) = connection.execute(f"SELECT CAST({column} AS BLOB) FROM {table}").fetchone()
        root = "SELECT rootpage FROM sqlite_master WHERE name = ?"
        (page,) = connection.execute(root, (table,)).fetchone()
    content = bytearray(file.read_bytes())
    content[content.index(body, 4096 * (page - 1)) + body.index(text) + len(text) - 1] ^= 2
    file.write_bytes(content)
    await rig.start(0)
    assert await answers(rig, paths) == before
    assert file.with_name("damaged-history.sqlite").exists()


async def test_op38_no_alarms_are_given_from_a_file_that_was_just_set_aside(rig, monkeypatch):
    rig.publish(mode(damping=1.5), count=10)
    await rig.start(0)
    await rig.settled()
    gateway, copy = rig.gateways[0], AlarmCopy.copy
    path = "/v1/events/" + (await answers(rig, ["/v1/events"]))[0]["events"][0]["id"]

    async def then_damage_is_found(*given):
        await copy(*given)
        gateway.database.set_asides += 1

    monkeypatch.setattr(AlarmCopy, "copy", then_damage_is_found)
    assert (await rig.get(path)).status == 503


async def stored(database):
    def read(connection):
        by_index = "SELECT * FROM earlier_events WHERE id >= '' ORDER BY id"
        return set(checked(connection.execute(by_index)))

    return await database.run(read)


async def test_a_flip_anywhere_is_harmless_or_found_and_the_sound_rows_are_kept(tmp_path):
    rows = {(f"{number}-700", b"%d" % number * 40) for number in range(100, 130)}
    database = Database(first := tmp_path / "history.sqlite")
    await database.run(insert, "earlier_events", sorted(rows))
    await database.run(lambda each: each.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall())
    sound, random, kept = first.read_bytes(), Random(0), []
    database.close()
    places = [at for at, byte in enumerate(sound) if byte]
    for trial, at in enumerate(random.sample(places, 60)):
        content = bytearray(sound)
        content[at] ^= 1 << random.randrange(8)
        (file := tmp_path / str(trial) / first.name).parent.mkdir()
        file.write_bytes(content)
        with closing(Database(file)) as database:
            with suppress(DiskTrouble):
                await database.check()
            left = await stored(database)
            assert left == rows or (left < rows and database.set_asides == 1), at
            kept.append(len(left))
    assert sorted(kept)[len(kept) // 4] >= len(rows) - 1 and min(kept) < len(rows)


async def test_a_header_that_makes_the_file_read_only_is_damage_too(tmp_path):
    with closing(Database(file := tmp_path / "history.sqlite")) as database:
        await database.run(insert, "earlier_events", [("100-700", b"kept")])
    await until(lambda: not file.with_name("history.sqlite-wal").exists())
    content = bytearray(file.read_bytes())
    content[18] ^= 4  # the format's version for writing
    file.write_bytes(content)
    with closing(Database(file)) as database:
        with suppress(DiskTrouble):
            await database.run(insert, "periods", [(0, b"")])
        await database.run(insert, "periods", [(600, b"")])
        assert await stored(database) == {("100-700", b"kept")}
