"""Fetches an event's whole package."""

import argparse
from urllib.parse import quote

from swingwatch.cli.arguments import instant
from swingwatch.cli.download import add_download_arguments, download
from swingwatch.errors import UserError
from swingwatch.offline.package import package_at
from swingwatch.phasor.names import printable


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("event", help="its id, from the console or /v1/events")
    add_download_arguments(parser)
    add("--areas", metavar="AREA,...", help="default: all")
    add("--from", dest="from_s", type=instant, metavar="T", help="default: 50 s before its start")
    add("--to", dest="to_s", type=instant, metavar="T", help="default: 20 s after its end")


def run(options: argparse.Namespace) -> None:
    from_s, to_s = (None if each is None else int(each) for each in (options.from_s, options.to_s))
    query = {"areas": options.areas, "from": from_s, "to": to_s}
    download(options, f"/v1/events/{quote(options.event, '')}/package", query)
    if (package := package_at(options.out)) is None:
        raise UserError(f"what {options.url} sent is no package")
    areas = package.contents.areas
    print(f"{options.out} has samples of {sum(a.has_samples for a in areas)} of {len(areas)} areas")
    if short := [area for area in areas if area.lacks]:
        raise UserError(f"{len(short)} areas are not whole. The first: {printable(short[0].lacks)}")
