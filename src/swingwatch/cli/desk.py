"""An operator's desk from the terminal: the shift log, guides, limits and routes."""

import argparse
import asyncio
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any
from urllib.parse import quote

import aiohttp

from swingwatch.cli.arguments import between, gateway_options, gateway_token, instant
from swingwatch.errors import UserError
from swingwatch.events.words import moment
from swingwatch.gateway.follow import open_session
from swingwatch.phasor.names import printable

PATIENCE = aiohttp.ClientTimeout(total=60)
Json = Any
Ask = Callable[..., Json]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    shared = gateway_options()
    task = partial(parser.add_subparsers(dest="task", required=True).add_parser, parents=[shared])
    task("alarms", help="list the alarms, with their ids and guides")
    add = task("acknowledge", help="acknowledge an alarm").add_argument
    add("id", help="from `desk alarms`")
    add("--reason")
    add("--escalations", type=int, default=0, metavar="N", help="that `desk alarms` showed")
    add = task("note", help="add a note or a verdict to an alarm or an event").add_argument
    add("id", help="of the alarm or the event")
    add("text", nargs="?")
    add("--verdict", choices=["real", "false", "test"])
    add("--cause", help="goes with the verdict")
    add = task("shelve", help="shelve areas, a band, or a tone at one terminal").add_argument
    add("--areas", metavar="AREA,...", help="their ids")
    add("--terminal", help="shelve the band only at this terminal of the one area")
    add("--band", nargs=2, type=between(0.0, 99.0), metavar="HZ", default=[None, None])
    add("--hours", type=between(0.0, 168.0), default=8, help="0 ends the shelving; default: 8")
    add("--reason")
    add = task("shift", help="print the shift log of a span").add_argument
    add("--from", dest="from_s", type=instant, metavar="T", help="default: 12 hours earlier")
    add("--to", dest="to_s", type=instant, metavar="T", help="default: now")
    task("guides", help="list the site's guides")
    task("limits", help="list the terminals' limits, with their sizes now")
    add = task("routes", help="list the call-outs' routes, and fail if one does").add_argument
    add("--test", metavar="ROUTE", help="first send this one a test")


def run(options: argparse.Namespace) -> None:
    for line in TASKS[options.task](partial(_ask, options), options):
        indent = len(line) - len(line.lstrip(" "))
        print(" " * indent + printable(line))  # operators and areas chose some of these words


def _alarms(ask: Ask, _: argparse.Namespace) -> Iterator[str]:
    said = ask("GET", "alarms")
    for alarm in said["alarms"]:
        state = "ended" if alarm["ended_at"] else alarm["level"].upper()
        seen = f"acknowledged by {by}" if (by := alarm["acknowledged_by"]) else "unacknowledged"
        count = f" (--escalations {alarm['escalations']})" if alarm["escalations"] else ""
        yield f"{alarm['id']} {state}, {seen}{count}"
        yield f"  {alarm['text']}"
        yield from (f"  {line}" for line in _guide_lines(said["guides"].get(alarm["id"], [])))
    if not said["alarms"]:
        yield "There is no alarm."


def _acknowledge(ask: Ask, options: argparse.Namespace) -> Iterator[str]:
    path = f"alarms/{quote(options.id, '')}/acknowledge"
    alarm = ask("POST", path, reason=options.reason, escalations=options.escalations)
    yield f"Acknowledged by {alarm['acknowledged_by']}: {alarm['text']}"


def _note(ask: Ask, options: argparse.Namespace) -> Iterator[str]:
    path = f"{'events' if options.id[:1].isdigit() else 'alarms'}/{quote(options.id, '')}/note"
    note = ask("POST", path, text=options.text, verdict=options.verdict, cause=options.cause)
    yield f"Logged at {moment(note['at'])} for {note['by']}."


def _shelve(ask: Ask, options: argparse.Namespace) -> Iterator[str]:
    given = {name: getattr(options, name) for name in ("areas", "terminal", "reason")}
    given |= dict(zip(("from_hz", "to_hz"), options.band, strict=True))
    said = ask("POST", "alarms/shelve", **given, seconds=round(options.hours * 3600))
    yield from list(_shelved(said)) or ["Nothing is shelved."]


