"""The flows that no gateway has sealed yet. A backup works them out while it has the samples."""

from contextlib import suppress

import msgspec

from swingwatch.archive.store.sealed import SealedFiles
from swingwatch.arrays import STEP_S
from swingwatch.config import NodeContext
from swingwatch.gateway.decoding import decode_record
from swingwatch.gateway.history.digest import KEPT_S, PERIOD_S, SERIES, readings_in, start_of
from swingwatch.gateway.history.looks import LOOK_S, look_times, path_flows, while_running
from swingwatch.gateway.history.rows import Row
from swingwatch.gateway.history.sealed_flows import LAST_PREFIX, PREFIX, counts_in, last_in
from swingwatch.gateway.history.survey import FROM_A_BACKUP, STORED_WITHIN_S, joined_flows
from swingwatch.ledger.chain import RecordsLost
from swingwatch.ledger.client import Ledger
from swingwatch.record import Record

WINDOWS_A_READ, MOST_RECORDS = 50, 1000


async def save_last_flows(
    context: NodeContext, ledger: Ledger, sealed: SealedFiles, newest_end: int
) -> None:
    """Adds a file to the backup's, which takes over from the last such file."""
    if not context.config.gateway.paths or not newest_end:
        return
    spans = (f"{PREFIX}{start}.{count}" for start, count in counts_in(sealed.names).items())
    settled = {start: row for name in spans for start, row in _rows(sealed, name).items()}
    rows = _rows(sealed, last := last_in(sealed.names))
    from_s = max(0, newest_end - min(context.config.archive.retention_s, KEPT_S))
    to_s = newest_end - STORED_WITHIN_S + LOOK_S  # as far as a gateway can have looked
    with suppress(RecordsLost):
        from_s = max(from_s, (await ledger.page(0))[0].slot.end)
    for start in sorted(set(range(start_of(from_s), to_s, PERIOD_S)) - settled.keys()):
        with suppress(RecordsLost):  # which the backup names anyway
            if not await ledger.between("window", start, start + PERIOD_S - 1, 1):
                continue
            records = await _standing(ledger, start)
            times_s = while_running(
                [at for at in look_times(start) if from_s <= at < to_s], records
            )
            if mw := await path_flows(context, ledger.archive, times_s):
                modes = readings_in(start, records).tobytes()
                row = start, FROM_A_BACKUP, modes, msgspec.msgpack.encode(mw)
                rows[start] = joined_flows(row, rows.get(start))
    unsealed = [
        row
        for start, row in sorted(rows.items())
        if start not in settled or joined_flows(settled[start], row) != settled[start]
    ]
    if unsealed and (content := msgspec.msgpack.encode(unsealed)) != sealed.get(last):
        number = max(newest_end, int(last.removeprefix(LAST_PREFIX) or 0) + 1)
        sealed.put(f"{LAST_PREFIX}{number:012d}", content)


def _rows(sealed: SealedFiles, name: str) -> dict[int, Row]:
    content = sealed.get(name)
    return {row[0]: tuple(row) for row in msgspec.msgpack.decode(content)} if content else {}


async def _standing(ledger: Ledger, start: int) -> list[Record]:
    """The highest version of each of that period's windows."""
    highest, step_s = {}, WINDOWS_A_READ * STEP_S
    for series in SERIES:
        for at_s in range(start, start + PERIOD_S, step_s):
            for entry in await ledger.between(series, at_s, at_s + step_s - 1, MOST_RECORDS):
                highest[series, entry.slot.end] = entry
    return [decode_record(entry.body) for entry in highest.values()]
