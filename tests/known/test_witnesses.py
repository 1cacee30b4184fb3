"""One PMU should be one witness."""

from support.known import xfail_always

from swingwatch.errors import UserError
from tests.cluster.test_witnesses import laid_out, stream
from tests.phasor.test_copies import SPAN, buffer_of
from tests.phasor.test_same_as import sent


@xfail_always(reason="JS16: a description does not show the stations of a whole stream")
def test_js16_a_pmu_cannot_also_come_inside_another_areas_whole_stream():
    concentrator = stream("127.0.0.2", 100)  # it has the PMU among its stations
    try:
        laid_out([stream("127.0.0.1", 7)], [concentrator])
    except UserError:
        return
    raise AssertionError("it is accepted")


@xfail_always(reason="JS15: only windows follow the map's `same_as`")
def test_js15_a_declared_copy_is_counted_as_one_sensor():
    assert buffer_of(sent("ASH", 1), sent("B_ASH", 2)).whole_sensors(*SPAN) == 1
