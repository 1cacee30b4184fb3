"""The linearised swing equations of a network, solved into modes.

With rotor angles δ, speeds ω, governor output Pm and a power disturbance p:

      dδ/dt = ω
    M dω/dt = -(L + a M) δ - D ω + Pm + p
   T dPm/dt = -Pm - G ω

L is the network's Laplacian, `a` the secondary control that restores nominal frequency, and
G = 1/R the droop gains. The equations are written in the undamped modes Φ, with δ = Φ η and
Φᵀ M Φ = I. The lowest COUPLED of them are solved together. Each higher one is a local mode that
keeps only its own damping term, which makes a thousand areas cheap.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from swingwatch.arrays import Complexes, Floats, Ints
from swingwatch.errors import UserError
from swingwatch.simulator.chance import generator
from swingwatch.simulator.network import FAMILIES, draw_network, laplacian
from swingwatch.simulator.scenario import GridSettings

MIN_AREAS, MAX_AREAS = 4, 4000
COUPLED = 24
GOVERNOR_S = 7.0
SECONDARY_CONTROL = 0.015  # in 1/s²
MAX_LOCAL_DAMPING = 0.7
TUNING_ROUNDS = 3
BAND_HZ = (0.1, 1.05)


def frequency_hz(poles: Complexes) -> Floats:
    return poles.imag / (2 * np.pi)


def damping_pct(poles: Complexes) -> Floats:
    return -100 * poles.real / np.abs(poles)


def pole_at(hz: float, pct: float) -> complex:
    ratio = pct / 100
    return complex(-ratio / np.sqrt(1 - ratio**2), 1) * 2 * np.pi * hz


@dataclass(frozen=True)
class Grid:
    """Modal states x follow dx/dt = pole x + inputs Φᵀ p, and ω = Φ Re(outputs x), in Hz.

    The coupled states come with their inter-area modes first, by rising frequency. A local state
    has one force and one speed, so its input is 1.
    """

    modes: int  # how many are inter-area
    region: Ints  # [area]
    inertia: Floats  # [area]
    lines: Ints  # [line, 2] the areas at its ends, once each way
    line_stiffness: Floats  # [line] its entry in -L
    undamped: Floats  # Φ, [area, undamped mode]
    poles: Complexes  # [coupled state]
    inputs: Complexes  # [coupled state, coupled force]
    outputs: Complexes  # [coupled speed, coupled state]
    local_poles: Complexes

    @property
    def areas(self) -> int:
        return len(self.region)

    @property
    def coupled(self) -> int:
        return len(self.outputs)

    @property
    def swings(self) -> int:
        """How many of the coupled states are inter-area or local modes."""
        return int(np.count_nonzero(frequency_hz(self.poles) >= BAND_HZ[0]))

    @cached_property
    def local_outputs(self) -> Complexes:
        """Twice the residue of s / ((s - pole)(s - pole*))."""
        return self.local_poles / (1j * self.local_poles.imag)

    @cached_property
    def shapes(self) -> Complexes:
        """[area, coupled state]: an area's speed is Re(shape x)."""
        return self.undamped[:, : self.coupled] @ self.outputs

    @cached_property
    def noise_gain(self) -> Floats:
        """[coupled state]: its noise density for unit load noise on every undamped mode."""
        gain: Floats = (np.abs(self.inputs) ** 2).sum(1)
        return gain

    @cached_property
    def ambient_variance(self) -> Floats:
        """[area, coupled state]: the variance that it adds to a speed, for unit load noise."""
        power: Floats = np.abs(self.shapes) ** 2
        return power * self.noise_gain / (-4 * self.poles.real)

    @cached_property
    def widest_mode(self) -> int:
        """The inter-area mode that most areas take part in."""
        power = np.abs(self.shapes[:, : self.modes]) ** 2
        return int((power.sum(0) ** 2 / (power**2).sum(0)).argmax())

    @cached_property
    def unused_hz(self) -> float:
        """The middle of the widest gap between inter-area modes."""
        hz = frequency_hz(self.poles[: self.modes])
        gap = np.diff(hz).argmax()
        return float(hz[gap : gap + 2].mean())

    def lines_from(self, area: int) -> slice:
        return slice(*np.searchsorted(self.lines[:, 0], [area, area + 1]))

    def neighbours(self, area: int) -> Ints:
        return self.lines[self.lines_from(area), 1]

    def response(self, force: Floats, rate: complex) -> Complexes:
        """Each area's steady speed under modal forces `force` times exp(rate t)."""

        def real_system(outputs: Complexes, poles: Complexes, drive: np.ndarray) -> Complexes:
            residues: Complexes = outputs * drive / 2
            return residues / (rate - poles) + residues.conj() / (rate - poles.conj())

        low = real_system(self.outputs, self.poles, self.inputs @ force[: self.coupled]).sum(1)
        high = real_system(self.local_outputs, self.local_poles, force[self.coupled :])
        speeds: Complexes = self.undamped @ np.concatenate([low, high])
        return speeds


