"""The rows of a signal map for a stream, as it is read, with what each channel reads now."""

import warnings

import numpy as np

from swingwatch.arrays import Floats
from swingwatch.phasor.codec.channels import ChannelReader
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.mapped import A_PHASE, ASSUMED_PHASE, OWN_LINE, MappedStation
from swingwatch.phasor.codec.voltages import DEAD_SHARE, INDUCED_V
from swingwatch.phasor.names import numbered
from swingwatch.phasor.power import power_of
from swingwatch.phasor.signal_map import ASSUMED, STATED, UNCLEAR, Signal, merged

DRAFTED_FRAMES = 30


def stream_signals(layout: Layout, frames: bytes) -> list[Signal]:
    """`frames` are at least one of its data frames."""
    rows, status = [], np.bitwise_or.reduce(layout.status(frames), axis=1)
    with warnings.catch_warnings(action="ignore"):  # a channel may have no value at all
        hz = np.nanmedian(layout.decode(frames).frequency_hz, axis=1)
        for n, own in enumerate(layout.mapped):
            rows.append(
                merged([Signal(quantity="frequency", reads=f"{hz[n]:.3f} Hz"), own.frequency])
            )
            rows.append(merged([Signal(quantity="flag", reads=f"0x{status[n]:04X}"), own.status]))
            if channels := [layout.channel(at, n, at) for at in range(len(own.said))]:
                reader = ChannelReader(channels, len(channels), layout.frame_bytes)
                rows += _phasor_signals(own, *reader.read(frames))
    return [row._replace(basis=row.basis or STATED) for row in rows]


def _phasor_signals(own: MappedStation, sizes: Floats, angles_rad: Floats) -> list[Signal]:
    phasors, wiring, size = own.station.phasors, own.wiring, np.nanmedian(sizes, axis=1)
    kv, names = size * 3**0.5 / 1000, numbered([phasor.name for phasor in phasors])
    reads = [
        f"{size[at]:.1f} A" if p.is_current else f"{kv[at]:.1f} kV" for at, p in enumerate(phasors)
    ]
    rows = [Signal(quantity="unused", reads=text) for text in reads]
    for at in wiring.voltages:
        is_live = size[at] > min(INDUCED_V, DEAD_SHARE * np.nanmax(size[[*wiring.voltages]]))
        note = "" if is_live or own.said[at].rated_kv else "may be dead: if not, give its rated_kv"
        if is_live and at != wiring.main and at in wiring.buses:
            note = "its own swings are sought only while the station's first voltage is dead"
        rated_kv = f"{kv[at]:.3g}" if is_live else ""
        rows[at] = Signal(quantity="voltage", rated_kv=rated_kv, reads=reads[at], note=note)
    for at, cause in wiring.unread.items():
        note = f"unwatched, as {cause}"
        rows[at] = Signal(quantity="current", voltage=UNCLEAR, reads=reads[at], note=note)
    for at, voltages, _ in wiring.lines:
        for place in voltages:
            power = power_of(sizes[[place]], angles_rad[[place]], sizes[at], angles_rad[at])
            mw, mvar = np.nanmedian(power[:2, 0], axis=1)
            reads[at] += f"; {mw:.0f} MW, {mvar:.0f} Mvar with {names[place]}"
        voltage = UNCLEAR if voltages[1:] else names[voltages[0]]
        note = "read only while these voltages agree" if voltages[1:] else ""
        rows[at] = Signal(quantity="current", voltage=voltage, reads=reads[at], note=note)
    for at in own.assumed_phases:
        rows[at] = rows[at]._replace(basis=ASSUMED, note=f"unwatched, as it is {ASSUMED_PHASE}")
    for at, row in enumerate(own.said):
        if row.name in (A_PHASE, OWN_LINE) or (rows[at].rated_kv and not row.rated_kv):
            rows[at] = rows[at]._replace(basis=ASSUMED)
    said = (row._replace(name="") if row.name == A_PHASE else row for row in own.said)
    return [merged(pair) for pair in zip(rows, said, strict=True)]
