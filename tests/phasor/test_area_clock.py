from types import SimpleNamespace

from swingwatch.nodes.area_samples import AreaSamples

NOW_S = 1_800_000_000


def arrival_stamps_s(clock_readings_s):
    area, stamps_s = AreaSamples.__new__(AreaSamples), []
    area._collected_at_s = area._fitted_until_s = 0.0
    area.reader = SimpleNamespace(drain=lambda at_s: stamps_s.append(at_s) or [])
    for now_s in clock_readings_s:
        area._collect(now_s)
    return stamps_s


def test_an_area_whose_clock_was_an_hour_ahead_judges_frames_by_the_corrected_time():
    assert arrival_stamps_s([NOW_S + 3600, NOW_S + 1, NOW_S + 2])[1:] == [NOW_S + 1, NOW_S + 2]


def test_arrival_times_keep_rising_through_a_small_step_back():
    first, second = arrival_stamps_s([NOW_S, NOW_S - 1])
    assert second > first
