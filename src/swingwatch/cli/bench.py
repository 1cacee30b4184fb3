"""Runs one module of the checkout's `bench/commands`, which has `add_arguments` and `run`."""

import argparse
from pkgutil import iter_modules

from swingwatch.cli.checkout import import_from_checkout
from swingwatch.cli.main import OneLineParser
from swingwatch.errors import UserError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("name", nargs="?", help="without one, lists them")
    parser.add_argument("options", nargs=argparse.REMAINDER, help="see `bench NAME --help`")


def run(options: argparse.Namespace) -> int | None:
    names = [
        module.name for module in iter_modules(import_from_checkout("bench.commands").__path__)
    ]
    if options.name is None:
        print("\n".join(names))
        return 0
    if options.name not in names:
        raise UserError(f"there is no benchmark {options.name!r}; choose from {', '.join(names)}")
    module = import_from_checkout(f"bench.commands.{options.name}")
    parser = OneLineParser(prog=f"swingwatch bench {options.name}", description=module.__doc__)
    module.add_arguments(parser)
    status: int | None = module.run(parser.parse_args(options.options))
    return status