def build_grid(settings: GridSettings, areas: int, seed: int) -> Grid:
    if not MIN_AREAS <= areas <= MAX_AREAS:
        raise UserError(f"a simulated grid has {MIN_AREAS} to {MAX_AREAS} areas, not {areas}")
    family, rng = FAMILIES[settings.family], generator(seed, "machines")
    drawn = int(rng.integers(3, 7))
    modes = settings.modes or min(drawn, max(3, areas // 3))
    if modes >= areas:
        raise UserError(f"{modes} inter-area modes need more than {areas} areas")
    network = draw_network(family, areas, modes, seed)

    def per_machine(bounds: tuple[float, float]) -> Floats:
        of_region = rng.uniform(*bounds, modes + 1)[network.region]
        return network.inertia * of_region * rng.uniform(0.5, 1.5, areas)

    friction, droop = per_machine(family.friction), per_machine(family.governor_gain)
    root = np.sqrt(network.inertia)
    squares, vectors = np.linalg.eigh(laplacian(network.lines) / np.outer(root, root))
    stiffer = (2 * np.pi * settings.top_hz) ** 2 / squares[modes] if settings.top_hz else 1.0
    squares *= stiffer
    tuned = np.zeros(min(areas, COUPLED))  # damping that stabilisers add to one mode each
    undamped = vectors / root[:, None]
    undamped *= np.sign(undamped.T @ rng.standard_normal(areas))  # LAPACK's signs are arbitrary
    low, high = undamped[:, :COUPLED], undamped[:, COUPLED:]

    def solve(damper_s: float) -> tuple[Complexes, Complexes, Complexes]:
        return _solve_coupled(
            stiffness=np.diag(squares[:COUPLED] + SECONDARY_CONTROL),
            damping=low.T * friction @ low + np.diag(damper_s * squares[:COUPLED] + tuned),
            droop=low.T * droop @ low,
        )

    # Stabilisers act as stronger damper windings, which add damper_s |pole| / 2 to a ratio.
    bare = solve(family.damper_s)[0][:modes]
    lacking = (settings.least_damping_pct - damping_pct(bare)) / 100
    damper_s = family.damper_s + max(0.0, float((2 * lacking / np.abs(bare)).max()))
    poles, inputs, outputs = solve(damper_s)
    if settings.damping_range_pct:
        wanted_pct = generator(seed, "stabilisers").uniform(*settings.damping_range_pct, modes)
        for _ in range(TUNING_ROUNDS):
            ours = poles[:modes][np.argsort(np.abs(poles[:modes]))]  # in the undamped modes' order
            tuned[1 : modes + 1] += 2 * np.abs(ours) * (wanted_pct - damping_pct(ours)) / 100
            poles, inputs, outputs = solve(damper_s)
        if poles.real.max() >= 0:
            raise UserError("this grid is unstable with that damping_range_pct: try another seed")
    natural = np.sqrt(squares[COUPLED:])
    ratio = (friction @ high**2 + damper_s * natural**2) / (2 * natural)
    ratio = np.minimum(ratio, MAX_LOCAL_DAMPING)
    return Grid(
        modes=modes,
        region=network.region,
        inertia=network.inertia,
        lines=np.argwhere(network.lines),
        line_stiffness=stiffer * network.lines[network.lines != 0],
        undamped=undamped,
        poles=poles,
        inputs=inputs,
        outputs=outputs,
        local_poles=natural * (-ratio + 1j * np.sqrt(1 - ratio**2)),
    )


def _solve_coupled(
    stiffness: Floats, damping: Floats, droop: Floats
) -> tuple[Complexes, Complexes, Complexes]:
    size = len(stiffness)
    zero, one = np.zeros((size, size)), np.eye(size)
    system = np.block(
        [
            [zero, one, zero],
            [-stiffness, -damping, one],
            [zero, -droop / GOVERNOR_S, -one / GOVERNOR_S],
        ]
    )
    poles, vectors = (part.astype(np.complex128) for part in np.linalg.eig(system))
    speeds, hz = slice(size, 2 * size), frequency_hz(poles)
    # One of each conjugate pair stands for both. Swings come first, then the control modes.
    kept = np.flatnonzero(hz >= 0)
    kept = kept[np.lexsort((hz[kept], hz[kept] < BAND_HZ[0]))]
    outputs = vectors[speeds, kept] * np.where(hz[kept] > 0, 2, 1)
    inputs = np.linalg.inv(vectors)[kept, speeds].astype(np.complex128)
    return poles[kept], inputs, outputs
