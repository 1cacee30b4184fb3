"""The routes: which alarms each takes up, and when. Each has its own cursors and its own task.

A route takes up an alarm with the first change that it is for, and the same entry of the log says
so. One with `after_minutes` waits for the change `unacknowledged`, which any gateway may log. From
then on the route is owed each change, so whoever was called also hears of the alarm's end.
"""

import asyncio
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from swingwatch.alarms.alarm import Alarm, AlarmEvent, alarm_event
from swingwatch.alarms.book import WEBHOOK, Book, Delivered
from swingwatch.alarms.guides import advice_words, guides_for, is_for
from swingwatch.config import GatewaySettings, NodeContext
from swingwatch.config.control_room import import_extra
from swingwatch.config.desk import WEB, CallOut
from swingwatch.errors import UserError
from swingwatch.events.words import Names
from swingwatch.gateway.alarms.receivers import (
    Alertmanager,
    Hook,
    Outcome,
    Post,
    Receiver,
    Unusable,
)
from swingwatch.gateway.alarms.webhook import Sources, Webhook
from swingwatch.ledger.client import Unavailable

WEBHOOK_NAME = "(webhook_url)"  # as it is shown. No route can have this name
LOOK_EVERY_S = 1.0
FORGET_AFTER_S = 86_400  # what is owed to a route that the settings no longer have
TEST = "This is a test of the route {}, sent by {}. Nothing is wrong."


class RouteState(Struct, kw_only=True):
    """As this gateway knows it. The address may be a secret, and is left out."""

    name: str
    format: str
    takes: str  # which alarms, in words
    waiting: int  # changes that it has not had
    trouble: str | None  # why it cannot be used, or did not take a change or a repeat
    taken_at: float | None  # when it last took a post from this gateway


