import pytest

from swingwatch.cli.main import dispatch


@pytest.mark.slow
def test_the_benchmark_finds_a_forced_swings_alarm_and_gives_it_a_cause(capsys):
    options = "--scenario forced --areas 10 --grids 1 --minutes 2 --jobs 1"
    dispatch(["bench", "alarms", *options.split()])
    first = next(line for line in capsys.readouterr().out.splitlines() if "raised" in line)
    assert 40 < int(first.split()[0]) < 80 and "NUISANCE" not in first
