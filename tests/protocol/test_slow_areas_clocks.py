"""The areas' votes for the time read early by the delay of their links."""

import pytest

from swingwatch.protocol.clock import AreaClocks, VotedClock

WALL_S = 1_700_000_000.0


def confirmed_s(own_error_s, delay_s):
    clock, heard_s = VotedClock(3, 0, 2.0), WALL_S - delay_s
    clock.vote(
        0.0, WALL_S + own_error_s, AreaClocks(heard_s, heard_s, [heard_s] * 4, [heard_s] * 4)
    )
    return clock.now(0.0) if clock.is_confirmed else None


def test_a_coordinator_that_starts_behind_slow_links_keeps_its_right_clock():
    assert confirmed_s(0.0, delay_s=0.5) == WALL_S


@pytest.mark.parametrize("error_s", [-30.0, 30.0])
def test_a_wrong_clock_is_not_confirmed_by_that(error_s):
    assert confirmed_s(error_s, delay_s=0.5) is None