class CallOuts:
    def __init__(self, context: NodeContext, sources: Sources, names: Names) -> None:
        self._context, self._sources, self._names, self._log = context, sources, names, sources.log
        self._routes = {route.name: route for route in self._settings.routes}
        # The alarms that each route has had from this gateway's memory, and not through the log.
        self._unlogged = {name: set[str]() for name in self._routes}
        self.webhooks: dict[str, Webhook] = {}
        for name, route in self._routes.items():
            own = sources._replace(
                unlogged=partial(self._unlogged_for, route), is_called=partial(self._has, name)
            )
            self.webhooks[name] = Webhook(self._receiver(route), own, context.name, name)
        if self._settings.webhook_url:
            self.webhooks[WEBHOOK] = Webhook(self._receiver(None), sources, context.name, WEBHOOK)
        self._log.routes_for = self._routes_for

    @property
    def _settings(self) -> GatewaySettings:
        return self._context.config.gateway

    def take_settings(self) -> None:
        """A new bundle may have new secrets. A change of the routes restarts the gateway."""
        for name, route in self._routes.items():
            self.webhooks[name].receiver = self._receiver(route)
        if WEBHOOK in self.webhooks and self._settings.webhook_url:
            self.webhooks[WEBHOOK].receiver = self._receiver(None)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for name, webhook in self.webhooks.items():
                tasks.create_task(webhook.run())
                tasks.create_task(self._keep_reading_secrets(name))
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                with suppress(Unavailable):
                    if self._next_change(self._log.book):
                        await self._log.commit(self._next_change)

    async def _keep_reading_secrets(self, name: str) -> None:
        """While the route fails, since a file may have come late, or may have a new token."""
        webhook, route, known = self.webhooks[name], self._routes.get(name), None
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            settings, read = self._settings, partial(_secret_in, self._context.bundle)
            files = (route.url_file, route.token_file) if route else (settings.webhook_token_file,)
            if webhook.trouble and any(files):
                with suppress(UserError):
                    if (secrets := [await asyncio.to_thread(read, f) for f in files]) != known:
                        known, webhook.receiver = secrets, self._receiver(route)

    def problems(self) -> list[str]:
        failing = (name for name, webhook in self.webhooks.items() if webhook.trouble)
        return [f"The {f'route {n}' if n else 'webhook'} is not taking alarms." for n in failing]

    def states(self) -> list[RouteState]:
        states = []
        for name, webhook in self.webhooks.items():
            route = self._routes.get(name)
            state = RouteState(
                name=name or WEBHOOK_NAME,
                format=route.format if route else "webhook",
                takes=_takes(route, self._names) if route else "Every alarm",
                waiting=len(webhook.owed()),
                trouble=webhook.trouble,
                taken_at=webhook.taken_at,
            )
            states.append(state)
        return states

    async def try_out(self, name: str, operator: str) -> Outcome | None:
        """Sends an alarm that says that it is a test. It is not logged, so it expires. Returns None
        if there is no such route."""
        if (webhook := self.webhooks.get(WEBHOOK if name == WEBHOOK_NAME else name)) is None:
            return None
        now = round(self._sources.now_s())
        text, times = TEST.format(name, operator), {"raised_at": now, "changed_at": now}
        alarm = Alarm(id=f"test-{now}", kind="blind", level="advisory", text=text, **times)  # type: ignore[arg-type]
        event = alarm_event("raised", now, replace(alarm, recorded=False))
        event.alarm.title = "Test"
        return await webhook.try_out(Post([event], 0))

    def _receiver(self, route: CallOut | None) -> Receiver:
        """None is for `webhook_url`. One that cannot be set up must not stop the gateway."""
        try:
            if route:
                return self._working_receiver(route)
            token = _secret_in(self._context.bundle, self._settings.webhook_token_file)
            return Hook(self._settings.webhook_url or "", token)
        except UserError as error:
            return Unusable(str(error))

    def _working_receiver(self, route: CallOut) -> Receiver:
        bundle = self._context.bundle
        url, token = _url_of(route, bundle), _secret_in(bundle, route.token_file)
        if route.format == "apprise":
            module = import_extra("swingwatch.gateway.alarms.messengers", "apprise")
            messenger: Receiver = module.Messenger(url, route.name, self._advice)
            return messenger
        if route.format == "alertmanager":
            return Alertmanager(url, token, route.name, self._advice, partial(self._before, route))
        return Hook(url, token)

    def _advice(self, alarm: Alarm) -> str:
        if alarm.title == "Test":
            return "There is nothing to do."
        return advice_words(alarm, guides_for(alarm, self._settings, self._names))

    def _before(self, route: CallOut, change: AlarmEvent) -> Alarm | None:
        had = None
        for each in (*self._log.history, *self._sources.unlogged()):
            if each.id == change.id:
                break
            if each.alarm.id == change.alarm.id and (had or self._takes_up(route, each)):
                had = each.alarm
        return had

    def _takes_up(self, route: CallOut, event: AlarmEvent) -> bool:
        if route.after_minutes:
            return route.name in event.routes
        is_news = event.event not in ("acknowledged", "unacknowledged") and not event.alarm.ended_at
        return is_news and is_for(route, event.alarm, self._settings)

    def _routes_for(self, event: AlarmEvent) -> list[str]:
        called = self._log.book.called.get(event.alarm.id, ())
        own = (route for name, route in self._routes.items() if name not in called)
        has_had = (name for name, ids in self._unlogged.items() if event.alarm.id in ids)
        return sorted({*(route.name for route in own if self._takes_up(route, event)), *has_had})

    def _has(self, name: str, alarm_id: str) -> bool:
        called = self._sources.known().book.called
        return name in called.get(alarm_id, ()) or alarm_id in self._unlogged[name]

    def _unlogged_for(self, route: CallOut) -> list[AlarmEvent]:
        """Nothing can be acknowledged without the ledger, so the time alone calls a later route."""
        events, taken = self._sources.unlogged(), self._unlogged[route.name]
        due_s = self._sources.now_s() - 60 * route.after_minutes
        newest = {each.alarm.id: each.alarm for each in events}
        waiting = self._up_in_memory() if events and route.after_minutes else ()
        for alarm in (each.alarm for each in events):
            is_due = alarm.raised_at <= due_s and alarm.id in waiting
            if (is_due or not route.after_minutes) and is_for(route, alarm, self._settings):
                taken.add(alarm.id)
        taken.intersection_update([*newest, *self._log.book.alarms] if taken else ())
        return [each for each in events if self._has(route.name, each.alarm.id)]

    def _up_in_memory(self) -> set[str]:
        """Once the log has an alarm as it stands, only the log makes a route due."""
        up = (each for each in self._sources.listed() if each.ended_at is None)
        logged = self._sources.known().book.alarms
        return {each.id for each in up if not each.recorded or each.id not in logged}

    def _next_change(self, book: Book) -> AlarmEvent | Delivered | None:
        now = round(self._sources.now_s())
        later = [each for each in self._routes.values() if each.after_minutes]
        for alarm in book.active() if later else ():
            if due := [route.name for route in later if self._is_due(route, alarm, book, now)]:
                event = alarm_event("unacknowledged", max(now, alarm.changed_at), alarm)
                count = len(book.called.get(alarm.id, ()))  # as two may fall in one second
                return replace(event, id=f"{event.id}.call{count}", routes=due)
        strays = (
            key for key, own in book.owed.items() if own.route not in (*self._routes, WEBHOOK)
        )
        old = (key for key in strays if book.owed[key].event.at < now - FORGET_AFTER_S)
        return next(map(Delivered, old), None)

    def _is_due(self, route: CallOut, alarm: Alarm, book: Book, now_s: float) -> bool:
        return (
            alarm.acknowledged_at is None
            and route.name not in book.called.get(alarm.id, ())
            and is_for(route, alarm, self._settings)
            and now_s - self._waiting_since_s(alarm) >= 60 * route.after_minutes
        )

    def _waiting_since_s(self, alarm: Alarm) -> float:
        """Since it rose, or since it first escalated after its last acknowledgement."""
        escalated_s = alarm.raised_at
        for each in reversed(self._log.history) if alarm.escalations else ():
            if each.alarm.id == alarm.id and each.event == "escalated":
                escalated_s = each.at
            elif each.alarm.id == alarm.id and each.event == "acknowledged":
                return escalated_s
        return alarm.raised_at


def _takes(route: CallOut, names: Names) -> str:
    levels = {"advisory": "Alarms", "alert": "Alerts and emergencies", "emergency": "Emergencies"}
    places = [*route.modes, *(names.get(n) or f"area {n}" for n in route.areas), *route.terminals]
    words = levels[route.level] + f" about the {route.about}" * (route.about != "anything")
    words += f" at {', '.join(places)}" * bool(places)
    return words + f", after {route.after_minutes:g} min unacknowledged" * bool(route.after_minutes)


def _url_of(route: CallOut, bundle: Path) -> str:
    url = route.url or _secret_in(bundle, route.url_file) or ""
    if route.format != "apprise" and not url.startswith(WEB):
        raise UserError(f"{route.url_file} must hold a URL that starts with http:// or https://")
    return url


def _secret_in(bundle: Path, name: str | None) -> str | None:
    try:
        return None if name is None else (bundle / name).read_text(encoding="utf-8-sig").strip()
    except OSError as error:
        raise UserError(f"cannot read {name}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise UserError(f"cannot read {name}: it is not UTF-8 text") from None
