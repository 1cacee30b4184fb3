"""The rows of a signal map for a stream, as it is read, with what each channel reads now."""

import warnings

import numpy as np

from swingwatch.phasor.codec.channels import Phasors
from swingwatch.phasor.codec.data import Layout
from swingwatch.phasor.codec.voltages import DEAD_SHARE, INDUCED_V
from swingwatch.phasor.names import numbered
from swingwatch.phasor.power import power_of
from swingwatch.phasor.signal_map import UNCLEAR, Signal

DRAFTED_FRAMES = 30


def stream_signals(layout: Layout, frames: bytes) -> list[Signal]:
    """`frames` are at least one of its data frames."""
    words = np.frombuffer(frames, np.uint16).reshape(-1, layout.frame_bytes // 2)
    measured, rows = layout.decode(frames), []
    with warnings.catch_warnings(action="ignore"):  # a channel may have no value at all
        hz = np.nanmedian(measured.frequency_hz, axis=1)
        for n, (station, frequency, said, wiring) in enumerate(layout.mapped):
            quantity = frequency.quantity or "frequency"
            rows.append(frequency._replace(quantity=quantity, reads=f"{hz[n]:.3f} Hz"))
            if not station.phasors:
                continue
            channels = [layout.channel(at, n, at) for at in range(len(said))]
            sizes, angles_rad = Phasors(channels).read(words)
            size, names = np.nanmedian(sizes, axis=1), numbered([p.name for p in station.phasors])
            own = [row._replace(quantity="unused") for row in said]
            for at, phasor in enumerate(station.phasors):
                kv = size[at] * 3**0.5 / 1000
                own[at] = own[at]._replace(
                    reads=f"{size[at]:.1f} A" if phasor.is_current else f"{kv:.1f} kV"
                )
                if at in wiring.voltages:
                    is_live = size[at] > min(
                        INDUCED_V, DEAD_SHARE * np.nanmax(size[[*wiring.voltages]])
                    )
                    rated_kv = said[at].rated_kv or f"{kv:.3g}" * bool(is_live)
                    note = "may be dead: if not, give its rated_kv" * (not rated_kv)
                    own[at] = own[at]._replace(quantity="voltage", rated_kv=rated_kv, note=note)
            for at, cause in wiring.unread.items():
                voltage = said[at].voltage or UNCLEAR
                own[at] = own[at]._replace(
                    quantity="current", voltage=voltage, note=f"unwatched, as {cause}"
                )
            for at, voltages, _ in wiring.lines:
                power = power_of(
                    sizes[[*voltages]], angles_rad[[*voltages]], sizes[at], angles_rad[at]
                )
                mw, mvar = np.nanmedian(power[:2], axis=2)
                each = [
                    f"{p:.0f} MW, {q:.0f} Mvar with {names[v]}"
                    for p, q, v in zip(mw, mvar, voltages, strict=True)
                ]
                own[at] = own[at]._replace(
                    quantity="current",
                    voltage=UNCLEAR if voltages[1:] else said[at].voltage or names[voltages[0]],
                    reads="; ".join([own[at].reads, *each]),
                    note="read only while these voltages agree" * bool(voltages[1:]),
                )
            rows += own
    return rows
