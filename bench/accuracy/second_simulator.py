"""Ringdowns from TOPS, a nonlinear simulator that shares no code or model with ours.

Each bus is an area. There is no load noise and so no Cramér-Rao bound: a mode is answerable if
the window is free for long enough and more than 2f buses see it at 3 times the sensor noise.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from importlib import import_module
from typing import Any

import numpy as np

from bench.accuracy.cases import FIRST_END_S, LAST_END_S
from bench.accuracy.report import out_of, table, total
from bench.scoring import judge
from drill.scoring import Score
from swingwatch.arrays import LEAD_S, RATE_HZ, STEP_S, WINDOW_S, Complexes, Floats
from swingwatch.config import default_hostile_budget
from swingwatch.errors import UserError
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.record import Window
from swingwatch.simulator import truth
from swingwatch.simulator.chance import generator
from swingwatch.simulator.grid import BAND_HZ, damping_pct, frequency_hz

# The model of each system, and the controllers that are taken out of it.
SYSTEMS: dict[str, tuple[str, tuple[str, ...]]] = {
    "Kundur": ("k2a", ()),
    "Kundur, manual excitation": ("k2a", ("avr", "pss")),
    "IEEE 39": ("ieee39", ()),
    "IEEE 39, manual excitation": ("ieee39", ("avr", "pss")),
    "Nordic 44": ("n44", ()),
}
STEPS_A_SAMPLE = 8
ONSET_S, FAULT_S = 29.0, 0.1
# A large fault drives exciters and stabilisers to their limits, and the eigenvalues are then no
# longer the truth. So the fault is small, and its response is magnified.
FAULT_LOAD_SHARE = (0.002, 0.008)  # of the system's load, drawn by the faulted bus
MAGNIFIED = 125
SENSORS, NOISE_HZ = 10, 5e-4
MAX_DAMPING_PCT = 30.0


@dataclass(frozen=True)
class Ringdown:
    hz: Floats  # [bus, sample], absolute
    poles: Complexes
    shapes: Complexes  # [bus, pole]: frequency in Hz for a unit modal state
    states: Complexes  # [pole, sample]


def score_system(name: str, seed: int) -> Score:
    rng = generator(seed, name)
    ringdown = _simulate(*SYSTEMS[name], rng)
    buses, length = ringdown.hz.shape
    samples = ringdown.hz[:, None] + NOISE_HZ * rng.standard_normal((buses, SENSORS, length))
    summed, reputation, budget = Score(), b"", default_hostile_budget(buses)
    for end_s in range(FIRST_END_S, LAST_END_S + 1, STEP_S):
        span = slice((end_s - WINDOW_S - LEAD_S) * RATE_HZ, end_s * RATE_HZ)
        fits = enumerate(map(fit_window, samples[..., span]))
        areas = {area: Participant(fit) for area, fit in fits if fit}
        verdict = solve_in_process("window", range(buses), budget, areas, reputation)
        reputation = verdict.reputation
        record = verdict.as_record(Window(end_s - WINDOW_S, end_s))
        score = judge(record, _truth(ringdown, end_s, budget))
        score.failures = [f"{name} seed {seed} end {end_s}: {line}" for line in score.failures]
        summed.add(score)
    return summed


def tabulate(scores: Mapping[tuple[str, int], Score]) -> str:
    rows = []
    for name in SYSTEMS:
        score = total(score for (system, _), score in scores.items() if system == name)
        cells = [("answered", "answerable"), ("misleading", "published"), ("covered", "published")]
        rows.append([name, *(out_of(score, *cell) for cell in cells)])
    return f"### On TOPS\n\n{table(['System', 'Answered', 'Misleading', 'Coverage'], rows)}"


def _truth(ringdown: Ringdown, end_s: int, budget: int) -> truth.WindowTruth:
    free_s = min(WINDOW_S, end_s - ONSET_S - FAULT_S)
    states = ringdown.states[:, round((end_s - free_s) * RATE_HZ) : end_s * RATE_HZ]
    rms_hz = np.abs(ringdown.shapes) * np.sqrt((np.abs(states) ** 2).mean(1) / 2)
    seen_by = (rms_hz >= truth.SEEN_OVER_AMBIENT * NOISE_HZ).sum(0)
    hz, pct = frequency_hz(ringdown.poles), damping_pct(ringdown.poles)
    in_band = (hz <= BAND_HZ[1]) & (pct < MAX_DAMPING_PCT)
    modes = [
        truth.WindowMode(
            index=index,
            frequency_hz=hz[pole],
            damping_pct=pct[pole],
            damping_range_pct=(pct[pole], pct[pole]),
            amplitude_mhz=1000 * np.sqrt(np.mean(rms_hz[:, pole] ** 2)),
            bound_pct=0,
            seen_by=seen_by[pole],
            answerable=free_s >= max(truth.FREE_S, truth.FREE_CYCLES / hz[pole])
            and seen_by[pole] > 2 * budget,
        )
        for index, pole in enumerate(np.flatnonzero(in_band))
    ]
    disturbed_s = end_s - free_s if free_s < WINDOW_S else None
    return truth.WindowTruth(free_s, disturbed_s, modes, [], ringdown.poles[~in_band], quiet=False)


def _simulate(model: str, without: tuple[str, ...], rng: np.random.Generator) -> Ringdown:
    system = _load(model, without)
    rest = system.x_0.copy()
    solver = import_module("tops.solvers").ModifiedEulerDAE(
        system.state_derivatives,
        system.solve_algebraic,
        0,
        rest.copy(),
        LAST_END_S,
        max_step=1 / RATE_HZ / STEPS_A_SAMPLE,
    )
    bus = rng.integers(system.n_bus)
    fault = rng.uniform(*FAULT_LOAD_SHARE) * system.s_0.real.clip(0).sum()
    history = [(rest, system.solve_algebraic(0, rest))] * round(ONSET_S * RATE_HZ)
    for sample in range(round((LAST_END_S - ONSET_S) * RATE_HZ)):
        system.y_bus_red_mod[bus, bus] = fault if sample < round(FAULT_S * RATE_HZ) else 0
        for _ in range(STEPS_A_SAMPLE):
            solver.step()
        history.append((solver.x.copy(), solver.v.copy()))
    states, voltages = (np.array(part).T for part in zip(*history, strict=True))
    angles = MAGNIFIED * np.unwrap(np.angle(voltages))
    hz = system.f_n + np.diff(angles, prepend=angles[:, :1]) * RATE_HZ / (2 * np.pi)
    poles, shapes, modal_states = _modes(system, rest, states)
    return Ringdown(hz, poles, MAGNIFIED * shapes, modal_states)


def _modes(system: Any, rest: Floats, states: Floats) -> tuple[Complexes, Complexes, Complexes]:
    """From the Jacobians of TOPS's own equations."""
    jacobian = import_module("tops.utility_functions").jacobian_num
    at_rest = system.solve_algebraic(0, rest)
    nudges = 1e-6 * np.eye(len(rest))
    angles = np.array([np.angle(system.solve_algebraic(0, rest + x) / at_rest) for x in nudges]).T
    poles, vectors = np.linalg.eig(jacobian(lambda x: system.ode_fun(0, x), rest, eps=1e-7))
    swings = np.flatnonzero(frequency_hz(poles) > BAND_HZ[0])
    swings = swings[np.argsort(poles.imag[swings])]
    shapes = 2 * poles[swings] * (angles / 1e-6 @ vectors[:, swings]) / (2 * np.pi)
    modal = np.linalg.inv(vectors)[swings] @ (states - rest[:, None])
    return poles[swings], shapes, modal.astype(np.complex128)


def _load(model: str, without: tuple[str, ...]) -> Any:
    try:
        data = import_module(f"tops.ps_models.{model}").load()
    except ImportError:
        raise UserError("the second simulator needs TOPS: run `./run setup peers`") from None
    data = {key: part for key, part in data.items() if key not in without}
    system = import_module("tops.dynamic").PowerSystemModel(data)
    system.init_dyn_sim()
    system.y_bus_red_mod = system.y_bus_red_mod.tolil()
    return system
