"""A running cluster's results and samples as pandas tables, with the same columns as a study's."""

import asyncio
import io
import math
import os
import ssl
import time
import warnings
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime
from numbers import Real
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import unquote

import aiohttp
import msgspec
import pandas as pd

from swingwatch.alarms.alarm import AlarmEvent
from swingwatch.errors import UserError
from swingwatch.events import Event
from swingwatch.events.words import moment
from swingwatch.gateway.associations.found import Associations
from swingwatch.gateway.follow import open_session
from swingwatch.ledger.events import KEPT_EVENTS
from swingwatch.offline.eigenvalues import SPAN_S, check_records
from swingwatch.offline.options import FileName
from swingwatch.phasor.names import folded, printable
from swingwatch.record import Record
from swingwatch.study import tables
from swingwatch.study.changes import lives_of

Time = float | str | datetime  # Unix seconds, or anything that pandas reads. It is UTC unless said
T = TypeVar("T")
PATIENCE = aiohttp.ClientTimeout(connect=10, sock_read=900)
PAGE_RECORDS = 500
REMARKS = {"Swingwatch-Remarks": "{}", "Swingwatch-Unread-Streams": "these streams are unread: {}"}


class Incomplete(UserWarning):
    """A table lacks something that was asked for."""


class Names(dict[int, str]):
    def __missing__(self, area: int) -> str:
        return f"area {area}"  # it has left the cluster


class Cluster:
    """Each method asks the gateway, and raises UserError if it refuses or cannot be reached."""

    def __init__(self, url: str, token: str | None = None, ca: FileName | None = None) -> None:
        self.url, self._ca = url.rstrip("/"), None if ca is None else Path(ca)
        self._token = (token or os.environ.get("SWINGWATCH_TOKEN", "")).strip()
        listed = self._json("/v1/areas")["areas"]
        self.areas = Names((e["area"], e["label"] or f"area {e['area']}") for e in listed)

    def records(self, start: Time, end: Time) -> Iterator[Record]:
        """The highest version of each window that ends in that span, one series after the other."""
        for series in "window", "ambient":
            span = {"from": math.ceil(_seconds(start)), "to": math.floor(_seconds(end))}
            held: Record | None = None
            while span["from"] is not None:
                page = self._json("/v1/windows", **span, series=series, limit=PAGE_RECORDS)
                for record in _read(page["records"], list[Record]):
                    if held and held.window.end != record.window.end:
                        yield held
                    held = record
                span["from"] = page["next_from"]
            yield from filter(None, [held])

    def modes(self, start: Time, end: Time) -> pd.DataFrame:
        """One row for each mode of each record, certified or withheld."""
        table = tables.modes(self.records(start, end))
        return table.sort_values("end", kind="stable", ignore_index=True)

    def events(self, start: Time | None = None, end: Time | None = None) -> pd.DataFrame:
        """One row for each event that overlaps the span."""
        query: dict[str, object] = {"from": _seconds(start, 0), "to": _seconds(end, 1e10)}
        found: list[Event] = []
        while True:
            page = self._json("/v1/events", **query)
            found += _read(page["events"], list[Event])
            if not page["next_after"]:
                break
            query["after"] = page["next_after"]
        for from_s, to_s in page["lacking"]:
            _warn(f"nothing is known from {moment(from_s)} to {moment(to_s)}")
        return tables.events(found, self.areas)

    def alarms(self, start: Time | None = None, end: Time | None = None) -> pd.DataFrame:
        """One row for each alarm that was up in the span, as it stood at its highest level."""
        from_s, to_s = _seconds(start, 0), _seconds(end, math.inf)
        if to_s < from_s:
            raise UserError("the span ends before it starts")
        page = self._json("/v1/alarms/log", limit=KEPT_EVENTS)
        log = _read(page["events"], list[AlarmEvent])
        if len(log) >= KEPT_EVENTS and from_s < log[0].at:
            _warn(f"the alarm log reaches back only to {moment(log[0].at)}")
        lives = (life for life in lives_of(log) if life.is_up(from_s, to_s))
        return tables.alarms(lives, self.areas)

    def samples(self, area: int | str, start: Time, end: Time) -> pd.DataFrame:
        """An area's raw samples, by time, with the columns of a CSV replay. Give its id or name."""
        ids = [n for n, name in self.areas.items() if folded(name) == folded(str(area))]
        if isinstance(area, str) and len(ids) != 1:
            raise UserError(f"{len(ids)} areas have the name {area!r}: see `areas`, and give an id")
        query = {"from": _seconds(start), "to": _seconds(end), "format": "csv"}
        number = ids[0] if isinstance(area, str) else int(area)
        body, headers = self._get(f"/v1/areas/{number}/samples", query)
        for name in (name for name in REMARKS if name in headers):
            _warn(REMARKS[name].format(printable(unquote(headers[name]))))
        table = pd.read_csv(io.BytesIO(body), index_col="time")
        return table.set_axis(pd.to_datetime(table.index, unit="s", utc=True).round("us"))

    def associations(self) -> pd.DataFrame:
        """What each mode's damping has gone with in the last 30 days."""
        found = _read(self._json("/v1/associations"), Associations)
        for problem in found.problems:
            _warn(problem)
        return tables.associations(found, self.areas)

    def compare(
        self, model: FileName, start: Time | None = None, end: Time | None = None
    ) -> pd.DataFrame:
        """The modes of that span, by default ten minutes, beside a table of eigenvalues."""
        to_s = _seconds(end, time.time() if start is None else _seconds(start) + SPAN_S)
        records = self.records(_seconds(start, to_s - SPAN_S), to_s)
        return tables.matches(check_records(records, self.areas, Path(model)))

    def _json(self, path: str, **query: object) -> Any:
        try:
            return msgspec.json.decode(self._get(path, query)[0])
        except msgspec.DecodeError:
            raise UserError(f"{self.url} does not answer as a gateway does") from None

    def _get(self, path: str, query: Mapping[str, Any]) -> tuple[bytes, Mapping[str, str]]:
        async def fetch() -> tuple[bytes, Mapping[str, str]]:
            async with (
                open_session(self._token, self._ca) as session,
                session.get(self.url + path, params=query, timeout=PATIENCE) as response,
            ):
                if not response.ok:
                    why = (await response.json()).get("error") or "no record is current"
                    raise UserError(f"{self.url}{path}: {printable(str(why))}")
                return await response.read(), response.headers

        try:
            with ThreadPoolExecutor(1) as thread:  # a notebook's own thread already runs a loop
                return thread.submit(asyncio.run, fetch()).result()
        except (aiohttp.ClientError, ssl.SSLError, OSError) as error:
            raise UserError(f"{self.url} gave no whole answer: {error}") from None


def connect(url: str, token: str | None = None, ca: FileName | None = None) -> Cluster:
    """A gateway. `token` is by default SWINGWATCH_TOKEN, and `ca` is the PEM file to trust."""
    return Cluster(url, token, ca)


def _read(said: object, kind: type[T]) -> T:
    """JSON's keys are all text, even those that stand for areas."""
    return msgspec.convert(said, kind, str_keys=True)


def _seconds(given: Time | None, default: float | None = None) -> float:
    if given is None and default is not None:
        return default
    with suppress(ValueError, TypeError, OverflowError):
        seconds = float(given if isinstance(given, Real) else pd.Timestamp(given).timestamp())
        if math.isfinite(seconds):
            return seconds
    raise UserError(f"{given!r} is neither Unix seconds nor a date and time")


def _warn(words: str) -> None:
    warnings.warn(words, Incomplete, stacklevel=3)
