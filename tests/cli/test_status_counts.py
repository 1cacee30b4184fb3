"""The counts that end `status`."""

from swingwatch.cli.status import _counts
from swingwatch.protocol.status import AreaStatus


def test_the_total_of_sensors_is_a_lower_bound_while_an_area_is_down():
    areas = [AreaStatus(area=0, connected=True, sensors=31, usable_sensors=31)]
    assert _counts(areas, 1) == "31 of 31 sensors are usable. 1 of 1 areas are connected."
    assert _counts(areas, 2).startswith("31 of at least 31 sensors are usable. 1 of 2 areas")
