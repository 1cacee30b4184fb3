import asyncio
import socket

import pytest
from support.pmu import ORIGIN_S, Device, configuration, frames, until
from support.waiting import PATIENCE_S

from swingwatch.config import Stream
from swingwatch.phasor.codec.configuration import Phasor, encode_configuration
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE
from swingwatch.phasor.codec.framing import Command
from swingwatch.phasor.left import LeftConnection
from swingwatch.phasor.streams import StreamReader
from swingwatch.system.locker import Locker
from swingwatch.system.recent_reads import RecentReads

CONFIG = configuration()
BREAKS = {
    "bit": frames(CONFIG, 1, 2, status=STAT_CONFIGURATION_CHANGE),
    "size": frames(configuration(4), 1, 2),
    "gap": frames(CONFIG, 8, 9),
}


@pytest.mark.parametrize("kind", BREAKS)
def test_frames_that_were_left_are_readable_up_to_the_first_break(kind):
    locker, stream, (device, own) = (
        Locker(),
        Stream(host="127.0.0.1", port=1, idcode=7),
        socket.socketpair(),
    )
    with own:
        locker.put([((stream.name, encode_configuration(CONFIG), 2), own)])
    sure, later = frames(CONFIG, 0, 1), BREAKS[kind] + frames(CONFIG, 9, 10)
    with device:
        device.sendall(sure[-9:] + sure + later)  # the last process read part of a frame
        reader = StreamReader([stream], locker=locker)
        reader._connections.close_inherited()
        assert device.recv(1) == b""
    first, *others = (taken := reader.take(ORIGIN_S + 10)).left
    assert (first.frames, first.doubts) == (sure, b"") and not taken.runs
    assert b"".join(run.frames for run in others if run.is_unreadable) == later
    assert not reader.take(ORIGIN_S + 11).left
    locker.close()


@pytest.mark.parametrize("is_refused", [False, True])
async def test_the_old_connection_is_read_until_the_new_one_works_or_fails(monkeypatch, is_refused):
    monkeypatch.setattr("swingwatch.phasor.streams.OVERLAP_S", 600 if is_refused else 0.2)
    locker, (old, own) = Locker(), socket.socketpair()
    async with Device(CONFIG).on_tcp() as port:
        stream = Stream(host="127.0.0.1", port=closed_port() if is_refused else port, idcode=7)
        with own:
            locker.put([((stream.name, encode_configuration(CONFIG), 0), own)])
        with old:
            old.sendall((sent := frames(CONFIG, 0, 2))[:1000])
            reader = StreamReader([stream], locker=locker)
            old.sendall(sent[1000:])
            task = asyncio.create_task(reader.run())
            old.setblocking(False)
            async with asyncio.timeout(PATIENCE_S):
                assert await asyncio.get_running_loop().sock_recv(old, 1) == b""
        task.cancel()
        await asyncio.wait([task])
    assert b"".join(run.frames for run in reader.take(ORIGIN_S + 2).left) == sent
    locker.close()


async def test_the_old_connection_stays_until_a_device_that_has_answered_sends(monkeypatch):
    monkeypatch.setattr("swingwatch.phasor.streams.OVERLAP_S", 0)
    monkeypatch.setattr("swingwatch.phasor.streams.SILENCE_S", 600)
    device, locker, (old, own) = Device(CONFIG), Locker(), socket.socketpair()
    async with device.on_tcp() as port:
        stream = Stream(host="127.0.0.1", port=port, idcode=7)
        with own:
            locker.put([((stream.name, encode_configuration(CONFIG), 0), own)])
        reader = StreamReader([stream], locker=locker)
        dialling = asyncio.create_task(reader._links[0].keep_connected())
        await until(lambda: Command.START in device.commands)
        ending = asyncio.create_task(reader._connections._end_overlap())
        with old:
            assert not (await asyncio.wait([ending], timeout=0.2))[0]
            device.send(frames(CONFIG, 0, 1))
            await asyncio.wait_for(ending, 30)
            assert old.recv(1) == b""
        dialling.cancel()
        await asyncio.wait([dialling])
    locker.close()


