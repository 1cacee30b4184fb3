from types import SimpleNamespace

from swingwatch.protocol.area import Area
from swingwatch.protocol.messages import Health


def test_the_time_that_a_fit_takes_does_not_read_as_a_clock_offset():
    clock = SimpleNamespace(wall_s=1000.5)

    def slow_fit(subject, now_s, late_s):
        clock.wall_s += 0.125

    samples = SimpleNamespace(
        complete_until=lambda end, now_s: True,
        fit=slow_fit,
        newest_s=lambda: None,
        take_late_span_s=lambda: None,
        take_late_reports=list,
        whole_sensors=lambda end: None,
        health=Health,
    )
    area = Area(["leader"], 0.5, samples, lambda: clock.wall_s)
    area.poll(0.5, clock.wall_s)
    clock.wall_s = 1002.0
    sent = area.poll(2.0, clock.wall_s).to_coordinators
    assert [(said.end, said.wall_s) for _, said in sent] == [(1002, 1002.125)]
