"""Prints records as they are published, and each window that is overdue."""

import argparse
import asyncio
import os
import ssl
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from swingwatch.errors import UserError
from swingwatch.gateway.follow import Late, Published, follow
from swingwatch.gateway.lines import describe
from swingwatch.gateway.overdue import Overdue

TOKEN_VARIABLE = "SWINGWATCH_TOKEN"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = f"A gateway's token, if it needs one, is read from {TOKEN_VARIABLE}."
    parser.add_argument(
        "--url", action="append", required=True, type=_gateway_url, help="a gateway; repeat it"
    )
    parser.add_argument("--json", action="store_true", help="one JSON object a line")
    parser.add_argument(
        "--after", type=_sequence, metavar="SEQUENCE", help="resume after this record (0: all)"
    )
    parser.add_argument("--ca", type=Path, metavar="PEM", help="the authority to trust for https")


def run(options: argparse.Namespace) -> None:
    try:
        asyncio.run(_watch(options))
    except (ssl.SSLError, FileNotFoundError, IsADirectoryError) as error:
        raise UserError(f"cannot read a PEM certificate from {options.ca}: {error}") from None


async def _watch(options: argparse.Namespace) -> None:
    token = os.environ.get(TOKEN_VARIABLE, "").strip()
    async for item in follow(options.url, options.after, token=token, authority=options.ca):
        print(_json(item).decode() if options.json else _text(item), flush=True)


def _json(item: Published | Overdue) -> bytes:
    if isinstance(item, Late):
        fields = msgspec.structs.asdict(item)
        return msgspec.json.encode(fields | {"record": msgspec.Raw(fields.pop("published").body)})
    return item.body if isinstance(item, Published) else msgspec.json.encode(item)


def _text(item: Published | Overdue) -> str:
    if isinstance(item, Late):
        return f"LATE, {item.age_s:.1f} s old and not current: {describe(item.published.record)}"
    return describe(item.record if isinstance(item, Published) else item)


def _gateway_url(text: str) -> str:
    try:
        url = urlsplit(text)
        if url.scheme in ("http", "https") and url.hostname and url.port != 0:
            return text
    except ValueError:
        pass
    raise argparse.ArgumentTypeError(f"{text!r} is not a URL such as http://127.0.0.1:8640")


def _sequence(text: str) -> int:
    if not text.isdecimal():
        raise argparse.ArgumentTypeError(f"{text!r} is not a record's sequence number")
    return int(text)
