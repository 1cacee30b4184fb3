"""Open bugs that the fixes for frames in doubt left."""

import numpy as np
from msgspec.structs import replace
from support import pmu
from support.known import xfail_always

from swingwatch.phasor.codec.configuration import POLAR, Phasor
from swingwatch.phasor.codec.data import STAT_CONFIGURATION_CHANGE as BIT
from swingwatch.phasor.unconfirmed import Unconfirmed

OLD = pmu.configuration(2, format=POLAR, phasors=(Phasor(),))
ASH, BEECH = OLD.stations
RESCALED = replace(OLD, stations=(replace(ASH, phasors=(Phasor(scale=20.0),)), BEECH))


@xfail_always(reason="CL42: a change that is announced right after another looks like a second one")
def test_cl42_a_bit_that_falls_and_rises_between_two_configurations():
    """The decoder drops the frames from the fall to the next configuration."""
    unconfirmed, doubts = Unconfirmed(False), []
    for at_s, config, bit in (0, OLD, 0), (1, OLD, BIT), (10, RESCALED, BIT), (11, OLD, 0):
        frames = pmu.frames(config, at_s, at_s + 1, status=np.array([[bit], [0]]))
        doubts = unconfirmed.add(pmu.run_of(config, frames))[1]
    assert not doubts
