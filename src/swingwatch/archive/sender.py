"""Which stores get each of an area's batches, and when: journal/long-links.md."""

import asyncio
import math
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from swingwatch.archive.batch import Batch
from swingwatch.archive.limits import Allowance
from swingwatch.archive.links import AreaLinks
from swingwatch.archive.messages import Done, Put, Refusal, Refused, Reply, encode
from swingwatch.archive.placement import homes, writable_stores
from swingwatch.config import NodeContext
from swingwatch.net.spare import Yielding
from swingwatch.net.stripes import Stripes

SPARE_AFTER_S = 1.5  # a store that has had a batch for this long, and says nothing, is passed over
STUCK_S = 10.0  # and so is one whose link is still busy after this long
NEW_S = 10.0  # a batch that has waited for longer is part of the backlog
RESEND_S = 5.0  # after a refusal, or once a batch that was sent this much later has been answered
MOST_UNANSWERED = 1024  # batches whose times of sending are kept for one store
BUSY_BYTES = 4096  # a link with more still to send is given no batch, so its queue stays short
BUSY_PAUSE_S = 0.02
MESSAGES_PER_S = 80  # a store drops the link of an area that sends 100
# Under a third of what one connection carries at 100 ms and 1% loss. A full link is shared out by
# connections, so each area then gets a part in proportion to its size.
STRIPE_BYTES_PER_S = 50_000
RATE_MEMORY_S = 10.0
# However full a link is, new samples go at this multiple of their rate, and faster once late.
LEAST_PACE, HURRY_PER_S = 1.03, 0.05


@dataclass
class Shipment:
    """A batch that is in memory, and is not acknowledged yet."""

    batch: Batch
    since_s: float  # when it could first be sent
    can_wait: bool = False  # it came from the spool, or is a resting standby's second copy
    is_held: bool = False  # until `comparer.py` has seen it
    is_from_spool: bool = False
    compare_at_s: float = 0.0  # it is not compared before this
    shortened: bytes = b""  # what is sent instead, once it has been compared
    rounds: int = 0  # in which the spool was called on
    sent_s: dict[str, float] = field(default_factory=dict)  # by store, on its present link
    synced: set[str] = field(default_factory=set)
    refusals: dict[str, Refusal] = field(default_factory=dict)

    @property
    def out_of_time(self) -> list[str]:
        return [store for store, reason in self.refusals.items() if reason == "out_of_time"]

    def is_new(self, now_s: float) -> bool:
        return not self.is_from_spool and now_s - self.since_s <= NEW_S

    def is_backlog(self, now_s: float) -> bool:
        return self.can_wait or now_s - self.since_s > NEW_S


@dataclass
class Outlet:
    """What an area knows of one store. The store drops the link of one that overspends."""

    bytes_allowed: Allowance
    work_allowed: Allowance  # in messages
    answered_s: float = -math.inf
    carried_s: float = -math.inf  # when its link was last seen with bytes on their way
    refusal: Refusal | None = None  # its last answer, if that was one
    creeping: Shipment | None = None  # the last of the backlog that its link was given
    offered_s: float = -math.inf  # when it was last sent a batch
    unanswered_s: dict[int, float] = field(default_factory=dict)  # when each was sent, by id
    reached_s: float = -math.inf  # it has answered a batch that was sent then

    def note_sent(self, number: int, now_s: float) -> None:
        self.unanswered_s[number] = self.offered_s = now_s
        if len(self.unanswered_s) > MOST_UNANSWERED:
            del self.unanswered_s[next(iter(self.unanswered_s))]

    @property
    def takes_nothing(self) -> bool:
        return self.refusal not in (None, "out_of_time")