def _shift(ask: Ask, options: argparse.Namespace) -> Iterator[str]:
    said = ask("GET", "shift", **{"from": options.from_s, "to": options.to_s})
    share = said["false_share"]
    judged = "" if share is None else f" {share:.0%} of those judged real or false were false."
    span = f"{moment(said['start'])} to {moment(said['end'])}"
    yield f"{span}. Alarms: {len(said['alarms'])}.{judged}"
    if said["known_from"]:
        yield f"The log has dropped all before {moment(said['known_from'])}."
    for alarm in said["alarms"]:
        verdict = f" Verdict: {alarm['verdict']}." if alarm["verdict"] else ""
        yield f"{moment(alarm['raised_at'])} {alarm['level'].upper()} {alarm['id']}{verdict}"
        yield f"  {alarm['text']}"
    for deed in said["deeds"]:
        about = f" ({subject})" if (subject := deed["alarm"] or deed["event"]) else ""
        yield f"{moment(deed['at'])} {deed['by']} {deed['what']}{about}"
        yield from (f"  {line}" for line in deed["text"].splitlines())
    yield from _shelved(said)


def _guides(ask: Ask, _: argparse.Namespace) -> Iterator[str]:
    yield from list(_guide_lines(ask("GET", "guides")["guides"])) or ["There is no guide."]


def _limits(ask: Ask, _: argparse.Namespace) -> Iterator[str]:
    for each in (limits := ask("GET", "limits")["limits"]):
        unit, size = each["unit"], each["size"]
        bounds = (f"{name} {each[name]:g} {unit}" for name in ("alert", "emergency") if each[name])
        now = "not watched" if size is None else f"{size:.3g} {unit}, {each['state']}"
        yield (
            f"{each['terminal']} in area {each['area']}, {each['from_hz']:g} to"
            f" {each['to_hz']:g} Hz: {now} ({', '.join(bounds) or 'trend only'})"
        )
    if not limits:
        yield "No terminal has a limit of its own."


def _routes(ask: Ask, options: argparse.Namespace) -> Iterator[str]:
    if options.test:
        ask("POST", f"routes/{quote(options.test, '')}/test")
        yield f"{options.test} took the test."
    for each in (routes := ask("GET", "routes")["routes"]):
        yield f"{each['name']} ({each['format']}): {each['takes']}. {each['waiting']} waiting."
        if each["trouble"]:
            yield f"  Failing: {each['trouble']}."
    if not routes:
        yield "There is no route."
    if any(each["trouble"] for each in routes):
        raise UserError("a route is not taking alarms")


def _guide_lines(guides: Json) -> Iterator[str]:
    for guide in guides:
        yield f"Guide for {guide['place']}:"
        yield from (f"  {line}" for line in guide["text"].splitlines())
        if guide["contact"]:
            yield f"  Contact: {guide['contact']}"


def _shelved(said: Json) -> Iterator[str]:
    for each in said["shelved"] + said["shelved_bands"] + said["shelved_tones"]:
        parts = [f"{each['from_hz']:g} to {each['to_hz']:g} Hz"] if "from_hz" in each else []
        parts += [f"at {each['terminal']} in"] if "terminal" in each else []
        parts += [f"area {each['area']}"] if "area" in each else []
        why = f": {each['reason']}" if each["reason"] else ""
        yield f"Shelved until {moment(each['until'])} by {each['by']}, {' '.join(parts)}{why}"


def _ask(options: argparse.Namespace, method: str, path: str, **given: object) -> Json:
    """Operators' words go in the body, since the security log keeps each path."""
    url, token = f"{options.url.rstrip('/')}/v1/{path}", gateway_token()
    values = {name: str(value) for name, value in given.items() if value is not None}
    params, body = (None, values) if method == "POST" else (values, None)

    async def answer() -> Json:
        async with (
            open_session(token, options.ca) as session,
            session.request(method, url, params=params, data=body, timeout=PATIENCE) as response,
        ):
            said = await response.json()
            if not response.ok:
                raise UserError(printable(str(said.get("error"))))
            return said

    try:
        return asyncio.run(answer())
    except (aiohttp.ClientError, TimeoutError) as error:
        raise UserError(f"{options.url} gave no whole answer: {error}") from None


TASKS: dict[str, Callable[[Ask, argparse.Namespace], Iterator[str]]] = {
    "alarms": _alarms,
    "acknowledge": _acknowledge,
    "note": _note,
    "shelve": _shelve,
    "shift": _shift,
    "guides": _guides,
    "limits": _limits,
    "routes": _routes,
}
