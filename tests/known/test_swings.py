import pytest

from bench.detection.band_trials import first_word, ordinary_day
from swingwatch.estimator.certify.sources import find_source
from swingwatch.estimator.flows import Flow


@pytest.mark.xfail(reason="SG2: no PMU meters the line from the source", strict=True)
def test_sg2_an_area_that_is_fed_over_an_unmetered_line_is_not_named():
    """Area 4 feeds 3 and 2, and 2 passes that on. Nobody meters the line from 4 to 2."""
    readings = {0: {2: -0.9}, 1: {2: -0.8}, 2: {0: 0.9, 1: 0.8}, 3: {4: -1.0}, 4: {5: 0.0}}
    flows = {
        area: tuple(Flow(f"to {far}", flow, False) for far, flow in own.items())
        for area, own in readings.items()
    }
    source = find_source(flows, {})
    assert source is None or source.area == 4


@pytest.mark.xfail(reason="SG3: it reads under four times the learnt level", strict=True)
def test_sg3_a_slow_swing_of_five_times_ambient_is_never_quiet():
    _, _, is_quiet_at_times, _ = first_word("0.1 to 5 Hz", "mhz", 31053)
    assert not is_quiet_at_times


@pytest.mark.xfail(reason="SG4: about 2 Mvar of noise and switching pass for a swing", strict=True)
def test_sg4_an_ordinary_day_has_no_warning():
    _, _, warnings = ordinary_day(31085)
    assert not warnings
