"""`map`: proposes the signal map of a stream or of recordings, for a user to check and correct."""

import argparse
import json
import logging
import re
import sys
from collections import defaultdict
from pathlib import Path

from swingwatch.cli.hints import add_hints, hints_of
from swingwatch.errors import UserError
from swingwatch.phasor.codec.data import Layout, layout_of
from swingwatch.phasor.codec.proposal import stream_signals
from swingwatch.phasor.codec.trios import settled_by
from swingwatch.phasor.names import folded, printable, some_of
from swingwatch.phasor.probe import probe
from swingwatch.phasor.readers.grouping import area_ids
from swingwatch.phasor.readers.source import Hints
from swingwatch.phasor.signal_map import ASSUMED, SETTINGS, UNCLEAR, Signal, as_text

_ADDRESS = re.compile(r"\[?(?P<host>[\w.:-]+?)\]?:(?P<port>\d{1,5})(?:/(?P<idcode>\d{1,5}))?")

log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("sources", nargs="+", metavar="FILE|HOST:PORT[/IDCODE]",
        help="recordings, or streams over TCP")  # fmt: skip
    add("--areas", nargs="?", const="", metavar="MACHINE,...",
        help="print a description's [[areas]] instead, spread over these machines")  # fmt: skip
    add_hints(parser)


def run(options: argparse.Namespace) -> None:
    for handler in logging.getLogger().handlers:  # its warnings are for a person
        handler.setFormatter(logging.Formatter("%(message)s"))
    hints, streams, files = hints_of(options), {}, []
    rows = hints.signal_map.draft = list[Signal]()
    for source in options.sources:
        if Path(source).exists() or not (address := _ADDRESS.fullmatch(source)):
            files.append(Path(source))
            continue
        host, port, idcode = address["host"], int(address["port"]), int(address["idcode"] or 1)
        if max(port, idcode) > 0xFFFF:
            raise UserError(f"{source}: a port and an IDCODE are at most 65535")
        configuration, frames = probe(host, port, idcode)
        layout = Layout(layout_of(configuration).configuration, hints.signal_map)
        layout = Layout(settled_by(layout, [frames]), hints.signal_map)
        streams[host, port, layout.configuration.idcode] = layout
        rows += stream_signals(layout, frames)
    if options.areas is not None and (files or not options.map):
        raise UserError("--areas needs streams, and a --map that gives each station's area")
    from swingwatch.phasor.readers.files import read_files  # pandas is slow to import

    list(read_files(files, hints))  # it also names the rows of the map that match nothing
    if not rows:
        raise UserError("an NPZ file says what its arrays are, and needs no map")
    rows = _once_each(rows)
    if options.areas is None:
        text = as_text([Signal(*map(printable, row)) for row in rows], _settings(hints))
    else:
        text = _areas(streams, options.map, list(filter(None, options.areas.split(","))))
    sys.stdout.buffer.write(text.encode())
    if assumed := [row.channel for row in rows if row.basis == ASSUMED]:
        log.info("%d channels rest on an assumption: %s", len(assumed), some_of(assumed))
    unclear = [row.channel for row in rows if UNCLEAR in row]
    log.info("%d channels, of which %d are unclear%s", len(rows), len(unclear),
             f" and have a {UNCLEAR}: {some_of(unclear)}" * bool(unclear))  # fmt: skip


def _once_each(rows: list[Signal]) -> list[Signal]:
    """Where files read a channel differently, its cell is left empty, for each to settle."""
    alike: dict[str, list[Signal]] = defaultdict(list)
    for row in rows:
        alike[folded(row.channel)].append(row)

    def agreed(cells: tuple[str, ...]) -> str:
        if doubts := [mark for mark in (UNCLEAR, ASSUMED) if mark in cells]:
            return doubts[0]
        return cells[0] * (len(set(map(folded, cells))) == 1)

    return [
        Signal(*map(agreed, zip(*own, strict=True)))._replace(reads=own[0].reads)
        for own in alike.values()
    ]


def _settings(hints: Hints) -> dict[str, str]:
    dates = {True: "day first", False: "month first", None: None}[hints.day_first]
    given = {name: getattr(hints, name, dates) for name in SETTINGS}
    return {name: str(value) for name, value in given.items() if value is not None}


def _areas(streams: dict[tuple[str, int, int], Layout], map_file: str, machines: list[str]) -> str:
    """As TOML, whose strings and lists are written as JSON's are."""
    stations: dict[str, dict[tuple[str, int, int], list[str | int]]] = defaultdict(dict)
    for stream, layout in streams.items():
        for own in (own for own in layout.mapped if not own.is_dropped):
            is_named = own.frequency.channel.startswith(f"{own.station.name}/")
            name = own.station.name if is_named else own.station.idcode
            stations[own.frequency.area].setdefault(stream, []).append(name)
    if left := [str(name) for own in stations.pop("", {}).values() for name in own]:
        log.warning("left out %d stations that the map gives no area: %s", len(left), some_of(left))
    if not stations:
        raise UserError("the map gives no station an area")
    lines = []
    for at, (number, area) in enumerate(zip(area_ids(list(stations)), stations, strict=True)):
        fields = {"id": number, "label": area}
        fields |= {"machine": machines[at % len(machines)]} if machines else {}
        lines += ["[[areas]]", *_assignments(fields), ""]
        for (host, port, idcode), names in stations[area].items():
            fields = {"host": host, "port": port, "idcode": idcode, "map": map_file}
            lines += ["[[areas.streams]]", *_assignments(fields | {"stations": names}), ""]
    return "\n".join(lines)


def _assignments(fields: dict[str, object]) -> list[str]:
    return [f"{name} = {json.dumps(value, ensure_ascii=False)}" for name, value in fields.items()]
