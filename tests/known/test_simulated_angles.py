"""An open bug in the simulator's voltage angles."""

from support.known import xfail_always

from swingwatch.phasor.fingerprints import STEP_RAD
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.world import World


@xfail_always(reason="NB3: simulated angles have no noise of their own, by which PMUs are known")
def test_nb3_two_simulated_pmus_side_by_side_have_different_angles():
    angle_rad = World(load_scenario("forced"), 10, 1).phasors(2, 1).angle_rad
    assert abs(angle_rad[6] - angle_rad[9]).max() > STEP_RAD
