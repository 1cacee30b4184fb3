"""An area sends extreme, well-formed messages of every type, and the work of each is counted.

The count is of the lines that a node runs at once, in the thread that keeps its deadlines. To try
more seeds: EXTREME_SEEDS=1:500 ./run test -m slow tests/liars
"""

import math
import os
from contextlib import suppress
from random import Random
from typing import get_args

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace
from support import pmu
from support.archive import eventually, open_rig
from support.costly import sealed, slow_configuration
from support.extremes import Extremes, Work
from support.gateway import gateway_rig

from bench.notices.cluster import fit_of
from bench.protocol.trial import warmed_up
from swingwatch.archive import messages
from swingwatch.archive.batch import MAX_BATCH_BYTES, MAX_CLAIMS, Contents, make_batch
from swingwatch.archive.readers import Readers
from swingwatch.archive.store import referee
from swingwatch.archive.store.server import REQUESTS_BY_ROLE
from swingwatch.estimator.model import MAX_SWINGS, SWING_KINDS
from swingwatch.estimator.report import encode_report
from swingwatch.gateway import replays, waveforms
from swingwatch.nodes.coordinator import LIMITS_BY_ROLE
from swingwatch.protocol.messages import FromArea
from swingwatch.protocol.timing import latest_end

SEEDS = range(*map(int, os.environ.get("EXTREME_SEEDS", "0:1").split(":")))
MOST_LINES = 400_000  # about a tenth of a second
LIAR = 0

pytestmark = [pytest.mark.slow, pytest.mark.parametrize("seed", SEEDS)]


def wild_report(chance):
    sizes = [
        (chance.choice([0.05, 0.3, 119, chance.uniform(0.1, 30)]), chance.choice([1e-3, 30, 1e4]))
        for _ in range(MAX_SWINGS)
    ]
    report = bytearray(
        encode_report(fit_of([(*own, chance.randrange(len(SWING_KINDS))) for own in sizes]))
    )
    for _ in range(chance.choice([0, 0, 4])):
        report[chance.randrange(len(report))] = chance.randrange(256)
    return bytes(report)


async def test_a_coordinator_and_then_a_gateway_do_bounded_work(seed, tmp_path, monkeypatch):
    cluster, chance = warmed_up(seed=seed), Random(seed)
    cluster.kill(cluster.areas[LIAR], noticed=True)
    already, epoch, network = (
        len(cluster.ledger.written),
        cluster.ledger.head.epoch,
        cluster.network,
    )

    def usual():
        end = latest_end(network.now_s + 0.1)
        return [0, 1, epoch, 20, 0.3, end, end, end - 2, end - 60, end - 86_400, network.now_s]

    given = dict.fromkeys(["report", "reports", "late_reports"], lambda: wild_report(chance))
    extremes, most_bytes = Extremes(chance, usual, given), LIMITS_BY_ROLE["area"].message_bytes
    work = Work(MOST_LINES)
    for own in cluster.coordinators.values():
        poll = own.machine.poll
        monkeypatch.setattr(own.machine, "poll", lambda *a, poll=poll: work.begin() or poll(*a))
        own.machine.area_linked(LIAR, own.steady_s)
    for kind in get_args(FromArea) * 40:
        message = msgspec.msgpack.decode(extremes.encoded(kind, most_bytes), type=FromArea)
        with work.counted(monkeypatch):
            for own in cluster.coordinators.values():
                work.begin()
                own.machine.from_area(LIAR, message, own.steady_s)
            network.run_until(network.now_s + 0.05)
    written = [(at_s, entry.record()) for at_s, entry in cluster.ledger.written]
    firsts = [(t, r) for t, r in written[already:] if (r.series, r.version) == ("window", 1)]
    assert len(firsts) >= 4 and all(at_s - record.window.end < 4 for at_s, record in firsts)
    print(f"a coordinator ran {work.longest} lines at once")

    async with gateway_rig(tmp_path, areas=len(cluster.areas)) as rig:
        rig.end = rig.now_s = firsts[-1][1].window.end
        with Work(MOST_LINES).counted(monkeypatch) as work:
            await rig.start(0)
            rig.shared.append(*(record for _, record in written))
            await rig.settled()
            for path in "/v1/events", "/v1/alarms", "/v1/windows/latest", "/metrics":
                assert (await rig.get(path)).status == 200
    print(f"a gateway ran {work.longest} lines at once")


