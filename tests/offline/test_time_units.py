import pytest
from support.forms import T, analyze, assert_ringdown, wide


@pytest.mark.slow
@pytest.mark.parametrize(("unit", "seconds"), [("min", 60), ("h", 3600)])
def test_the_unit_in_a_time_heading_is_read(tmp_path, unit, seconds):
    def written(unit, seconds):
        time = [f"{t / seconds:.10f}" for t in T]
        return wide(tmp_path / f"{unit}.csv", time=time, heading=f"Time ({unit})")

    assert_ringdown(analyze(written("ms", 1e-3)))
    assert_ringdown(analyze(written(unit, seconds)))
