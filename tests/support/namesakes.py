"""Consecutive replays of two PMUs that are both called PMU: a at 60.01 Hz, and b at 60.02 Hz."""

import numpy as np
from support import pmu

from swingwatch.archive.export import export
from swingwatch.phasor.codec.configuration import Configuration, Station

ORIGIN_S = 1_799_280_000


async def namesakes(folder, suffix, idcodes, sending):
    """`sending` has, for each file, the hosts that send in it."""

    async def runs(number):
        for host in sending[number]:
            idcode = idcodes[at := "ab".index(host)]
            config = Configuration(idcode, (Station("PMU", idcode),), 30)
            hz = np.random.default_rng([number, at]).normal(60.01 + 0.01 * at, 1e-4, (1, 120))
            frames = pmu.frames(config, 4 * number, 4 * number + 4, ORIGIN_S, frequency_hz=hz)
            yield pmu.run_of(config, frames, f"{host}:4712/{idcode}")

    files = [folder / f"{number}.{suffix}" for number in range(len(sending))]
    for number, file in enumerate(files):
        await export(runs(number), file, idcodes)
    return files


def levels_hz(recording):
    """The frequencies that each sensor has."""
    span = recording.start_s, recording.end_s
    rows = np.vstack([recording.samples(area, *span) for area in recording.area_ids])
    return sorted(np.unique(hz[np.isfinite(hz)].round(2)).tolist() for hz in rows)
