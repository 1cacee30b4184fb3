"""Runs the checkout's `drill/command.py`."""

import argparse

from swingwatch.cli.checkout import import_from_checkout


def add_arguments(parser: argparse.ArgumentParser) -> None:
    import_from_checkout("drill.command").add_arguments(parser)


def run(options: argparse.Namespace) -> int:
    status: int = import_from_checkout("drill.command").run(options)
    return status
