"""Rarer forms of bugs in sources."""

from support.known import xfail_always

from swingwatch.estimator.certify.sources import find_source
from swingwatch.estimator.flows import Flow


@xfail_always(reason="VX3: circuits with a pmu each")
def test_vx3_circuits_with_a_pmu_each_still_name_their_source():
    def tie(place, flow):
        return tuple(Flow(f"{place} {circuit}/I1", flow / 3, False) for circuit in range(3))

    onward, far = Flow("ELM EAST/I1", 0.95, False), Flow("OAK/I1", -0.9, False)
    source = find_source({0: tie("ASH", 1), 1: (far,), 2: (*tie("ELM", -1), onward)}, {})
    assert source and source.area == 0
