"""What a whole machine uses, and how far its clock is from another's."""

import socket
import struct
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from threading import Thread
from typing import NoReturn

import msgspec
import psutil
from msgspec import Struct

from bench.delay.cost import processes_by_role
from swingwatch.config import NodeContext

EVERY_S = 10
QUIET_AT_S = 1.5  # after a window's end
PINGS, PING_WAIT_S = 40, 0.3
TIME = struct.Struct("!dd")


class Reading(Struct):
    """Totals since the machine started."""

    at_s: float
    cores: int
    busy_s: float
    stolen_s: float  # by a virtual machine's host
    disk_wait_s: float
    sent_bytes: int
    written_bytes: int
    cpu_s: dict[str, float]  # by role


class Clock(Struct):
    ahead_s: float  # of the clock that asked
    round_trip_s: float


def read(context: NodeContext) -> Reading:
    cpu_s: dict[str, float] = defaultdict(float)
    for role, process in processes_by_role(context):
        with suppress(psutil.Error):
            cpu_s[role] += sum(process.cpu_times()[:2])
    times, disks = psutil.cpu_times(), psutil.disk_io_counters()
    return Reading(
        time.time(),
        psutil.cpu_count() or 1,
        times.user + times.nice + times.system + times.irq + times.softirq,
        times.steal,
        times.iowait,
        max(card.bytes_sent for card in psutil.net_io_counters(pernic=True).values()),
        disks.write_bytes if disks else 0,
        dict(cpu_s),
    )


def watch(context: NodeContext, host: str, port: int, folder: Path) -> NoReturn:
    Thread(target=_tell_time, args=(host, port), daemon=True).start()
    while True:
        time.sleep((QUIET_AT_S - time.time()) % EVERY_S)
        with (folder / "machine.jsonl").open("ab") as file:
            file.write(msgspec.json.encode(read(context)) + b"\n")


def _tell_time(host: str, port: int) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as own:
        own.bind((host, port))
        while True:
            asked, sender = own.recvfrom(TIME.size)
            own.sendto(TIME.pack(TIME.unpack(asked)[0], time.time()), sender)


def clock_of(host: str, port: int) -> Clock | None:
    """By the quickest of several exchanges, so it is right to half of that round trip."""
    found = []
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as own, suppress(ConnectionError):
        own.connect((host, port))
        own.settimeout(PING_WAIT_S)
        for _ in range(PINGS):
            own.send(TIME.pack(time.time(), 0))
            with suppress(TimeoutError):
                (asked_s, there_s), now_s = TIME.unpack(own.recv(TIME.size)), time.time()
                found.append(Clock(there_s - (asked_s + now_s) / 2, now_s - asked_s))
    return min(found, key=lambda clock: clock.round_trip_s, default=None)
