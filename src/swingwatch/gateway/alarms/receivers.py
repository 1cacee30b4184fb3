"""How a post reaches each kind of receiver."""

from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from typing import NamedTuple, Protocol

import aiohttp
import msgspec

from swingwatch.alarms.alarm import Alarm, AlarmEvent

ALERTS_PATH = "/api/v2/alerts"


class Post(NamedTuple):
    changes: list[AlarmEvent]  # the newest last
    carried: int
    is_sure: bool = True  # false for a repeat of an alarm that may have ended unknown to the sender

    @property
    def id(self) -> str:
        return self.changes[-1].id + (f".with.{self.carried}" if self.carried else "")


class Outcome(NamedTuple):
    status: int | None  # as in HTTP
    trouble: str  # in words, with no secret in them


class Receiver(Protocol):
    @property
    def takes_repeats(self) -> bool: ...

    async def send(self, session: aiohttp.ClientSession, post: Post, valid_until: int) -> Outcome:
        """Raises nothing."""


class Unusable(NamedTuple):
    """Its changes wait, and another gateway may deliver them."""

    why: str
    takes_repeats: bool = False

    async def send(self, session: aiohttp.ClientSession, post: Post, valid_until: int) -> Outcome:
        return Outcome(None, self.why)


class Hook:
    """Posts each change as docs/call-outs.md describes it."""

    takes_repeats = True

    def __init__(self, url: str, token: str | None) -> None:
        self.url, self._credentials = url, {"Authorization": f"Bearer {token}"} if token else {}

    def body_of(self, post: Post, valid_until: int) -> object:
        *earlier, newest = post.changes
        more = {"id": post.id, "earlier": earlier, "valid_until": valid_until}
        return msgspec.to_builtins(newest) | more

    async def send(self, session: aiohttp.ClientSession, post: Post, valid_until: int) -> Outcome:
        headers = {"Content-Type": "application/json", "Idempotency-Key": post.id}
        try:
            async with session.post(
                self.url,
                data=msgspec.json.encode(self.body_of(post, valid_until)),
                headers=headers | self._credentials,
                allow_redirects=False,
            ) as response:
                return Outcome(response.status, f"HTTP {response.status}")
        except (aiohttp.ClientError, OSError, ValueError) as error:
            return Outcome(None, type(error).__name__)  # its text may hold a secret URL


class Alertmanager(Hook):
    """An alert is known by its labels. So an alarm that escalates or eases is a new alert, which
    pages again, and the alert that it was is resolved in the same post."""

    def __init__(
        self,
        url: str,
        token: str | None,
        route: str,
        advice: Callable[[Alarm], str],
        before: Callable[[AlarmEvent], Alarm | None],
    ) -> None:
        """`before` gives the alarm as this route had it before that change, if it did."""
        super().__init__(url.rstrip("/").removesuffix(ALERTS_PATH) + ALERTS_PATH, token)
        self._route, self._advice, self._before = route, advice, before

    async def send(self, session: aiohttp.ClientSession, post: Post, valid_until: int) -> Outcome:
        """Any post fires its alert, even one that another gateway has resolved. So a repeat that
        is not sure only prolongs an alert that still fires."""
        if not post.is_sure and await self._has_resolved(session, post.changes[-1].alarm):
            return Outcome(200, "")
        return await super().send(session, post, valid_until)

    async def _has_resolved(self, session: aiohttp.ClientSession, alarm: Alarm) -> bool:
        """False if it does not say, since a lost page is worse than a second one."""
        query = [("filter", f'{name}="{value}"') for name, value in self._labels(alarm).items()]
        with suppress(aiohttp.ClientError, OSError, ValueError):
            async with session.get(
                self.url, params=query, headers=self._credentials, allow_redirects=False
            ) as response:
                return response.status == 200 and await response.json() == []
        return False

    def body_of(self, post: Post, valid_until: int) -> object:
        newest = post.changes[-1]
        alerts = {}
        for alarm in filter(
            None, [self._before(post.changes[0]), *(c.alarm for c in post.changes)]
        ):
            is_up = alarm is newest.alarm and alarm.ended_at is None
            until_s = valid_until if is_up else min(newest.at, valid_until)
            alerts[alarm.level, alarm.escalations] = self._alert(alarm, until_s)
        return list(alerts.values())

    def _labels(self, alarm: Alarm) -> dict[str, str]:
        labels = {"alertname": "Swingwatch", "alarm": alarm.id, "route": self._route}
        return labels | {"severity": alarm.level, "escalations": str(alarm.escalations)}

    def _alert(self, alarm: Alarm, until_s: float) -> dict[str, object]:
        annotations = {
            "summary": alarm.title,
            "description": alarm.text,
            "advice": self._advice(alarm),
            "kind": alarm.kind,
            "acknowledged_by": alarm.acknowledged_by,
            "acknowledged_reason": alarm.acknowledged_reason,
        }
        return {
            "labels": self._labels(alarm),
            "annotations": {name: text for name, text in annotations.items() if text},
            "startsAt": _instant(min(alarm.raised_at, until_s)),
            "endsAt": _instant(until_s),
        }


def _instant(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).isoformat()
