"""Which currents are lines of their own, where only their names can tell."""

import pytest

from swingwatch.phasor.codec.components import wire
from swingwatch.phasor.codec.configuration import Phasor


def phasors(currents):
    return (Phasor("V"), *(Phasor(name, is_current=True) for name in currents.split(",")))


@pytest.mark.parametrize("names", ["L2,L3", "L1,L3", "LINE 2,LINE N", "LINE 1,LINE 2,LINE A"])
def test_cl36_lines_whose_names_look_like_components_are_all_read(names):
    assert len(wire(phasors(names)).lines) == len(names.split(","))


@pytest.mark.parametrize(
    "names", ["L1,L2,L3", "IL1,IL3", "IA,IB,IC,I1", "LINE A,LINE B,LINE C", "LINE POS,LINE NEG"]
)
def test_one_lines_components_give_one_terminal(names):
    assert len(wire(phasors(names)).lines) == 1 and not wire(phasors(names)).unread


def station(voltages, currents):
    return (*map(Phasor, voltages.split(",")), *phasors(currents)[1:])


def read(voltages, currents):
    """Each line, as the names of its voltage and its current."""
    own = station(voltages, currents)
    lines = wire(own).lines
    return [(",".join(own[at].name for at in li.voltages), own[li.current].name) for li in lines]


@pytest.mark.parametrize(
    ("currents", "lines"),
    [
        ("L1 I1,L2 I1,L3 I1", "L1 I1,L2 I1,L3 I1"),
        ("LINE A I1,LINE B I1,LINE C I1", "LINE A I1,LINE B I1,LINE C I1"),
        (",".join(f"L{n} I{phase}" for n in "123" for phase in "ABC"), "L1 IA,L2 IA,L3 IA"),
        ("PHASE A I1,PHASE B I1,PHASE C I1", "PHASE A I1"),
        ("I1 A,I1 B,I1 C", "I1 A"),
    ],
)
def test_cl61_a_name_gives_one_component(currents, lines):
    assert read("V1", currents) == [("V1", line) for line in lines.split(",")]


@pytest.mark.parametrize("voltages", ["N BUS V1,S BUS V1", "N BUS V,S BUS V"])
def test_cl62_north_and_south_are_no_components(voltages):
    assert read(voltages, "IA,IB,IC") == [(voltages, "IA")]


@pytest.mark.parametrize(
    "form", ["ZeroSeq@,PosSeq@,NegSeq@", "@zero,@plus,@minus", "@ ZSEQ,@ PSEQ,@ NSEQ"]
)
def test_cl63_sequences_in_other_words(form):
    voltages, currents = form.replace("@", "V"), form.replace("@", "I")
    assert wire(station(voltages, currents)).main == 1
    assert read(voltages, currents) == [(voltages.split(",")[1], currents.split(",")[1])]


def test_cl63_numbered_phases_or_lines_have_their_own_voltages():
    assert read("V1,V2,V3", "I1,I2,I3") == [(f"V{n}", f"I{n}") for n in "123"]


@pytest.mark.parametrize("form", ["@#_U1,@#_U2", "@_#_U1,@_#_U2", "U1 @#,U2 @#"])
def test_cl73_a_unit_is_no_component(form):
    every = ",".join(unit.replace("#", phase) for unit in form.split(",") for phase in "ABC")
    lines = [(a.replace("@", "V"), a.replace("@", "I")) for a in form.replace("#", "A").split(",")]
    assert read(every.replace("@", "V"), every.replace("@", "I")) == lines


def test_in97_a_line_takes_the_voltage_of_its_level():
    assert read("500KV V,230KV V", "230KV EAST I") == [("230KV V", "230KV EAST I")]


def test_cl36_currents_that_give_no_terminal_are_known():
    assert list(wire(phasors("IL2,IL3")).unread) == [1]
