"""Late datagrams, in orders that make no single long step back."""

import pytest

from swingwatch.phasor.stamps import Stamps


def gaps_in(seconds):
    stamps = Stamps()
    return [second for second in seconds if stamps.follow(second, 30, after_gap=False) == "gap"]


@pytest.mark.parametrize("late", [[95], [97, 92], range(100, 91, -1)])
def test_cl33_stamps_that_come_back_to_their_highest_make_no_gap(late):
    assert gaps_in([98, 99, 100, *late, 101, 102]) == []


@pytest.mark.parametrize("late", [[], [97], [97, 101]])
def test_a_true_gap_after_them_is_seen(late):
    assert gaps_in([98, 99, 100, *late, 110]) == [110]
