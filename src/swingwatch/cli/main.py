"""Finds the command's module and reports its errors."""

import argparse
import os
import sys
from collections.abc import Sequence
from importlib import import_module
from typing import NoReturn

from swingwatch.cluster import logs
from swingwatch.errors import UserError

COMMANDS = {
    "up": "run a whole cluster on this machine, with real PMUs or a simulated grid",
    "status": "show a cluster's nodes and its health",
    "watch": "follow records as they are published",
    "desk": "acknowledge, shelve and write notes, and read the shift log, limits and routes",
    "analyze": "find the swings and modes in a recording, or study a folder of them",
    "console": "browse a study that `analyze` has saved",
    "map": "show how each channel of a stream or recording is read",
    "replay": "export an area's raw samples",
    "download": "fetch an event's whole package, or a day's or a shift's report",
    "audit": "verify that no record has changed, and compute a window again",
    "drill": "run a cluster under faults and check each promise",
    "bench": "repeat the measurements in the docs",
    "init": "write configuration and certificates for several machines",
    "node": "run one node, or one machine's nodes",
    "token": "add, list or revoke tokens for the gateways' API",
    "backup": "copy a running cluster's records, alarms and raw samples into a folder",
    "restore": "restore a stopped machine from a backup",
    "ledger": "inspect the ledger's members, or replace a lost one",
}


class OneLineParser(argparse.ArgumentParser):
    def error(self, message: str) -> NoReturn:
        self.exit(2, f"{self.prog}: {message}\n")


def dispatch(arguments: Sequence[str]) -> int:
    parser = OneLineParser(prog="swingwatch")
    if arguments[:1] == ["--version"]:  # only then, as reading the metadata is slow
        print("swingwatch", import_module("importlib.metadata").version("swingwatch"))
        return 0
    parser.add_argument("--version", action="store_true", help="print the release, and exit")
    commands = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for name, summary in COMMANDS.items():
        command = commands.add_parser(name, help=summary, description=summary)
        if name in arguments[:1]:  # importing only this one keeps small commands quick
            module = import_module(f"swingwatch.cli.{name}")
            module.add_arguments(command)
    options = parser.parse_args(arguments)
    return module.run(options) or 0


def main() -> None:
    logs.configure()
    try:
        sys.exit(dispatch(sys.argv[1:]))
    except BrokenPipeError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        sys.exit(141)
    except (UserError, OSError) as error:
        sys.exit(f"swingwatch: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