async def test_a_connection_that_is_given_up_leaves_the_locker():
    device, locker = Device(CONFIG), Locker()
    async with device.on_tcp() as port:
        reader = StreamReader([Stream(host="127.0.0.1", port=port, idcode=7)], locker=locker)
        task = asyncio.create_task(reader.run())
        await until(lambda: Command.START in device.commands and reader._links[0].bequest)
        reader.follow([])
        await until(lambda: device.commands[-1] == Command.STOP)
        assert not locker.take()
        task.cancel()
        await asyncio.wait([task])
    locker.close()


async def test_ad59_frames_that_come_during_an_orderly_restart_reach_the_next_process():
    device, locker, left = Device(CONFIG), Locker(), []
    async with device.on_tcp() as port:
        stream = Stream(host="127.0.0.1", port=port, idcode=7)
        reader = StreamReader([stream], locker=locker)
        task = asyncio.create_task(reader.run())
        await until(lambda: Command.START in device.commands and reader._links[0].bequest)
        task.cancel()
        await asyncio.wait([task])
        reader.read()  # as the area does for its last shipment
        device.send(sent := frames(CONFIG, 0, 2))
        [(note, connection)] = locker.take()
        with connection:
            old = LeftConnection(note, connection, [])
            await until(lambda: left.extend(old.read()) or sum(len(r.times_s) for r in left) == 60)
            assert Command.STOP not in device.commands
    assert b"".join(run.frames for run in left) == sent
    locker.close()


@pytest.mark.parametrize("answers", [[Command.SEND_CFG2], [Command.SEND_CFG2, Command.SEND_CFG3]])
async def test_tc2_a_restart_waits_only_for_answers_that_the_device_gives(answers, monkeypatch):
    device = Device(configuration(phasors=(Phasor("V1"), Phasor("I1", True))), answers)
    locker, tasks = Locker(), []
    async with device.on_tcp() as port:
        for _ in range(2):  # the first is left as it stands, as a kill would leave it
            device.commands.clear()
            reader = StreamReader([Stream(host="127.0.0.1", port=port, idcode=7)], locker=locker)
            tasks.append(asyncio.create_task(reader.run()))
            await until(lambda: Command.START in device.commands)
            reader.read()
            monkeypatch.setattr("swingwatch.phasor.streams.ANSWER_S", 1000)
        heard = list(device.commands)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    locker.close()
    assert heard == [Command.SEND_CFG2, Command.SEND_CFG3, Command.START]  # YR2: it asks again


async def test_nj7_frames_that_were_read_just_before_a_kill_reach_the_next_process():
    locker, (device, own) = Locker(), socket.socketpair()
    stream, sent = Stream(host="127.0.0.1", port=1, idcode=7), frames(CONFIG, 0, 3)
    [link] = StreamReader([stream], locker=locker)._links
    with device, own:
        own.setblocking(False)
        link._connection = own
        for part in (encode_configuration(CONFIG), sent[:1000], sent[1000:3000]):
            device.sendall(part)
            link.read()
        device.sendall(sent[3000:])
        left = StreamReader([stream], locker=locker)
        left._connections.close_inherited()
    assert [(run.frames, run.doubts) for run in left.take(ORIGIN_S + 3).left] == [(sent, b"")]
    locker.close()


def test_the_reads_that_are_kept_have_no_gap_and_none_from_before_a_change(monkeypatch):
    monkeypatch.setattr("swingwatch.system.recent_reads.PART_BYTES", 400)
    monkeypatch.setattr("swingwatch.system.recent_reads.KEPT_S", 1e9)
    reads, parts = RecentReads(), [bytes([n]) * (1 + n % 7) for n in range(100)]
    for count, part in enumerate(parts, 1):
        reads.add("a", part)
        reads.add("b", part if count != 99 else b"")
        kept = reads.by_stream()["a"]
        assert kept == parts[count - len(kept) : count] and len(kept) >= min(count, 6)
    assert reads.by_stream()["b"] == parts[99:]
    reads.close()


def closed_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]
