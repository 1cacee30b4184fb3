"""How well a group of traces can know each mode's present damping, by the Cramér-Rao bound.

The modes' frequencies, shapes and correlations are unknown too, and so is the height of each
area's floor. Run it with `python -m bench.days.ceiling`.
"""

import numpy as np

from bench.days.plant import STEP_HZ, Plant
from bench.days.script import DRIFT_OF_DAMPING, DRIFT_S, healthy_plant
from swingwatch.arrays import Complexes, Floats

AREAS, SPAN_S, GRIDS = 20, 3600, 16
HZ = np.linspace(0.08, 1.3, 120)
# The places round the ring that a vote reads, and the votes that one liar then spoils.
GROUPS = {
    "alone": ((0,), 1),
    "pairs": ((0, 8), 2),
    "pairs, and the next area as if from a line's flow": ((0, 1, 8), 2),
    "threes": ((0, 8, 13), 3),
    "fours": ((0, 5, 8, 13), 4),
}


def deviations(plant: Plant, areas: list[int]) -> Floats:
    """[mode]: of the logarithm of a damping that drifts, after SPAN_S."""
    poles, rates = plant.poles, 2j * np.pi * HZ[:, None]
    responses = plant.outputs[areas] / (rates - poles)[:, None]  # [frequency, area, state]
    images = plant.outputs[areas].conj() / (rates - poles.conj())[:, None]
    swings = (responses @ plant.inputs + images @ plant.inputs.conj()) / 2
    floor = np.diag(plant.noise_hz[areas] ** 2 / STEP_HZ / plant.load_density)
    whitening = np.linalg.inv(np.linalg.cholesky(swings @ swings.mT.conj() + floor))

    def slope(by_area: Complexes, loads: Complexes) -> Complexes:
        half = by_area[:, :, None] * (swings.conj() @ loads)[:, None] / 2
        return np.asarray(half + half.mT.conj())

    own, others = [], [np.tile(np.diag(row), (len(HZ), 1, 1)) + 0j for row in floor]
    for mode in range(plant.modes):
        response, loads = responses[..., mode], plant.inputs[mode]
        by_pole = response * poles[mode].real / (rates - poles[mode])
        own.append(slope(by_pole, loads))
        others.append(slope(10j * by_pole, loads))
        unit = np.linalg.norm(plant.outputs[areas, mode]) / (rates - poles[mode])
        others += [
            slope(turn * unit * row, loads) for row in np.eye(len(areas)) for turn in (1, 1j)
        ]
        others += [0.2 * slope(response, other) for other in plant.inputs[: plant.modes]]
    slopes = (whitening @ np.array(own + others) @ whitening.mT.conj()).reshape(
        len(own + others), -1
    )
    information = (slopes @ slopes.T.conj()).real * (HZ[1] - HZ[0]) * SPAN_S + np.eye(len(slopes))
    alone = 1 / np.diag(information)[: plant.modes]
    together = np.diag(np.linalg.inv(information))[: plant.modes]
    drift = 2 * DRIFT_OF_DAMPING**2 * SPAN_S / DRIFT_S
    return np.asarray(np.sqrt(np.maximum(np.sqrt(drift * alone), alone) + together - alone))


def main() -> None:
    plants = [healthy_plant(seed, AREAS) for seed in range(GRIDS)]
    poles = np.concatenate([plant.poles[: plant.modes] for plant in plants])
    narrow = np.maximum(0.04 * abs(poles) / -poles.real, 0.5) / 3.92
    for name, (places, spoiled) in GROUPS.items():
        groups = [[(area + place) % AREAS for place in places] for area in range(AREAS)]
        ranked = np.hstack([np.sort([deviations(p, g) for g in groups], axis=0) for p in plants])
        best, middle = ranked[spoiled * AREAS // 10], ranked[AREAS // 2]
        print(
            f"{name}: the best sure vote errs by {np.median(best):.1%}, and is narrow"
            f" for {np.mean(best < narrow):.0%} of modes. The middle: {np.median(middle):.1%}"
        )


if __name__ == "__main__":
    main()
