"""Fetches an event's package or a day's or a shift's report from a gateway."""

import argparse
import asyncio
import tempfile
from functools import partial
from pathlib import Path
from urllib.parse import quote

import aiohttp
from tqdm import tqdm

from swingwatch.cli.arguments import gateway_options, gateway_token, instant
from swingwatch.errors import UserError
from swingwatch.gateway.follow import open_session
from swingwatch.offline.package import Package
from swingwatch.phasor.names import printable
from swingwatch.system.files import replace_durably

PATIENCE = aiohttp.ClientTimeout(connect=10, sock_read=900)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    shared = gateway_options()
    shared.add_argument("--out", type=Path, required=True, metavar="FILE")
    kind = partial(parser.add_subparsers(dest="kind", required=True).add_parser, parents=[shared])
    add = kind("package", help="an event's samples, records and report").add_argument
    add("event", help="its id, from the console or /v1/events")
    add("--areas", metavar="AREA,...", help="default: all")
    add("--from", dest="from_s", type=instant, metavar="T", help="default: 50 s before its start")
    add("--to", dest="to_s", type=instant, metavar="T", help="default: 20 s after its end")
    add = kind("report", help="a day's modes, events, alarms and PMUs").add_argument
    add("day", nargs="?", metavar="YYYY-MM-DD", help="default: yesterday")
    add("--timezone", metavar="ZONE", help="of that day, such as Europe/Oslo")
    add = kind("shift", help="a span's alarms, notes and verdicts").add_argument
    add("--from", dest="from_s", type=instant, metavar="T", help="default: 12 hours earlier")
    add("--to", dest="to_s", type=instant, metavar="T", help="default: now")


def run(options: argparse.Namespace) -> None:
    if options.kind == "report":
        _download(options, "/v1/report", {"day": options.day, "timezone": options.timezone})
        return
    from_s, to_s = (None if each is None else int(each) for each in (options.from_s, options.to_s))
    if options.kind == "shift":
        path = "/v1/shift.csv" if options.out.suffix == ".csv" else "/v1/shift/report"
        _download(options, path, {"from": from_s, "to": to_s})
        return
    query = {"areas": options.areas, "from": from_s, "to": to_s}
    _download(options, f"/v1/events/{quote(options.event, '')}/package", query)
    areas = Package(options.out).contents.areas
    print(f"{options.out} has samples of {sum(a.has_samples for a in areas)} of {len(areas)} areas")
    if short := [area for area in areas if area.lacks]:
        raise UserError(f"{len(short)} areas are not whole. The first: {printable(short[0].lacks)}")


def _download(options: argparse.Namespace, path: str, query: dict[str, str | int | None]) -> None:
    """Replaces --out only once the whole answer has come."""
    if not options.out.parent.is_dir():
        raise UserError(f"there is no folder {options.out.parent}")

    async def fetch(draft: Path) -> None:
        url, token = options.url.rstrip("/") + path, gateway_token()
        given = {name: value for name, value in query.items() if value is not None}
        async with (
            open_session(token, options.ca) as session,
            session.get(url, params=given, timeout=PATIENCE) as response,
        ):
            if not response.ok:
                raise UserError(printable(str((await response.json()).get("error"))))
            with draft.open("wb") as file, tqdm(unit="B", unit_scale=True, disable=None) as bar:
                async for chunk in response.content.iter_any():
                    bar.update(file.write(chunk))

    with tempfile.TemporaryDirectory(prefix=".download-", dir=options.out.parent) as folder:
        try:
            asyncio.run(fetch(draft := Path(folder, "draft")))
        except aiohttp.ClientError as error:
            raise UserError(f"{options.url} gave no whole answer: {error}") from None
        replace_durably(draft, options.out)
