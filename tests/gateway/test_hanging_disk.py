"""A node whose own disk hangs goes on."""

import logging
import os
import threading
from pathlib import Path

from support.gateway import until

from swingwatch.cluster import logs
from swingwatch.gateway.alarms import outbox
from tests.gateway.test_alarm_restarts import impatient

__all__ = ["impatient"]  # a fixture


def test_pc30_a_log_that_takes_nothing_holds_nobody_up_and_says_what_it_dropped():
    """A pipe that nobody reads hangs as a frozen disk does."""
    reading, writing = os.pipe()
    log, count = logging.Logger("node"), 5 * logs.MOST_WAITING
    log.addHandler(handler := logs.SideLog(writing))
    for number in range(count):
        log.info("%0200d", number)
    with os.fdopen(reading) as file:
        lines = []
        reader = threading.Thread(target=lambda: lines.extend(iter(file.readline, "last\n")))
        reader.start()
        while handler._lines.unfinished_tasks:
            handler.flush()
        log.info("last")
        reader.join()
    os.close(writing)
    dropped = [int(line.split()[0]) for line in lines if "dropped" in line]
    assert dropped and len(lines) - len(dropped) + sum(dropped) == count


async def test_pc31_no_records_rises_while_the_disk_hangs(rig, impatient, monkeypatch):
    thawed, mkdir, on_the_loop = threading.Event(), Path.mkdir, []

    def frozen(path, *args, **options):
        if threading.current_thread() is threading.main_thread():
            on_the_loop.append(path)
        else:
            thawed.wait(60)
        return mkdir(path, *args, **options)

    monkeypatch.setattr(outbox, "SAVE_WITHIN_S", 0.05)
    rig.publish()
    await rig.start(0)
    await rig.settled()
    monkeypatch.setattr(Path, "mkdir", frozen)
    try:
        rig.links[0].cut = True
        rig.publish(count=10)
        await until(lambda: rig.gateways[0].alarms.listed())
    finally:
        thawed.set()
    assert on_the_loop == []


async def test_al34_a_disk_that_has_hung_gets_the_newest_content(tmp_path, monkeypatch):
    thawed = threading.Event()
    monkeypatch.setattr(outbox, "SAVE_WITHIN_S", 0.01)
    outbox._writer.submit(thawed.wait, 60)
    for content in "first", "last":
        await outbox.save(tmp_path / "file", content)
    thawed.set()
    await until(lambda: outbox.read(tmp_path / "file", str) == "last")
