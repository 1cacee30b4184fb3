"""A simulation saved in a cluster's folder, and the C37.118 frames that it sends."""

import io
from dataclasses import fields
from functools import cache
from itertools import pairwise
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from msgspec.structs import replace

from swingwatch.arrays import RATE_HZ, STEP_S, Floats
from swingwatch.config import SIMULATION_PLAN, ClusterConfig, load_versioned
from swingwatch.errors import UserError
from swingwatch.phasor.codec.configuration import Configuration
from swingwatch.phasor.codec.data import STAT_INVALID, Layout
from swingwatch.simulator.chance import generator
from swingwatch.simulator.converters import add_swings, at_rate
from swingwatch.simulator.dynamics import BLOCK_S, first_sample
from swingwatch.simulator.fleet import Fleet
from swingwatch.simulator.grid import Grid
from swingwatch.simulator.metering import BlockPhasors
from swingwatch.simulator.playback import Playback, first_frames, unpack
from swingwatch.simulator.scenario import Scenario
from swingwatch.simulator.world import World
from swingwatch.system.files import make_private, write_durably

if TYPE_CHECKING:  # its readers are slow to import
    from swingwatch.phasor.recording import Recording

SIMULATION_FORMAT = 1
FOLDER, PLAN_FILE = SIMULATION_PLAN.parts
GRID_FILE = "grid.npz"


class _Plan(msgspec.Struct):
    format: int
    scenario: Scenario
    areas: int
    seed: int
    origin_s: int
    replay: bool


