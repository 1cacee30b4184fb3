"""Receivers hear of a new layout, and keep their places."""

import asyncio

from support.pmu import until

from swingwatch.config import C37Output, NamedMode
from swingwatch.gateway.outputs import iec104
from swingwatch.gateway.outputs.c37 import ResultFrames, ResultServer
from swingwatch.gateway.outputs.ems import MOST_MASTERS
from swingwatch.gateway.outputs.points import Snapshot
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE
from tests.gateway.outputs.test_dnp3_masters import outstation
from tests.gateway.outputs.test_iec104_masters import START_TRANSFER

MODES = [NamedMode(name=n, from_hz=hz, to_hz=hz + 0.4) for n, hz in (("S", 0.2), ("F", 0.6))]


def test_qb12_another_order_of_modes_changes_the_count_and_raises_the_bit_for_a_minute():
    before, same, other = (ResultFrames(C37Output(), own) for own in (MODES, MODES, MODES[::-1]))

    def is_raised(frames, at_s):
        status = frames.frame(10 * at_s, Snapshot(None, None, []))[14:16]
        return bool(int.from_bytes(status) & STAT_CONFIGURATION_CHANGE)

    for own in same, other:
        own.follow(before, 1000)
    counts = [own.configuration.stations[0].change_count for own in (before, same, other)]
    assert counts[0] == counts[1] != counts[2]
    assert is_raised(other, 1059) and not (is_raised(other, 1061) or is_raised(same, 1001))


async def test_qb13_silent_connections_do_not_push_a_working_iec104_master_out():
    async with outstation(iec104.serve) as own, asyncio.timeout(20):
        reader, writer = await own.connect()
        await until(lambda: own.station._closers)
        [working] = own.station._closers
        writer.write(START_TRANSFER)
        await reader.read(1)
        for count in range(2, MOST_MASTERS + 1):
            await own.connect()
            await until(lambda n=count: len(own.station._closers) == n)
        await until(lambda: own.station._closers[-1] == working)  # the last that would give way


def test_qb14_loopback_is_kept_just_if_allow_lists_it():
    for loopback in [], ["127.0.0.1"]:
        server = ResultServer(C37Output(allow=["10.1.2.30", *loopback]), [], float, lambda: None)
        assert server.listening_hosts("10.1.2.5") == ["10.1.2.5", *loopback]
