"""Three currents such as GEN A to GEN C, or I1 to I3, may be three lines or one line's phases.

Only their angles can tell. What they show becomes rows of the map that is stored with the frames,
so that every later reader finds the same terminals.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from swingwatch.arrays import Complexes, Flags, Floats, Ints
from swingwatch.phasor.codec.channels import ChannelReader
from swingwatch.phasor.codec.configuration import Configuration
from swingwatch.phasor.codec.data import STAT_INVALID, Layout
from swingwatch.phasor.codec.mapped import A_PHASE, OWN_LINE
from swingwatch.phasor.codec.trio_names import trios_of
from swingwatch.phasor.signal_map import Signal, as_text, parse_map

UNKNOWN, LINES, PHASES = range(3)
LIVE_A = 10  # the angle of a smaller current may be noise, or what other lines induce
LOADED_A = 100  # a smaller one may still be induced, so it counts for less
UNBALANCE = 1.3  # the largest of three phases' currents, over the least
SLACK_DEG = 35  # of the 120 degrees between two phases
CLOSE_DEG = 10  # the same, for currents of unlike size
GRID_V = 55_000  # to neutral. A feeder below it may be loaded very unevenly
MOST_NEGATIVE = 0.2  # of the positive sequence. A loaded line of the grid has a few percent


class Trio(NamedTuple):
    station: int
    currents: tuple[int, ...]  # places among its phasors
    voltages: tuple[int, ...]  # three with the same numbers, if it has them
    is_numbered: bool


class Trios:
    """Those of a layout, unless CFG-3 or a map has settled them."""

    def __init__(self, layout: Layout) -> None:
        self.layout = layout
        self._trios = [
            Trio(n, *trio)
            for n, own in enumerate(layout.mapped)
            for trio in trios_of(own.station.phasors)
            if not all(own.said[at].quantity for at in trio[0][1:])
        ]
        self.names = [layout.mapped[t.station].said[t.currents[0]].channel for t in self._trios]
        channels = [
            layout.channel(7 * n + row, trio.station, at)
            for n, trio in enumerate(self._trios)
            for row, at in enumerate(
                [*trio.currents, layout.mapped[trio.station].wiring.main, *trio.voltages]
            )
            if at is not None
        ]
        self._reader = ChannelReader(channels, 7 * len(self._trios), layout.frame_bytes)

    def _phasors(self, frames: bytes) -> Complexes:
        """[phasor, trio, frame]: three currents, the main voltage, and three voltages."""
        sizes, angles_rad = self._reader.read(frames)
        with np.errstate(all="ignore"):
            phasors: Complexes = sizes * np.exp(1j * angles_rad)
        return phasors.reshape(len(self._trios), 7, -1).swapaxes(0, 1)

    def weights(self, frames: bytes) -> Floats:
        return weights_of(self._phasors(frames))

    def verdicts(self, frames: bytes) -> Ints:
        """[trio, frame]"""
        is_numbered = np.array([[trio.is_numbered] for trio in self._trios])
        status = self.layout.heeded_status(frames)[[trio.station for trio in self._trios]]
        verdicts = verdicts_on(self._phasors(frames), is_numbered)
        return np.where(status & STAT_INVALID != 0, UNKNOWN, verdicts)

    def settled(self, verdicts: Iterable[int]) -> Configuration:
        """With a row of the map for each current that its name alone would have misread."""
        rows, configuration = [], self.layout.configuration
        turned, needed = list[str](), set[str]()  # the voltages of second and third phases
        for trio, verdict in zip(self._trios, verdicts, strict=True):
            own = self.layout.mapped[trio.station]
            read = {line.current: line.voltages for line in own.wiring.lines}
            first, others, voltages = (
                [own.said[at].channel for at in places if not own.said[at].quantity]
                for places in (trio.currents[:1], trio.currents[1:], trio.voltages[1:])
            )
            if verdict == LINES and not read.keys() >= {*trio.currents}:
                rows += [Signal(name, quantity="current", name=OWN_LINE) for name in first + others]
            elif verdict == PHASES and (read.keys() | own.wiring.unread) & {*trio.currents[1:]}:
                rows += [Signal(name, quantity="unused", name=A_PHASE) for name in others]
                turned += voltages
            if verdict != PHASES or any(row.voltage for row in own.said):
                needed.update(voltages)
        rows += [Signal(name, quantity="unused") for name in turned if name not in needed]
        if not rows:
            return configuration
        said = parse_map(text).rows if (text := configuration.signal_map) else []
        return replace(configuration, signal_map=as_text([*said, *rows]))


def weights_of(phasors: Complexes) -> Floats:
    """Of the verdicts. A fault's current counts no more than a load's."""
    return np.asarray(np.minimum(np.nan_to_num(abs(phasors[:3])).max(0), LOADED_A))


def verdicts_on(phasors: Complexes, is_numbered: Flags, says_phases: bool = False) -> Ints:
    """From three currents, the main voltage and three voltages. NaN stands for what is lacking."""
    with np.errstate(all="ignore"):
        currents, main, voltages = np.split(phasors, [3, 4])
        live = np.where(abs(currents) > LIVE_A, currents, np.nan)
        ratios = live / np.roll(live, 1, axis=0)
        apart, is_even = _degrees(ratios), abs(np.log(abs(ratios))) < np.log(UNBALANCE)
        buses_apart = _degrees(voltages / np.roll(voltages, 1, axis=0))
        is_in_step = abs(_degrees(live / main) - 90) > 90 - SLACK_DEG
    are_turned = abs(apart - 120) < SLACK_DEG
    are_reversed = is_even & (abs(apart - 60) < SLACK_DEG / 2)  # by one phase's wiring
    are_reversed |= (abs(abs(apart - 90) - 30) < CLOSE_DEG).all(0)  # each is 60 or 120
    are_lines = (np.isfinite(apart) & ~are_turned & ~are_reversed).any(0)
    are_lines |= (np.isfinite(live).sum(0) == 1) & is_in_step[1:].any(0)
    are_lines |= (buses_apart < SLACK_DEG).all(0)
    # Three lines' currents add up to nothing too, so phases need one more sign.
    is_sure = is_even.all(0) | (abs(buses_apart - 120) < SLACK_DEG).all(0)
    is_sure |= ~is_numbered & (abs(apart - 120) < CLOSE_DEG).all(0)
    if not says_phases:
        are_lines |= ~is_numbered & ~is_sure & are_turned.all(0) & _is_lopsided(currents, main[0])
    return np.select([are_lines, are_turned.all(0) & is_sure], [LINES, PHASES], UNKNOWN)


def _is_lopsided(currents: Complexes, voltage: Complexes) -> Flags:
    """Whether they are too unbalanced for one line's phases, in either order."""
    turns = np.exp(2j * np.pi / 3 * np.outer([1, -1], range(3)))
    with np.errstate(all="ignore"):
        negative, positive = np.sort(abs(np.tensordot(turns, currents, 1)), axis=0)
        is_loaded = (abs(currents) > LOADED_A).all(0) & (abs(voltage) > GRID_V)
    return np.asarray(is_loaded & (negative > MOST_NEGATIVE * positive))


def commonest(verdicts: Ints, weights: Floats) -> Ints:
    counts = [weights.sum(-1, where=verdicts == own) * bool(own) for own in range(3)]
    return np.asarray(np.argmax(counts, axis=0))


def settled_by(layout: Layout, frames: Iterable[bytes]) -> Configuration:
    """A recording's configuration, by what most of these frames show."""
    if not (trios := Trios(layout)).names:
        return layout.configuration
    verdicts, weights = trios.verdicts(content := b"".join(frames)), trios.weights(content)
    return trios.settled(commonest(verdicts, weights).tolist())


def _degrees(ratios: Complexes | Floats) -> Floats:
    return np.asarray(abs(np.angle(ratios, deg=True)))