class Simulation:
    """Its times are Unix seconds. Those of its world are seconds from `origin_s`."""

    def __init__(self, plan: _Plan, source: World | Playback) -> None:
        self.scenario, self.areas, self.seed = plan.scenario, plan.areas, plan.seed
        self.origin_s, self.replay = plan.origin_s, plan.replay
        self.source = source
        self.liars = source.liars if isinstance(source, World) else []
        self.ends_s = self.origin_s + source.duration_s if isinstance(source, Playback) else None
        settings = plan.scenario.fleet
        self.fleet = Fleet(source, settings) if settings and isinstance(source, World) else None
        self.sender = self.fleet or source
        # Stream N has the IDCODE N + 1. It is area N's first, and only a fleet has any more.
        self.stream_areas = (
            [each.area for each in self.fleet.concentrators] if self.fleet else range(plan.areas)
        )
        self.layout = cache(self._make_layout)

    @classmethod
    def of(cls, scenario: Scenario, areas: int, seed: int, origin_s: int) -> "Simulation":
        """One that is saved in no folder."""
        plan = _Plan(SIMULATION_FORMAT, scenario, areas, seed, origin_s, replay=False)
        return cls(plan, World(scenario, areas, seed))

    @property
    def world(self) -> World:
        if not isinstance(self.source, World):
            raise UserError("this cluster plays a recording, whose true modes are not known")
        return self.source

    def describe_areas(self, config: ClusterConfig) -> None:
        """Gives its areas their streams, a fleet's sizes, and lines, which a recording lacks."""
        for node in config.with_role("area", "standby"):
            if node.number < self.areas:
                own = self.streams_of(node.number)
                node.streams = [replace(node.streams[0], idcode=n + 1) for n in own]
                node.lines = [] if self.replay else self.world.line_settings(node.number)
                node.pmus = int(self.world.sensor_counts[node.number]) if self.fleet else 0

    def streams_of(self, area: int) -> list[int]:
        return [stream for stream, its_area in enumerate(self.stream_areas) if its_area == area]

    def frames(self, stream: int, from_s: float, to_s: float) -> bytes:
        """The data frames sent with timestamps in [from_s, to_s): in time order, once each."""
        rate, size = self.rate(stream), self.layout(stream).frame_bytes
        first, last = (first_sample(at_s - self.origin_s, rate) for at_s in (from_s, to_s))
        a_block, a_sample, wanted = BLOCK_S * rate, np.diff(first_frames(rate)), []
        for block in range(first // a_block, (last - 1) // a_block + 1):
            numbers = np.arange(block * a_block, (block + 1) * a_block)
            sent = np.isfinite(self.sender.delivery(stream, block).leaves_s).repeat(a_sample)
            sent &= (numbers >= first) & (numbers < last)
            if sent.any():
                content = b"".join(self.block_frames(stream, block))
                wanted += [content[at : at + size] for at in size * np.flatnonzero(sent)]
        return b"".join(wanted)

    def block_frames(self, stream: int, block: int) -> list[bytes]:
        """For each sample of the block, its frame and any that come before the next sample."""
        layout, rate, own = (
            self.layout(stream),
            self.rate(stream),
            self.layout(stream).terminal_stations,
        )
        times_s = np.arange(block * BLOCK_S * rate, (block + 1) * BLOCK_S * rate) / rate
        if self.replay:
            hz, phasors = self.sender.reported_hz(stream, block), self.sender.phasors(stream, block)
        else:
            hz, phasors = self._simulated(stream, block, times_s)
        volts, angle_rad, power_mva = phasors
        # A sensor that knows of its fault says so. Forged and replayed NaNs keep a good status.
        knows = not self.replay and self.stream_areas[stream] not in self.world.forgers
        with np.errstate(invalid="ignore"):
            amperes = np.abs(power_mva) * 1e6 / (3 * volts[own])
            voltages, currents = (volts, angle_rad), (amperes, angle_rad[own] - np.angle(power_mva))
            if self.fleet:
                layout = self.fleet.writer(stream)
                voltages, currents = self.fleet.every_phasor(stream, block, voltages, currents)
            content = layout.encode(
                self.origin_s + times_s,
                hz,
                voltages[1],
                voltages[0],
                status=np.isnan(hz) * (STAT_INVALID if knows else 0),
                rocof_hz_s=np.gradient(hz, 1 / rate, axis=1),
                currents=currents,
            )
        starts = (first * layout.frame_bytes for first in first_frames(rate))
        return [content[start:end] for start, end in pairwise(starts)]

    def rate(self, stream: int) -> int:
        source = self.sender
        return self.scenario.grid.frames_per_s if isinstance(source, World) else source.rate(stream)

    def _simulated(self, stream: int, block: int, times_s: Floats) -> tuple[Floats, BlockPhasors]:
        rate, own = self.rate(stream), self.layout(stream).terminal_stations
        hz = at_rate(self.sender.reported_hz(stream, block), rate)
        if rate > RATE_HZ:  # a sensor that moves has its own noise in the further frames too
            noise = generator(self.seed, "further noise", stream, block).standard_normal(
                hz[:, ::2].shape
            )
            hz[:, 1::2] += self.scenario.grid.noise_mhz / 1000 * noise * (hz[:, 1::2] != hz[:, ::2])
        phasors = BlockPhasors(
            *(at_rate(each, rate) for each in self.sender.phasors(stream, block))
        )
        add_swings(
            [c for c in self.scenario.converters if c.area == stream], times_s, hz, phasors, own
        )
        volts = phasors.volts
        if noise_pct := self.scenario.grid.voltage_noise_pct:
            noise = generator(self.seed, "voltage noise", stream, block).standard_normal(
                volts.shape
            )
            volts *= 1 + noise_pct / 100 * noise
        return hz, phasors

    def _make_layout(self, stream: int) -> Layout:
        return Layout(Configuration(stream + 1, self.sender.stations(stream), self.rate(stream)))


def has_simulation(root: Path) -> bool:
    return (root / FOLDER / PLAN_FILE).exists()


def save_simulation(
    root: Path,
    scenario: Scenario,
    areas: int,
    seed: int,
    origin_s: float,
    play: "Recording | None" = None,
) -> None:
    """The origin is rounded down to a window's end. A recording's areas are numbered in order."""
    folder = root / FOLDER
    make_private(folder)  # it may hold a real recording
    if play is None:
        grid, content = World(scenario, areas, seed).grid, io.BytesIO()
        np.savez(content, **{field.name: getattr(grid, field.name) for field in fields(grid)})
        write_durably(folder / GRID_FILE, content.getvalue())
    elif areas != len(play.area_ids):
        raise UserError(f"the recording has {len(play.area_ids)} areas, not {areas}")
    else:
        unpack(play, folder)
    origin_s = int(origin_s // STEP_S * STEP_S)
    plan = _Plan(SIMULATION_FORMAT, scenario, areas, seed, origin_s, replay=play is not None)
    write_durably(folder / PLAN_FILE, msgspec.json.format(msgspec.json.encode(plan)))


def load_simulation(root: Path, cache_mib: int = 256) -> Simulation:
    folder = root / FOLDER
    try:
        plan = load_versioned(folder / PLAN_FILE, _Plan, SIMULATION_FORMAT)
    except FileNotFoundError:
        raise UserError(f"{root} holds no simulation") from None
    if plan.replay:
        return Simulation(plan, Playback(folder))
    with np.load(folder / GRID_FILE) as saved:
        whole = set(saved) == {field.name for field in fields(Grid)}  # or else it is built again
        grid = Grid(**{**saved, "modes": int(saved["modes"])}) if whole else None
    return Simulation(plan, World(plan.scenario, plan.areas, plan.seed, grid, cache_mib))
