"""A simulated grid with its sensors, their faults and forgeries, and the truth about it.

Times are seconds from the origin. Every answer is a function of the scenario, the size and the
seed alone, whatever was asked before.
"""

from collections.abc import Callable, Collection, Iterator
from functools import lru_cache, partial

import numpy as np
from scipy.interpolate import CubicSpline

from swingwatch.arrays import RATE_HZ, WINDOW_S, Complexes, Flags, Floats, Ints, Terminals
from swingwatch.config import EstimatorSettings, Line, default_hostile_budget
from swingwatch.errors import UserError
from swingwatch.phasor.codec.configuration import Configuration, Phasor, Station
from swingwatch.phasor.codec.data import Layout
from swingwatch.simulator.casting import Liar, active, cast_attacks, cast_faults
from swingwatch.simulator.chance import generator
from swingwatch.simulator.delivery import Delivery, clock_error, deliver, mistiming_s
from swingwatch.simulator.dynamics import BLOCK, Dynamics, block_times_s, first_sample, gather
from swingwatch.simulator.events import Events
from swingwatch.simulator.forgery import Forger
from swingwatch.simulator.grid import Grid, build_grid, damping_pct, frequency_hz
from swingwatch.simulator.metering import (
    NOISE_MW_PER_MHZ,
    NOMINAL_HZ,
    VOLTS,
    BlockPhasors,
    Sensors,
    fleet_counts,
    induced_volts,
    meter_lines,
    place_sensors,
    sensor_counts,
    spoil,
)
from swingwatch.simulator.scenario import Scenario, SensorFault
from swingwatch.simulator.truth import TrueMode, WindowMode, WindowTruth, window_truth

SAMPLE_WAIT_S = EstimatorSettings().sample_wait_s
REACHABLE_SHARE = 0.9  # of a window's frames, in time for it


