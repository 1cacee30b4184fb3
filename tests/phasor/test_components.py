"""Which currents are lines of their own, where only their names can tell."""

import pytest

from swingwatch.phasor.codec.components import has_unread_currents, metered_currents
from swingwatch.phasor.codec.configuration import Phasor


def phasors(currents):
    return (Phasor("V"), *(Phasor(name, is_current=True) for name in currents.split(",")))


@pytest.mark.parametrize("names", ["L2,L3", "L1,L3", "LINE 2,LINE N", "LINE 1,LINE 2,LINE A"])
def test_cl36_lines_whose_names_look_like_components_are_all_read(names):
    assert len(metered_currents(phasors(names))) == len(names.split(","))


@pytest.mark.parametrize(
    "names", ["L1,L2,L3", "IL1,IL3", "IA,IB,IC,I1", "LINE A,LINE B,LINE C", "LINE POS,LINE NEG"]
)
def test_one_lines_components_give_one_terminal(names):
    assert len(metered_currents(phasors(names))) == 1 and not has_unread_currents(phasors(names))


def test_cl36_currents_that_give_no_terminal_are_known():
    assert has_unread_currents(phasors("IL2,IL3"))
