"""Times a gateway's survey of one period, against real stores that hold each area's looks."""

import argparse
import asyncio
import copy
import hashlib
import io
import tempfile
import time
from functools import partial
from multiprocessing import Process
from pathlib import Path

import psutil

from bench.archive.traffic import Traffic
from bench.ledger_rig import LedgerRig
from swingwatch.archive.packer import Packer
from swingwatch.archive.placement import homes
from swingwatch.archive.store.clock import StoreClock
from swingwatch.archive.store.disk import StoreDisk
from swingwatch.cluster.local import create_local
from swingwatch.config import Node, NodeContext
from swingwatch.gateway.history import looks
from swingwatch.gateway.history.digest import PERIOD_S, start_of
from swingwatch.net.addresses import free_port

START_S = 8.0  # of the stores


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--areas", type=int, default=1000, help="with standbys; default: 1000")
    parser.add_argument("--round-trip", type=float, default=0.04, help="seconds; default: 0.04")


def run(options: argparse.Namespace) -> None:
    times_s = list(looks.look_times(start := start_of(int(time.time())) - PERIOD_S))
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as folder:
        rig = LedgerRig(root := Path(folder), create_local(root, options.areas, 1, standbys=True))
        _store_looks(rig, times_s[:: looks.PMUS_EVERY])
        rig.start(*rig.stores)
        context = NodeContext(root, copy.deepcopy(rig.config), "gateway-0")
        for node in context.config.with_role("store"):
            store, node.port = rig.config.named(node.name), free_port()
            Process(target=_relay, args=(node, store, options.round_trip), daemon=True).start()
        try:
            time.sleep(START_S)
            stores = [psutil.Process(each.pid) for each in rig.processes.values()]
            context.data_dir.mkdir(parents=True)
            started_s, used_s = time.monotonic(), _used_s(stores)
            looks.look_at(context, {start: times_s}, io.BytesIO())
            took_s, used_s = time.monotonic() - started_s, _used_s(stores) - used_s
        finally:
            rig.kill(*rig.processes)
        sums, _ = looks.availability(context.data_dir / looks.FOLDER, start, start + PERIOD_S)
    digest = hashlib.sha256(repr(sorted(sums.items())).encode()).hexdigest()[:8]
    print(f"{len(sums)} areas and {sum(map(len, sums.values()))} PMUs, with the digest {digest}")
    print(f"one period took {took_s:.1f} s, and {used_s:.1f} s of the stores' CPU")


def _relay(node: Node, store: Node, round_trip_s: float) -> None:
    async def carry(source: asyncio.StreamReader, to: asyncio.StreamWriter) -> None:
        later = partial(asyncio.get_running_loop().call_later, round_trip_s / 2)
        while received := await source.read(1 << 16):
            later(to.write, received)
        later(to.close)

    async def link(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        answers, requests = await asyncio.open_connection(store.host, store.port)
        await asyncio.gather(
            carry(reader, requests), carry(answers, writer), return_exceptions=True
        )

    async def serve() -> None:
        await (await asyncio.start_server(link, node.host, node.port)).serve_forever()

    asyncio.run(serve())


def _used_s(processes: list[psutil.Process]) -> float:
    return sum(sum(each.cpu_times()[:2]) for each in processes)


def _store_looks(rig: LedgerRig, times_s: list[int]) -> None:
    stores, traffic = rig.config.with_role("store"), Traffic(rig.root, 1)
    disks = {node.name: StoreDisk(rig.context(node.name), StoreClock("")) for node in stores}
    packers = {area: Packer(area) for area in rig.config.area_ids()}
    for second in (at_s + offset_s for at_s in times_s for offset_s in range(looks.LOOK_S)):
        batches = [p.pack([traffic.second(area, second)], [])[0] for area, p in packers.items()]
        for node in stores:
            held = [batch for batch in batches if node in homes(batch.name.area, stores)]
            disks[node.name].samples.add(batches[0].name.slot, held)
            disks[node.name].promises.add((b.name.area, *c) for b in held for c in b.claims)
    for disk in disks.values():
        disk.close()