class World:
    def __init__(
        self,
        scenario: Scenario,
        areas: int,
        seed: int,
        grid: Grid | None = None,
        cache_mib: int = 256,
    ) -> None:
        """`grid` saves building it again, if the caller has the one for these arguments."""
        self.scenario, self.areas, self.seed = scenario, areas, seed
        if beyond := [own.area for own in scenario.converters if own.area >= areas]:
            raise UserError(
                f"a converter is in area {beyond[0]}, but the areas are 0 to {areas - 1}"
            )
        self.grid = grid or build_grid(scenario.grid, areas, seed)
        self.events = Events(scenario, self.grid, seed)
        self.dynamics = Dynamics(
            self.grid,
            self.events,
            scenario.grid.ambient_mhz,
            seed,
            cache_mib,
            scenario.grid.wander_mhz,
        )
        counts, reach = (fleet_counts, 1.0) if scenario.fleet else (sensor_counts, 0.5)
        self.sensor_counts = counts(areas, scenario.grid.sensors_per_area, seed)
        self.sensor_faults = cast_faults(scenario.sensor_faults, areas, seed, "sensor faults")
        self.link_faults = cast_faults(scenario.link_faults, areas, seed, "link faults")
        self._sensors = lru_cache(maxsize=areas)(
            lambda area: place_sensors(self.grid, area, self.sensor_count(area), seed, reach)
        )
        self.lines = lru_cache(maxsize=areas)(
            lambda area: meter_lines(self.grid, self._sensors(area))
        )
        cast = cast_attacks(
            [*scenario.forgeries, *scenario.liars], self.grid, self.sensor_counts, seed
        )
        self.hostile = {area for group in cast for area in group}
        self.forgers: dict[int, Forger] = {}
        for forgery, group in zip(scenario.forgeries, cast, strict=False):
            forger = Forger(forgery, self.grid, self.events, self.dynamics)
            self.forgers.update(dict.fromkeys(group, forger))
        self.liars = [
            Liar(area, lie.attack, lie.strength, tuple(group), lie.from_s, lie.until_s)
            for lie, group in zip(scenario.liars, cast[len(scenario.forgeries) :], strict=True)
            for area in group
        ]

    def samples(self, area: int, start_s: float, end_s: float, by_s: float = 1e18) -> Floats:
        """[sensor, sample] in Hz, as the area holds them at time `by_s`: NaN where missing."""
        first, last = first_sample(start_s), first_sample(end_s)
        hz: Floats = gather(partial(self.reported_hz, area), first, last)
        hz[:, self._leaves_s(area, first, last) > by_s] = np.nan
        hz[np.isinf(hz) | self._dead(area, first, last)] = np.nan
        return hz

    def terminals(self, area: int, start_s: float, end_s: float) -> Terminals:
        """The area's metered lines, NaN where a frame is lost."""
        first, last = first_sample(start_s), first_sample(end_s)
        power_mva = gather(partial(self._power_mva, area), first, last)
        power_mva[:, np.isinf(self._leaves_s(area, first, last))] = complex(np.nan, np.nan)
        power_mva[self._dead(area, first, last)[self.lines(area).sensors]] = complex(np.nan, np.nan)
        angle_rad = gather(partial(self.angles_rad, area), first, last)[self.lines(area).sensors]
        return Terminals(
            self._terminal_names(area),
            power_mva.real,
            power_mva.imag,
            np.full(angle_rad.shape, VOLTS / 1000),
            (angle_rad + np.pi) % (2 * np.pi) - np.pi,
        )

    def line_settings(self, area: int) -> list[Line]:
        """What an operator would configure for the area's terminals."""
        ends = zip(self._terminal_names(area), self.lines(area).far_areas.tolist(), strict=True)
        return [Line(terminal=name, to_area=far_area) for name, far_area in ends]

    def true_modes(self, at_s: float) -> list[TrueMode]:
        """The inter-area modes, by rising frequency."""
        poles = self.events.seen_poles(np.array([float(at_s)]))[: self.grid.modes, 0]
        pairs = zip(frequency_hz(poles).tolist(), damping_pct(poles).tolist(), strict=True)
        return [TrueMode(index, hz, pct) for index, (hz, pct) in enumerate(pairs)]

    def truth(
        self, window_end_s: float, hostile_budget: int | None = None, absent: Collection[int] = ()
    ) -> WindowTruth:
        """`absent` names areas that cannot witness, for reasons that the scenario does not know."""
        first, last = first_sample(window_end_s - WINDOW_S), first_sample(window_end_s)
        witnesses = np.full(self.areas, first >= 0)
        witnesses[[*self.hostile, *absent]] = False
        for area in self.link_faults:
            in_time = self._leaves_s(area, first, last) <= window_end_s + SAMPLE_WAIT_S
            witnesses[area] &= in_time.mean() >= REACHABLE_SHARE
        for area, faults in self.sensor_faults.items():
            ailing = [f for f in faults if active(f, np.arange(first, last) / RATE_HZ).any()]
            witnesses[area] &= sum(fault.sensors for fault in ailing) < self.sensor_count(area)
        budget = default_hostile_budget(self.areas) if hostile_budget is None else hostile_budget
        return window_truth(self.grid, self.events, self.dynamics, window_end_s, witnesses, budget)

    def answerable(
        self, window_end_s: float, hostile_budget: int | None = None, absent: Collection[int] = ()
    ) -> list[WindowMode]:
        modes = self.truth(window_end_s, hostile_budget, absent).modes
        return [mode for mode in modes if mode.answerable]

    def sensor_count(self, area: int) -> int:
        return int(self.sensor_counts[area])

    def stations(self, area: int) -> tuple[Station, ...]:
        lines = self.lines(area)
        phasors: dict[int, tuple[Phasor, ...]] = {
            sensor: (Phasor(), Phasor(f"I1 TO {far_area}", is_current=True))
            for sensor, far_area in zip(lines.sensors.tolist(), lines.far_areas, strict=True)
        }
        return tuple(
            Station(f"SIM {area}.{n}", n + 1, NOMINAL_HZ, phasors=phasors.get(n, (Phasor(),)))
            for n in range(self.sensor_count(area))
        )

    def mistiming_s(self, area: int) -> tuple[float, float]:
        """How long before and after its timestamp a frame may leave."""
        return mistiming_s(self.link_faults.get(area, ()))

    def reported_hz(self, area: int, block: int) -> Floats:
        """[sensor, time]: the frequencies in a block's frames, which hold 32-bit floats."""
        honest = partial(self._measured_hz, area)
        forger = self.forgers.get(area)
        hz = forger.forge_hz(self._sensors(area), block, honest) if forger else honest(block)
        hz += NOMINAL_HZ
        for index, fault, rows in self._faulty(area):
            spoilt = spoil(fault, hz[rows], generator(self.seed, "spoil", area, index, block))
            hz[rows] = np.where(active(fault, block_times_s(block)), spoilt, hz[rows])
        return hz.astype(np.float32).astype(np.float64)

    def angles_rad(self, area: int, block: int) -> Floats:
        """[sensor, time]: voltage angles, not wrapped. Sensor faults leave them true."""
        return self._reported_rad(self._sensors(area), block)

    def phasors(self, area: int, block: int) -> BlockPhasors:
        angle_rad, power_mva = self.angles_rad(area, block), self._power_mva(area, block)
        volts, times_s = np.full(angle_rad.shape, VOLTS), block_times_s(block)
        for index, fault, rows in self._faulty(area):
            if fault.kind == "dead_line":
                rng = generator(self.seed, "induced", area, index, block)
                left = induced_volts(fault, times_s, rng.standard_normal(volts[rows].shape))
                volts[rows] = np.where(active(fault, times_s), left, volts[rows])
                power_mva *= (volts[self.lines(area).sensors] / VOLTS) ** 2
        return BlockPhasors(volts, angle_rad, power_mva)

    def delivery(self, area: int, block: int) -> Delivery:
        faults, stamps_s = self.link_faults.get(area), block_times_s(block)
        if block < 0:
            return Delivery(np.full(BLOCK, np.inf), np.zeros(BLOCK, np.bool_))
        if not faults:
            return Delivery(stamps_s, np.zeros(BLOCK, np.bool_))
        return deliver(faults, stamps_s, generator(self.seed, "delivery", area, block))

    def _faulty(self, area: int) -> Iterator[tuple[int, SensorFault, Ints]]:
        """Each fault with its number and its sensors."""
        taken, count = 0, self.sensor_count(area)
        for index, fault in enumerate(self.sensor_faults.get(area, ())):
            yield index, fault, np.arange(taken, taken + min(fault.sensors, count)) % count
            taken += fault.sensors

    def _dead(self, area: int, first: int, last: int) -> Flags:
        """[sensor, sample]: on a line that is switched out, and so left out by its area."""
        dead = np.zeros((self.sensor_count(area), max(last - first, 0)), np.bool_)
        for _, fault, rows in self._faulty(area):
            if fault.kind == "dead_line":
                dead[rows] |= active(fault, np.arange(first, last) / RATE_HZ)
        return dead

    def _terminal_names(self, area: int) -> tuple[str, ...]:
        return Layout(Configuration(area + 1, self.stations(area))).terminal_names

    def _leaves_s(self, area: int, first: int, last: int) -> Floats:
        return gather(lambda block: self.delivery(area, block).leaves_s, first, last)

    def _measured_hz(self, area: int, block: int) -> Floats:
        ahead_s, gain = clock_error(self.link_faults.get(area, ()), block_times_s(block))
        hz = _at_sensors(self.dynamics.speeds_hz, self._sensors(area), block, ahead_s)
        hz -= NOMINAL_HZ * gain
        noise = generator(self.seed, "noise", area, block).standard_normal(hz.shape, np.float32)
        return hz + self.scenario.grid.noise_mhz / 1000 * noise

    def _power_mva(self, area: int, block: int) -> Complexes:
        lines = self.lines(area)
        power_mva = lines.power_mva(self._reported_rad(lines.across, block))
        rng = generator(self.seed, "power noise", area, block)
        noise = rng.standard_normal((len(power_mva), 2 * BLOCK)).view(np.complex128)
        return power_mva + NOISE_MW_PER_MHZ * self.scenario.grid.noise_mhz * noise

    def _reported_rad(self, sensors: Sensors, block: int) -> Floats:
        area = int(sensors.machines[0])
        honest, forger = partial(self._measured_rad, area, sensors), self.forgers.get(area)
        return forger.forge_rad(sensors, block, honest) if forger else honest(block)

    def _measured_rad(self, area: int, sensors: Sensors, block: int) -> Floats:
        ahead_s, _ = clock_error(self.link_faults.get(area, ()), block_times_s(block))
        at_rest = sensors.blend @ (sensors.standing_rad[:, None] - 2 * np.pi * NOMINAL_HZ * ahead_s)
        return at_rest + _at_sensors(self.dynamics.angles_rad, sensors, block, ahead_s)


def _at_sensors(
    at_machines: Callable[[int], Floats], sensors: Sensors, block: int, ahead_s: Floats
) -> Floats:
    """A clock that is ahead puts each timestamp on an earlier instant of the grid's motion."""
    if not ahead_s.any():
        return sensors.blend @ at_machines(block)[sensors.machines]
    instants = (block_times_s(block) - ahead_s) * RATE_HZ
    first, last = int(instants.min()) - 4, int(instants.max()) + 5
    motion = gather(lambda other: at_machines(other)[sensors.machines], first, last)
    shifted: Floats = CubicSpline(np.arange(first, last), motion, axis=1)(instants)
    return sensors.blend @ shifted
