"""Runs one module of the checkout's `bench/commands`, which has `add_arguments` and `run`."""

import argparse
import sys
from importlib import import_module
from pathlib import Path
from pkgutil import iter_modules

from swingwatch.cli.main import OneLineParser
from swingwatch.errors import UserError

CHECKOUT = Path(__file__).resolve().parents[3]


def _names() -> list[str]:
    return [module.name for module in iter_modules([str(CHECKOUT / "bench" / "commands")])]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("name", nargs="?", help="without one, lists them")
    parser.add_argument("options", nargs=argparse.REMAINDER, help="see `bench NAME --help`")


def run(options: argparse.Namespace) -> int | None:
    names = _names()
    if not names:
        raise UserError("benchmarks are not installed: run `./run bench` in a checkout")
    if options.name is None:
        print("\n".join(names))
        return 0
    if options.name not in names:
        raise UserError(f"there is no benchmark {options.name!r}; choose from {', '.join(names)}")
    sys.path.insert(0, str(CHECKOUT))
    module = import_module(f"bench.commands.{options.name}")
    parser = OneLineParser(prog=f"swingwatch bench {options.name}", description=module.__doc__)
    module.add_arguments(parser)
    status: int | None = module.run(parser.parse_args(options.options))
    return status
