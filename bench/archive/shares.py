"""Rules for dividing a store's disk, played over a day: journal/limits-of-an-area.md.

It is a model of one store that keeps all areas. Only today's rule is the product's own code.
"""

from collections.abc import Callable

import numpy as np

from swingwatch.archive.limits import PMU_BYTES_PER_S, needed_bytes, shares_bytes
from swingwatch.arrays import Floats, Ints
from swingwatch.config import ArchiveSettings, default_hostile_budget
from swingwatch.simulator.metering import fleet_counts

AREAS, MEAN_PMUS, BOUND_PMUS, TRIALS, STEPS = 40, 125, 1000, 50, 100
PMU_BYTES = needed_bytes(ArchiveSettings(), PMU_BYTES_PER_S)
Rule = Callable[[Ints, Floats, float], Floats]  # true PMUs, declared PMUs, and the disk, in PMUs


def _today(described: Ints, disk: float) -> Floats:
    pmus = dict(enumerate(described.tolist()))
    shares = shares_bytes(ArchiveSettings(), pmus, disk * PMU_BYTES, lambda area: 0)
    return np.array([shares[area] / PMU_BYTES for area in pmus])


RULES: dict[str, Rule] = {
    "today, by default": lambda true, declared, disk: _today(0 * true, disk),
    "today, with pmus": lambda true, declared, disk: _today(true, disk),
    "as declared": lambda true, declared, disk: declared,
    "in proportion to that": lambda true, declared, disk: disk * declared / declared.sum(),
    "as declared, within pmus": lambda true, declared, disk: np.minimum(declared, true),
}


def _refused_share(rule: Rule, room: float, liars: int, seed: int) -> float:
    """Of the honest areas' samples. Liars declare the bound, and fill their shares at once."""
    true = fleet_counts(AREAS, MEAN_PMUS, seed)
    lies = np.random.default_rng(seed).permutation(AREAS) < liars
    shares = rule(true, np.where(lies, float(BOUND_PMUS), true), disk := room * true.sum())
    stored, free = np.zeros(AREAS), max(0, disk - shares[lies].sum())
    for _ in range(STEPS):
        taken = np.minimum(true / STEPS, shares - stored) * ~lies
        taken *= min(1, free / max(taken.sum(), 1e-9))
        stored, free = stored + taken, free - taken.sum()
    return max(0.0, float(1 - stored.sum() / true[~lies].sum()))


def compare_shares(seed: int) -> None:
    print("honest samples refused: with no liar; with liars, on average and at worst")
    for room in (1.25, 2.0, 3.0):
        print(f"on a disk of {room} times the fleet's samples")
        for name, rule in RULES.items():
            liars = default_hostile_budget(AREAS)
            lost = [_refused_share(rule, room, liars, seed + n) for n in range(TRIALS)]
            alone = _refused_share(rule, room, 0, seed)
            print(f"  {name:26} {alone:6.1%} {np.mean(lost):6.1%} {max(lost):6.1%}")
