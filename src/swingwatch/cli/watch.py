"""Prints records as they are published, each window that is overdue, and alarms."""

import argparse
import asyncio
import ssl
import sys
from pathlib import Path

from swingwatch.cli.arguments import TOKEN_VARIABLE, gateway_token, gateway_url
from swingwatch.cli.terminal import Terminal
from swingwatch.errors import UserError
from swingwatch.gateway.follow import Late, Published, follow
from swingwatch.gateway.positions import Position


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.epilog = f"A gateway's token, if it needs one, is read from {TOKEN_VARIABLE}."
    parser.add_argument(
        "--url", action="append", required=True, type=gateway_url, help="a gateway; repeat it"
    )
    parser.add_argument(
        "--json", action="store_true", help="each whole record, as one JSON object a line"
    )
    parser.add_argument(
        "--after", type=_record_id, metavar="ID", help="resume after this record (0: all)"
    )
    parser.add_argument("--ca", type=Path, metavar="PEM", help="the authority to trust for https")


def run(options: argparse.Namespace) -> None:
    try:
        asyncio.run(_watch(options))
    except (ssl.SSLError, FileNotFoundError, IsADirectoryError) as error:
        raise UserError(f"cannot read a PEM certificate from {options.ca}: {error}") from None


async def _watch(options: argparse.Namespace) -> None:
    token = gateway_token()
    terminal = Terminal(options.json)
    alarms = asyncio.create_task(terminal.follow_alarms(options.url, token, options.ca))
    last = None
    try:
        async for item in follow(options.url, options.after, token=token, authority=options.ca):
            terminal.show(item)
            own = item.published if isinstance(item, Late) else item
            last = own if isinstance(own, Published) else last
    finally:
        if last and last.id != str(last.sequence):
            print(f"To resume, give --after {last.id}", file=sys.stderr)
        alarms.cancel()
        await asyncio.gather(alarms, return_exceptions=True)


def _record_id(text: str) -> str:
    try:
        return str(Position.read(text))
    except ValueError:
        raise argparse.ArgumentTypeError(
            f"{text!r} is not a record's sequence number or id"
        ) from None
