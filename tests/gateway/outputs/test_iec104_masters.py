"""A sound IEC 60870-5-104 master keeps its connection."""

import asyncio
import struct
from contextlib import suppress

import pytest

from swingwatch.gateway.outputs import iec104
from tests.gateway.outputs.test_dnp3_masters import outstation

START_TRANSFER = bytes.fromhex("680407000000")
INTERROGATION = "6401 0600 0a00 000000 14"
CONFIRMED, TERMINATED, UNKNOWN_TYPE, NEGATIVE = 7, 10, 44, 0x40
STAMPED_FLOAT = 36
ACKNOWLEDGE_EVERY = 8  # frames, which is the standard's default for w


async def causes_in_answer(station, request, count, round_trip_s=0.0):
    """Those of the first answers of the request's type. There are fewer if the connection ends."""
    (reader, writer), asdu = await station.connect(), bytes.fromhex(request)
    writer.write(START_TRANSFER + bytes([0x68, len(asdu) + 4, 0, 0, 0, 0]) + asdu)
    causes, received = [], 0
    with suppress(ConnectionError, asyncio.IncompleteReadError):
        while len(causes) < count:
            frame = await reader.readexactly((await reader.readexactly(2))[1])
            if frame[0] & 1:  # it has no data
                continue
            causes += [frame[6]] * (frame[4] == asdu[0])
            if (received := received + 1) % ACKNOWLEDGE_EVERY == 0:
                await asyncio.sleep(round_trip_s)
                writer.write(b"\x68\x04\x01\x00" + struct.pack("<H", received << 1))
    return causes


@pytest.mark.slow
async def test_xs5_an_interrogation_ends_over_a_round_trip_of_80_ms():
    async with outstation(iec104.serve, named_modes=20) as station:
        assert await causes_in_answer(station, INTERROGATION, 2, 0.08) == [CONFIRMED, TERMINATED]


@pytest.mark.parametrize(
    "asked",
    ["6601 0500 0a00 e80300", "7a01 0500 0a00 000000 0000 00 00"],
    ids=["read", "directory"],
)
async def test_xs10_a_request_that_is_not_served_gets_a_negative_answer(asked):
    async with outstation(iec104.serve) as station:
        assert await causes_in_answer(station, asked, 1) == [NEGATIVE | UNKNOWN_TYPE]


@pytest.mark.parametrize("doubt", [False, True])
async def test_xs18_a_stamp_is_invalid_while_the_time_is_in_doubt(doubt):
    async with outstation(iec104.serve) as station:
        station.doubt, (reader, writer) = doubt, await station.connect()
        writer.write(START_TRANSFER)
        frame = b""
        while frame[4:5] != bytes([STAMPED_FLOAT]):
            frame = await reader.readexactly((await reader.readexactly(2))[1])
            station.points[0] += 1
        assert bool(frame[20] & 0x80) == doubt  # in the stamp's minute
