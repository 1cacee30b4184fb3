"""An area's own frames become the sizes that it sends with its health."""

import numpy as np
import pytest
from support.pmu import ORIGIN_S, configuration, frames, run_of

from swingwatch.alarms.band_sizes import decode, key_of
from swingwatch.cluster.local import lay_out
from swingwatch.config import NodeContext
from swingwatch.config.desk import Limit
from swingwatch.estimator.consensus.participant import Participant
from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.phasor.codec.configuration import Phasor
from swingwatch.phasor.codec.data import Layout
from swingwatch.protocol.messages import Subject


def test_an_area_sends_the_sizes_of_its_own_limits_and_of_no_others(tmp_path):
    phasors = Phasor("V1"), Phasor("I1", is_current=True)
    stream, config = configuration(phasors=phasors), lay_out(4, "127.0.0", 0)
    name = Layout(stream).terminal_names[0]
    config.gateway.limits = [Limit(area=n, terminal=name, from_hz=1, to_hz=5) for n in (0, 1)]
    area = AreaSamples(NodeContext(tmp_path, config, "area-0"), Participant)
    mw = np.tile(300 + 25 * np.sin(2 * np.pi * 3 * np.arange(900) / 30), (3, 1))
    angle = np.tile(np.arange(900) / 400, (3, 1))  # one that stood still would count as frozen
    power = {"angle_rad": angle, "magnitude_v": 1e5, "currents": (mw * 1e6 / 3e5, angle)}
    arriving = [run_of(stream, frames(stream, 0, 30, **power))]
    nothing = area.reader.take(ORIGIN_S)
    area.reader.take = lambda now_s: nothing._replace(readable=[arriving.pop()] if arriving else [])
    area.complete_until(end := ORIGIN_S + 30, end)
    area.fit(Subject("window", end), end, lambda: 0.0)
    area.between_windows(end + 1)
    sizes = {key: each.size for key, each in decode(area.health().band_sizes).items()}
    assert sizes == {key_of(config.gateway.limits[0]): pytest.approx(25, abs=0.5)}
