from support.archive import open_rig
from support.pmu import ORIGIN_S, configuration, frames, run_of

from swingwatch.estimator.consensus.participant import Participant
from swingwatch.nodes.area_samples import AreaSamples


async def test_sensors_are_usable_once_frames_follow_the_reloaded_ones(folder, monkeypatch):
    async with open_rig(folder / "cluster", monkeypatch) as rig:
        area, config = AreaSamples(rig.context("area-0"), Participant), configuration()
    for span_s, fitted_s in (((0, 20), 24), ((24, 32), 32)):
        area._buffer.add(run_of(config, frames(config, *span_s)))
        area._collected_at_s, area._all_decoded, area._has_window = ORIGIN_S + fitted_s, True, True
        area.between_windows(ORIGIN_S + fitted_s)
    assert (area.health().usable_sensors, area.health().sensors) == (3, 3)