class Sender:
    """`on_link` is told of each new link, and `on_answer` of each answer about a shipment."""

    def __init__(
        self,
        context: NodeContext,
        on_link: Callable[[str], None],
        on_answer: Callable[[int, Shipment], None],
    ) -> None:
        stores = writable_stores(context.config)
        rate = 0.9 * context.config.archive.area_bytes_per_s
        self.links = AreaLinks(context, unsent_bytes=1 << 19, unasked=self._heard, may_stripe=True)
        self.homes = [node.name for node in homes(context.node.number, stores)]
        self.outlets = {
            node.name: Outlet(Allowance(rate, 2 * rate), Allowance(MESSAGES_PER_S, MESSAGES_PER_S))
            for node in stores
        }
        self.shipments: dict[int, Shipment] = {}  # by request id, in the order of their coming
        self._on_link, self._on_answer = on_link, on_answer
        self._sending_on: asyncio.TimerHandle | None = None  # while a link is busy
        self.bytes_per_s, self._rate_at_s = 0.0, time.monotonic()  # of new batches

    def dial_homes(self) -> None:
        self.links.dial(self.links.stores[name] for name in self.homes)

    def dial_all(self) -> None:
        self.links.dial(self.links.stores[name] for name in self.outlets)

    def add(self, shipment: Shipment) -> None:
        self.shipments[next(self.links.ids)] = shipment

    def note_packed(self, size_bytes: int) -> None:
        now_s = time.monotonic()
        fading = math.exp((self._rate_at_s - now_s) / RATE_MEMORY_S)
        self.bytes_per_s, self._rate_at_s = (
            self.bytes_per_s * fading + size_bytes / RATE_MEMORY_S,
            now_s,
        )

    def may_ask(self) -> bool:
        return all(each.work_allowed.spend(0) for each in self.outlets.values())

    def charge(self, messages: float, stores: Iterable[str] | None = None) -> None:
        """For what is sent to those stores, or to all, beside the batches."""
        for store in self.outlets if stores is None else stores:
            self.outlets[store].work_allowed.spend(messages, is_owed=True)

    def send(self) -> None:
        """New samples first, and on each link only as fast as it carries them."""
        now_s, clock_ms = time.monotonic(), round(1000 * time.time())
        busy, creeps = set[str](), False
        for store, link in self.links.up.items():
            if link.waiting_bytes() and (creeping := self.outlets[store].creeping):
                creeping.sent_s[store] = now_s  # it counts as sent only once it has all left
                creeps = True
        for number, shipment, stores in self._owed(now_s):
            payload, blob = b"", shipment.shortened or shipment.batch.blob
            is_slow = shipment.is_backlog(now_s) and len(blob) > BUSY_BYTES  # echoes need not wait
            for store in stores:
                if store in busy:
                    continue
                outlet, link = self.outlets[store], self.links.up[store]
                if is_slow and link.waiting_bytes():
                    continue
                if link.unsent_bytes() > BUSY_BYTES or not (
                    outlet.work_allowed.spend(0) and outlet.bytes_allowed.spend(len(blob))
                ):
                    busy.add(store)
                    continue
                payload = payload or encode(Put(blob, id=number, clock_ms=clock_ms))
                if link.stripes:
                    self._fit(link.stripes, shipment, is_slow, now_s)
                if link.send_spare(payload, Yielding.BACKLOG) if is_slow else link.send(payload):
                    shipment.sent_s[store] = now_s
                    outlet.note_sent(number, now_s)
                    self.charge(1, [store])
                    if is_slow and link.waiting_bytes():
                        outlet.creeping, creeps = shipment, True
        if self._sending_on:
            self._sending_on.cancel()
        if busy or creeps:
            self._sending_on = asyncio.get_running_loop().call_later(BUSY_PAUSE_S, self.send)

    def _fit(self, stripes: Stripes, shipment: Shipment, is_slow: bool, now_s: float) -> None:
        """To the area's rate, or to the batch's own if the streams have stopped since.

        On a full link, new samples keep their own stripes busy. So a backlog needs further ones,
        or repair would take the room that it should have.
        """
        name, size_bytes = shipment.batch.name, len(shipment.batch.blob)
        own_rate = size_bytes / max(2.0, (name.end_ms - name.start_ms) / 1000)
        count = math.ceil((rate := max(self.bytes_per_s, own_rate)) / STRIPE_BYTES_PER_S)
        stripes.widen(2 * count + 1 if is_slow else count + (count > 1))  # with one for the probes
        if not is_slow:
            late_s = min(max(0.0, now_s - shipment.since_s), NEW_S)
            stripes.keep_pace(rate * (LEAST_PACE + HURRY_PER_S * late_s))

    def _owed(self, now_s: float) -> list[tuple[int, Shipment, list[str]]]:
        """Each shipment with its id and the stores that should get it now, new ones first.

        A store that takes nothing is offered one batch now and then. That is the newest, as the
        times that a store turns away let its old samples expire.
        """
        owed = [
            (number, each, [s for s in self._targets(each, now_s) if self._is_owed(s, each, now_s)])
            for number, each in self.shipments.items()
            if not each.is_held
        ]
        for store, outlet in self.outlets.items():
            if outlet.takes_nothing:
                own = [entry for entry in owed if store in entry[2]]
                own.sort(key=lambda entry: entry[1].batch.name.end_ms)
                for *_, stores in own[:-1] if now_s - outlet.offered_s > RESEND_S else own:
                    stores.remove(store)
        return sorted(owed, key=lambda entry: entry[1].is_backlog(now_s))

    def _is_owed(self, store: str, shipment: Shipment, now_s: float) -> bool:
        """TCP delivers a batch or breaks the link, and a slow store still has it in its queue.
        So only an answer to a later batch shows that its own was dropped."""
        if store not in self.links.up:
            return False
        if store not in shipment.sent_s:
            return True
        passed_s = now_s if store in shipment.refusals else self.outlets[store].reached_s
        return store not in shipment.synced and passed_s - shipment.sent_s[store] > RESEND_S

    def _targets(self, shipment: Shipment, now_s: float) -> list[str]:
        """The homes, and the spare stores too once too few homes are at work on it."""
        targets, at_work = self._choose(self.homes, shipment, now_s)
        if now_s - shipment.since_s >= SPARE_AFTER_S and not self.links.are_independent(at_work):
            self.dial_all()
            spares = [store for store in self.outlets if store not in self.homes]
            targets, at_work = self._choose(self.homes + spares, shipment, now_s)
        crossing = [s for s in at_work if self.links.is_far(s) and s not in shipment.synced]
        # A backlog crosses first. Or the far stores would see it here, and fetch it as well.
        return crossing if crossing and shipment.is_backlog(now_s) else targets

    def _choose(
        self, stores: list[str], shipment: Shipment, now_s: float
    ) -> tuple[list[str], list[str]]:
        """Of those stores, the ones that should get it, and those of them that are at work on it.

        Every near store does. A far site gets one copy, which its stores pass on by repair, and
        a second only if the acknowledgement needs it.
        """
        links, targets, at_work = self.links, list[str](), list[str]()
        for store in sorted(stores, key=links.is_far):
            site = links.stores[store].site
            if not links.is_far(store) or all(links.stores[s].site != site for s in at_work):
                targets.append(store)
                at_work += [store] * self._is_at_work(store, shipment, now_s)
        for store in stores:
            is_needed = store not in targets and not links.are_independent(at_work)
            if is_needed and links.are_independent([*at_work, store]):
                targets.append(store)
                at_work += [store] * self._is_at_work(store, shipment, now_s)
        return targets, at_work

    def _is_at_work(self, store: str, shipment: Shipment, now_s: float) -> bool:
        if store in shipment.synced:
            return True
        outlet = self.outlets[store]
        if store not in self.links.up or store in shipment.refusals or outlet.takes_nothing:
            return False
        since_s = max(shipment.sent_s.get(store, shipment.since_s), outlet.answered_s)
        if now_s - since_s < SPARE_AFTER_S:
            return True
        if outlet.carried_s < now_s and self.links.up[store].undelivered_bytes() > BUSY_BYTES:
            outlet.carried_s = now_s
        is_on_its_way = store not in shipment.sent_s or now_s - outlet.carried_s < SPARE_AFTER_S / 2
        return is_on_its_way and now_s - since_s < STUCK_S

    def _heard(self, store: str, reply: Reply | None) -> None:
        outlet = self.outlets[store]
        outlet.answered_s = time.monotonic()
        if reply is None:
            # A new link may lead to a new disk, so what the store said before no longer counts.
            for waiting in self.shipments.values():
                waiting.sent_s.pop(store, None)
                waiting.synced.discard(store)
            self._on_link(store)
            return self.send()
        if not isinstance(reply, Done | Refused):
            return None
        outlet.refusal = reply.reason if isinstance(reply, Refused) else None
        outlet.reached_s = max(outlet.reached_s, outlet.unanswered_s.pop(reply.id, -math.inf))
        if (shipment := self.shipments.get(reply.id)) is None:
            return None
        if outlet.refusal:
            shipment.refusals[store] = outlet.refusal
        else:
            shipment.synced.add(store)
            shipment.refusals.pop(store, None)
        self._on_answer(reply.id, shipment)
        if reply.id in self.shipments and self.links.is_far(store):
            self.send()  # the near copies, or one for another store
        return None
