"""Open bugs that the last fixes to the alarms and the events left."""

from dataclasses import replace

import numpy as np
from support.alarms import Shift
from support.known import xfail_mostly
from support.records import mode, notice, record
from support.scenes import QUIET, alarms_of, records_of

from swingwatch.events import find_events
from swingwatch.record import Claim


@xfail_mostly(reason="AL30: clocks that go wrong while the monitor runs are a confirmed island")
def test_al30_clocks_that_start_to_drift_are_no_split_grid():
    """Five of 40 areas, where f is 4, start to read 30 mHz high. They follow the grid's changes."""

    def window(number):
        rng = np.random.default_rng(number)
        grid_hz = 60 + rng.normal(0, 0.003, 2)
        error_hz = 0.03 * np.clip((number - np.array([8, 3])) / 5, 0, 1)
        means_hz = (grid_hz + rng.normal(0, 0.0002, 2) + error_hz * (a <= 4) for a in range(40))
        return {area: replace(QUIET, means_hz=tuple(own)) for area, own in enumerate(means_hz)}

    events = alarms_of(records_of([window(number) for number in range(25)]))
    assert "split" not in {each.alarm.kind for each in events}


@xfail_mostly(reason="AL31: an event's start does not move back for a revision of up to 90 s")
def test_al31_an_event_starts_with_its_first_window_after_a_cut_of_80_s():
    """The leader revises the last minute first, and then the older windows."""
    swing = notice("sustained", 0.7, 80)
    records = [record(end) for end in range(800, 1001, 2)]
    revised = [*range(940, 1001, 2), *range(924, 940, 2)]
    records += [record(end, swing, version=2) for end in revised]
    assert [event.start for event in find_events(records)] == [924]


@xfail_mostly(reason="AL32: a far larger swing within 0.03 Hz of an acknowledged one is an update")
def test_al32_a_second_witness_does_not_take_a_larger_swings_announcement_away():
    def announces(areas):
        def reported(hz, mhz, areas):
            claims = [Claim(area, hz, mhz, None, 50) for area in areas]
            sure = {"confirmed_mhz": mhz} if len(areas) > 1 else {"confirmed": False}
            return notice("sustained", hz, mhz, areas=areas, claims=claims, **sure)

        shift, tone = Shift(), (mode(0.7, 0.0, kind="forced"), reported(0.7, 25, [0, 1, 2]))
        shift.windows(10, *tone)
        shift.acknowledge()
        said = shift.windows(20, *tone, reported(0.722, 300, areas))
        return any(each.startswith(("raised", "escalated")) for each in said)

    assert (announces([8]), announces([8, 9])) == (True, True)
