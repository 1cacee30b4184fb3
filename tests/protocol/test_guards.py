"""Whatever one area sends, the other areas' windows get their estimates on time."""

from contextlib import suppress
from random import Random

import msgspec

from bench.protocol.trial import warmed_up
from swingwatch.protocol.messages import FromArea, Health, Reply, Reported, Subject, WindowClosed
from swingwatch.protocol.timing import latest_end

EXTREMES = [0, 1, -1, 2**63 - 1, -(2**63), 2**64 - 1]


def wild_message(chance, end, epoch):
    def number(usual):
        return chance.choice([usual, usual, usual + 1, usual + 2, *EXTREMES])

    def time_s():
        return chance.choice([0.0, 1e11, end + chance.uniform(-100, 100), float("nan")])

    body = chance.randbytes(chance.choice([0, 1, 100, 1000]))
    subject = Subject(chance.choice(["window", "ambient"]), number(end))
    return chance.choice(
        [
            WindowClosed(number(end), body, time_s(), time_s(), (time_s(), time_s()), Health()),
            Reported(subject, body, number(20)),
            Reply(number(epoch), subject, number(0), body),
        ]
    )


def test_fuzzed_messages_are_rejected_or_harmless():
    cluster, chance, accepted = warmed_up(seed=3), Random(3), 0
    cluster.kill(cluster.areas[0], noticed=True)
    already, epoch = len(cluster.ledger.written), cluster.ledger.head.epoch
    for _ in range(4000):
        cluster.network.run_until(cluster.network.now_s + 0.005)
        end = latest_end(cluster.network.now_s + 0.1)
        payload = bytearray(msgspec.msgpack.encode(wild_message(chance, end, epoch)))
        if chance.random() < 0.3:
            payload[chance.randrange(len(payload))] = chance.randrange(256)
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            message = msgspec.msgpack.decode(payload, type=FromArea)
            accepted += 1
            for coordinator in cluster.coordinators.values():
                coordinator.machine.from_area(0, message, coordinator.steady_s)
    written = [(at_s, entry.record()) for at_s, entry in cluster.ledger.written[already:]]
    windows = [(at_s, record) for at_s, record in written if record.series == "window"]
    assert accepted > 1000
    assert len(windows) == 10
    assert all(r.modes and 0 <= at_s - r.window.end < 0.2 for at_s, r in windows)
    assert cluster.ledger.head.epoch == epoch
