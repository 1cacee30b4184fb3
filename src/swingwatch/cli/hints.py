"""Options for what a recording may leave unsaid."""

import argparse
from dataclasses import fields

from swingwatch.phasor.readers.source import UNITS, Hints


def add_hints(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("what a recording may leave unsaid").add_argument
    add("--map", metavar="CSV", help="what its channels are; `swingwatch map` writes one")
    add("--rate", type=float, metavar="N", help="rows a second, where there are no usable times")
    add("--unit", type=str.lower, choices=UNITS, help="of its frequencies, speeds or angles")
    # These say what a file leaves unsaid. A per-unit file of a 50 Hz grid read a fifth too high
    # when 60 Hz was assumed, and the gain of the others was not measured. They are off since the
    # file's own word is better. Give one when it lacks that: journal/reading-recordings.md.
    add("--nominal", type=int, metavar="HZ", help="50 or 60, for per-unit values")
    add("--status", metavar="CODE", help="hex, decimal or opc: how a table writes its statuses")
    add("--zeros", metavar="WORD", help="lost or measured: what a power or current of 0 is")
    add("--decimal", metavar="MARK", help="point or comma, where 1,200 could be read both ways")
    add("--time", metavar="HEADING", help="the column that has the times, where several might")
    add("--timezone", metavar="ZONE", help="of its times, such as Europe/Oslo (default: UTC)")
    add("--day-first", action="store_true", default=None, help="01/02/2024 is 1 February")
    add("--month-first", action="store_false", default=None, dest="day_first", help="2 January")


def hints_of(options: argparse.Namespace) -> Hints:
    return Hints(**{field.name: getattr(options, field.name) for field in fields(Hints)})