def wild_batches(chance, half, origin_s):

    config, at_ms = pmu.configuration(), 1000 * origin_s
    sound = pmu.run_of(config, pmu.frames(config, 0, 5, origin_s))
    layouts = [sound.configuration] * 5 + [b"", slow_configuration(chance.choice([9, 30_000]))]
    given = {"configuration": lambda: chance.choice(layouts), "frames": lambda: sound.frames}
    extremes = Extremes(chance, lambda: [0, 1, origin_s, origin_s + 3, at_ms], given)
    while True:
        span = at_ms - chance.randrange(9000), at_ms + chance.randrange(1, 290_000)
        lanes = range(half < 0 and 1 << 32, (half < 0 and 1 << 32) + chance.choice([1, MAX_CLAIMS]))
        claims = [(lane, *span) for lane in lanes]
        if chance.random() < 0.5:  # since few contents that are drawn at random can be unpacked
            times_s = [chance.choice([0, 1e300, -1e300, origin_s + 1, t]) for t in sound.times_s]
            arrival_s = chance.choice([0, origin_s, 1e300, math.inf])
            run = replace(sound, stream=chance.choice("ab"), times_s=times_s, arrival_s=arrival_s)
            runs = [run] * chance.choice([1, 300])
            yield make_batch(half, *span, claims, Contents(runs, []))
        else:
            yield sealed(half, span, msgspec.Raw(extremes.encoded(Contents, 1 << 20)), claims)


def wild_requests(chance, half, origin_s):
    at_ms, batches = 1000 * origin_s, wild_batches(chance, half, origin_s)
    extremes = Extremes(chance, lambda: [0, 1, at_ms + chance.randrange(-(10**5), 10**5)])
    for kind in REQUESTS_BY_ROLE["area"] * 12:
        request = msgspec.msgpack.decode(extremes.encoded(kind, MAX_BATCH_BYTES), type=kind)
        match request:  # what names another area, or is damaged, would only end the link
            case messages.Put():
                request.blob = next(batches).blob
            case messages.Promise():
                starts = range(at_ms + chance.randrange(10**5), at_ms + 10**6, 2)[:MAX_CLAIMS]
                fragments = [(0, at, at + 1) for at in starts]
                own = [(0, *claim[1:]) for claim in request.claims]
                request.area, request.claims = LIAR, chance.choice([own, fragments])
            case messages.Find():
                request.area = LIAR
            case messages.Fetch():
                request.names = [replace(name, area=LIAR) for name in request.names]
        yield request


async def test_a_store_and_then_a_gateway_do_bounded_work(seed, tmp_path, monkeypatch):
    chance = Random(seed)
    monkeypatch.setattr(referee, "LONGEST_S", 0.3)
    monkeypatch.setattr(waveforms, "READ_S", (0.3, 0))
    monkeypatch.setattr(replays, "DOWNLOAD_S", (0.3, 0))
    async with open_rig(tmp_path, monkeypatch, standbys=True) as rig:
        monkeypatch.setattr("swingwatch.archive.store.server.AREA_WORK_PER_S", 1e9)
        monkeypatch.setattr("swingwatch.archive.store.server.AREA_SUCCESSION_S", (1, 1e9))
        rig.start()
        await rig.settled()
        half = chance.choice([LIAR, ~LIAR])
        requests = list(wild_requests(chance, half, rig.origin_s))
        async with rig.links_of("area-0" if half == LIAR else "standby-0") as links:
            with Work(MOST_LINES).counted(monkeypatch) as work:
                for request in requests:
                    assert await eventually(lambda r=request: links.ask("store-0", r))
                await rig.store(0, 5, area=1)
        print(f"a store ran {work.longest} lines at once")

        async with gateway_rig(tmp_path / "gateway", areas=2) as front:
            await front.start(0)
            readers = front.gateways[0].readers
            readers._context, readers._run = rig.context("gateway-0"), Readers._run.__get__(readers)
            span = f"from={rig.origin_s}&to={rig.origin_s + 5}"
            paths = "acknowledged", f"waveforms?{span}", f"samples?{span}&format=csv"
            with Work(MOST_LINES).counted(monkeypatch) as work:
                for path in paths:
                    with suppress(aiohttp.ClientPayloadError):  # a download that is cut short
                        assert (await front.get(f"/v1/areas/0/{path}")).status != 500
                monkeypatch.setattr(waveforms, "READ_S", (30, 0))
                monkeypatch.setattr(replays, "DOWNLOAD_S", (30, 0))
                for path in paths:
                    assert (await front.get(f"/v1/areas/1/{path}")).status == 200
        print(f"a gateway ran {work.longest} lines at once")
