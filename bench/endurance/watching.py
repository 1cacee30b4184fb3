"""What clients get from a running cluster: a record for every window, and every frame back."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

import msgspec
import numpy as np

from bench.delay import audience
from drill.history import window_ends
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable, MissingSpans
from swingwatch.arrays import DEADLINE_S
from swingwatch.cluster.survey import gateway_urls
from swingwatch.config import NodeContext
from swingwatch.gateway.follow import open_session
from swingwatch.gateway.overdue import has_deadline
from swingwatch.record import Record
from swingwatch.simulator.setup import load_simulation

LOOK_S = 60
CONNECTING_S = 5
DRAINING_S = 120  # after the end, for the last samples to be acknowledged


def say(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, flush=True)


def watch(
    context: NodeContext,
    duration_s: float,
    connect: audience.OpenSession = open_session,
    at_each_look: Callable[[], object] = lambda: None,
) -> bool:
    """Whether nothing was lost."""
    from_s = int(time.time()) + CONNECTING_S
    until_s = from_s + int(duration_s)
    clients = [gateway_urls(context.config)]
    with audience.listening(clients, until_s + DEADLINE_S, connect=connect) as deliveries:
        while (left_s := until_s - time.time()) > 0:
            time.sleep(min(LOOK_S, left_s))
            asyncio.run(_look(context, from_s))
            at_each_look()
    missed = _judge_windows(list(deliveries.values()), from_s, until_s)
    return not missed + asyncio.run(_judge_samples(context, from_s, until_s))


async def _look(context: NodeContext, from_s: float) -> None:
    async with Archive(context) as archive:
        stores = (await archive.health()).stores
        waiting_s = max(await _unacknowledged_s(archive, context, from_s, time.time()))
    level = sum(len(s.caught_up_with) + 1 == len(context.config.with_role("store")) for s in stores)
    say(
        f"an area has up to {waiting_s:.0f} s unacknowledged; {level} stores are level; "
        f"MB on each: {', '.join(f'{store.stored_bytes / 1e6:.0f}' for store in stores)}"
    )


async def _unacknowledged_s(
    archive: Archive, context: NodeContext, from_s: float, until_s: float
) -> list[float]:
    async def of_area(area: int) -> float:
        with suppress(ArchiveUnavailable):
            spans = await archive.acknowledged(area)
            return (
                until_s - from_s - sum(max(0, min(b, until_s) - max(a, from_s)) for a, b in spans)
            )
        return np.inf

    return await asyncio.gather(*map(of_area, context.config.area_ids()))


def _judge_windows(deliveries: list[audience.Delivery], from_s: float, until_s: float) -> int:
    decoded = ((msgspec.json.decode(min(d.bodies), type=Record), d) for d in deliveries)
    ends = window_ends(from_s, until_s)
    first = {r.window.end: (r, d) for r, d in decoded if has_deadline(r) and r.window.end in ends}
    delays_s = {end: first[end][1].first_at_s - end if end in first else np.inf for end in ends}
    late = [end for end in ends if delays_s[end] > DEADLINE_S]
    p50, p99, worst = np.quantile(list(delays_s.values()), [0.5, 0.99, 1], method="higher")
    print(f"{len(late)} of {len(ends)} windows had no record within {DEADLINE_S} s")
    for end in late[:20]:
        print(f"  {time.strftime('%H:%M:%S', time.localtime(end))}: {delays_s[end]:.1f} s")
    print(f"delay: p50 {p50:.2f} s, p99 {p99:.2f} s, worst {worst:.2f} s")
    print(f"records: {dict(Counter(r.reason or 'estimate' for r, _ in first.values()))}")
    print(f"windows by silent areas: {dict(Counter(len(r.silent) for r, _ in first.values()))}")
    return len(late)


async def _judge_samples(context: NodeContext, from_s: int, until_s: int) -> int:
    simulation = load_simulation(context.root)
    sent = lost = 0
    async with Archive(context) as archive:
        while (waiting_s := sum(await _unacknowledged_s(archive, context, from_s, until_s))) > 1e-3:
            if time.time() > until_s + DRAINING_S:
                break
            await asyncio.sleep(1)
        print(f"{waiting_s:.2f} s of all areas' samples were never acknowledged")
        for node in context.config.with_role("area"):
            rates = {each.name: simulation.rate(each.idcode - 1) for each in node.streams}
            came = {name: np.zeros((until_s - from_s) * rates[name], bool) for name in rates}
            try:
                async for run in archive.replay(node.number, from_s, until_s):
                    rate = rates[run.stream]
                    numbers = np.rint((np.array(run.times_s) - from_s) * rate).astype(int)
                    came[run.stream][numbers[numbers < (until_s - from_s) * rate]] = True
            except MissingSpans as missing:
                print(missing)
            sent += sum(each.size for each in came.values())
            lost += sum(int((~each).sum()) for each in came.values())
    print(f"{lost} of {sent} frames did not come back in a replay")
    return lost + (waiting_s > 1e-3)
