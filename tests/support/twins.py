"""A healthy grid whose load noise happens to copy a fall in damping.

journal/bugs/je1-safe-figure-after-a-fall.md says what that bounds.
"""

import numpy as np

from bench.commands import falls
from swingwatch.arrays import RATE_HZ
from swingwatch.simulator.dynamics import BLOCK, block_times_s, first_sample, gather
from swingwatch.simulator.scenario import Scenario
from swingwatch.simulator.world import World


def change_loads(world, change):
    """`change` takes a block's number and the impulses on the coupled modes."""
    own = world.dynamics._impulses

    def impulses(block, first, beyond):
        loads = own(block, first, beyond)
        return change(block, loads) if first == 0 and block >= 0 else loads

    world.dynamics._impulses = impulses


def divergence(seed, end_s, draw):
    """For a fall of `bench falls`, with the load noise drawn afresh from the fall on.

    It is half the squares of the load that the twin adds, and of what still differs in the samples,
    each over its noise's variance. Its mean over the draws bounds the Kullback-Leibler divergence.
    """
    settings, fault, fall = falls.drawn(seed)
    fallen = World(Scenario(grid=settings, events=[fault, fall]), falls.AREAS, seed)
    twin = World(Scenario(grid=settings, events=[fault]), falls.AREAS, seed)
    variance = twin.dynamics.noise_density / RATE_HZ

    def redrawn(block, loads):
        fresh = np.random.default_rng([draw, block]).normal(0, np.sqrt(variance), loads.shape)
        return np.where(block_times_s(block) > fall.at_s, fresh, loads)

    change_loads(fallen, redrawn)
    change_loads(twin, redrawn)
    added = _load_that_copies_the_fall(fallen, first_sample(end_s))
    change_loads(twin, lambda block, loads: loads + added[:, block * BLOCK :][:, :BLOCK])
    left_hz = [fallen.samples(a, 0, end_s) - twin.samples(a, 0, end_s) for a in range(falls.AREAS)]
    left = np.vstack(left_hz) * 1000 / settings.noise_mhz
    return (np.sum(added**2) / variance + np.sum(left**2)) / 2


def _load_that_copies_the_fall(world, samples):
    grid, mode = world.grid, world.grid.widest_mode
    state = gather(world.dynamics.states, 0, samples)[mode]
    drive = gather(world.dynamics._coupled_drive, 0, samples)[mode]
    fed_back = state[1:] - np.exp(grid.poles[mode] / RATE_HZ) * state[:-1] - drive[1:]
    shape = grid.outputs[:, mode]
    shape = (shape / np.sqrt(shape @ shape)).real
    return np.outer(shape, np.pad((fed_back / (grid.inputs[mode] @ shape)).real, (1, 2 * BLOCK)))
