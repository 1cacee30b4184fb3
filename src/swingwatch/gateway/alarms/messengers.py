"""Mail and chat, through apprise."""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import aiohttp
import apprise

from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.errors import UserError
from swingwatch.events.words import moment
from swingwatch.gateway.alarms.receivers import Outcome, Post
from swingwatch.phasor.names import printable

WITHIN_S = 30.0
TRIES = 3  # of an address that refuses a message which the route's others have taken
KINDS = {"emergency": apprise.NotifyType.FAILURE, "alert": apprise.NotifyType.WARNING}

log = logging.getLogger(__name__)
logging.getLogger("apprise").setLevel(logging.ERROR)  # its other lines hold addresses


class Messenger:
    takes_repeats = False

    def __init__(self, url: str, route: str, advice: Callable[[Alarm], str]) -> None:
        self._url, self._route, self._advice = url, route, advice
        # With two, the one that works would get the message again at each try of the other.
        if not (services := apprise.Apprise()).add(url) or len(services) != 1:
            raise UserError(f"the route {route} needs one URL that apprise knows")
        self._thread = ThreadPoolExecutor(1, "call-out")  # one that hangs holds up only this route
        targets = getattr(services[0], "targets", None)
        self._addresses = len(targets) if isinstance(targets, list) and targets else 1
        self._post_id, self._owed, self._tries = "", list[int](), 0  # of the newest message

    async def send(self, session: aiohttp.ClientSession, post: Post, valid_until: int) -> Outcome:
        alarm = (newest := post.changes[-1]).alarm
        parts = [
            f"{moment(each.at)}, {_happened(each)}. {each.alarm.text}" for each in post.changes
        ]
        parts += [self._advice(alarm)] * (alarm.ended_at is None)
        kind = KINDS.get(alarm.level, apprise.NotifyType.INFO)
        notify = partial(
            self._notify_each,
            post.id,
            title=printable(f"{alarm.level.upper()} {newest.event}: {_subject(alarm)}"),
            body="\n\n".join([*parts, f"swingwatch alarm {alarm.id}"]),
            notify_type=kind if alarm.ended_at is None else apprise.NotifyType.SUCCESS,
            body_format=apprise.NotifyFormat.TEXT,  # so that it is escaped where HTML is sent
        )
        try:
            async with asyncio.timeout(WITHIN_S):
                is_sent = await asyncio.get_running_loop().run_in_executor(self._thread, notify)
        except TimeoutError:
            return Outcome(None, "no answer in time")
        return Outcome(200, "") if is_sent else Outcome(None, "the service did not take it")

    def _notify_each(self, post_id: str, **message: Any) -> bool:
        """Each address gets it once. One that refuses does not hold up the next for long."""
        if post_id != self._post_id or not self._owed or self._tries >= TRIES:
            self._post_id, self._owed, self._tries = post_id, [*range(self._addresses)], 0
        self._owed = [at for at in self._owed if not self._notify(at, **message)]
        self._tries += len(self._owed) < self._addresses
        if self._owed and self._tries >= TRIES:
            places = ", ".join(str(at + 1) for at in self._owed)
            log.error("the route %s gave up %s for its address %s", self._route, post_id, places)
        return not self._owed or self._tries >= TRIES

    def _notify(self, address: int, **message: Any) -> bool:
        """A service that is kept paces itself by the local time, and so stops if that goes back."""
        services = apprise.Apprise(self._url)
        if self._addresses > 1:
            service: Any = services[0]
            service.targets = [service.targets[address]]
        if services[0].overflow_mode == apprise.OverflowMode.UPSTREAM:  # too long a text is refused
            services[0].overflow_mode = apprise.OverflowMode.SPLIT
        return bool(services.notify(**message))


def _subject(alarm: Alarm) -> str:
    at = f" at {alarm.frequency_hz:.2f} Hz" if alarm.frequency_hz else ""
    return alarm.title + at + (f", {alarm.terminal}" if alarm.terminal else "")


def _happened(change: AlarmEvent) -> str:
    alarm = change.alarm
    if change.event == "acknowledged":
        reason = f": {alarm.acknowledged_reason}" if alarm.acknowledged_reason else ""
        return f"acknowledged by {alarm.acknowledged_by}{reason}"
    if change.routes:
        return f"still unacknowledged, so calling {', '.join(change.routes)}"
    return change.event
