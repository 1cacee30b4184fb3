"""Currents that may be three lines or one line's phases are read alike live and from a file."""

import numpy as np
import pytest
from support.forms import EPOCH

from swingwatch.config import Stream
from swingwatch.offline.analyzer import Analyzer
from swingwatch.offline.options import Options
from swingwatch.phasor.buffer import SampleBuffer
from swingwatch.phasor.codec.configuration import (
    FLOAT_FREQUENCY,
    FLOAT_PHASORS,
    Configuration,
    Phasor,
    Station,
    encode_configuration,
)
from swingwatch.phasor.codec.data import Layout, layout_of
from swingwatch.phasor.codec.framing import checksum
from swingwatch.phasor.raw import new_run
from swingwatch.phasor.streams import StreamReader

TURNS = np.exp(-2j * np.pi / 3 * np.arange(3))
ONE_BUS = {"V1": 1}


def named(pattern, marks, values):
    return {pattern.format(mark): value for mark, value in zip(marks, values, strict=True)}


def run_of(voltages, currents, start_s=0, seconds=2):
    """Voltages are per unit, and currents in MVA at 1 per unit."""
    phasors = tuple(Phasor(name, name in currents) for name in voltages | currents)
    station = Station("ASH", 1, format=FLOAT_PHASORS | FLOAT_FREQUENCY, phasors=phasors)
    layout = Layout(own := Configuration(1, (station,)))
    values = [1e5 * pu for pu in voltages.values()] + [mva / 0.3 for mva in currents.values()]
    blanks = (layout.encode([EPOCH + start_s + at / 30], 60) for at in range(30 * seconds))
    bodies = (blank[:16] + np.array(values, ">c8").tobytes() + blank[-10:-2] for blank in blanks)
    frames = [body + checksum(body).to_bytes(2) for body in bodies]
    return new_run("a:1/1", encode_configuration(own), frames)


def stored(runs, signal_map=""):
    reader = StreamReader([Stream(host="a", port=1, idcode=1, signal_map=signal_map)], ["a:1/1"])
    for run in runs:
        reader.shared[run.stream].keep([run], [])
        yield from reader.take(run.times_s[-1]).runs


@pytest.mark.parametrize(
    ("voltages", "currents", "mw"),
    [
        (ONE_BUS, named("GEN {}", "ABC", [100, 100, 100]), [100, 100, 100]),
        (ONE_BUS, named("LINE_{}", "ABC", [300, -100, -200 + 50j]), [300, -100, -200]),
        (ONE_BUS, named("GEN {}", "ABC", [0, 100, 0]), [0, 100, 0]),
        (ONE_BUS, named("L{} I", "123", [100, 80, 60]), [100, 80, 60]),
        (named("V{}", "ABC", TURNS), named("GEN {}", "ABC", [90, 80, 70]), [90, 80, 70]),
        (named("G {} V", "ABC", [1, 2, 3]), named("G {} I", "ABC", [50] * 3), [50, 100, 150]),
        (ONE_BUS, named("LINE {}", "ABC", 100 * TURNS), [100]),
        (ONE_BUS, named("LINE {}", "ABC", [100, -100, 100] * TURNS), [100]),
        (ONE_BUS, named("LINE {}", "ABC", [100, 60, 0] * TURNS), [100]),
        (ONE_BUS, named("LINE {}", "ABC", [1, 1, 1]), [1]),
        (ONE_BUS, named("FEEDER {}", "ABC", [100, 60, 150] * TURNS), [100]),
        (ONE_BUS, named("FEEDER {}", "ABC", [200, -150 + 110j, -50 - 110j]), [200, -150, -50]),
        (ONE_BUS, named("LINE {}", "ABC", [200, -150 + 110j, -50 - 110j]), [200, -150, -50]),
        (ONE_BUS, named("LINE {}", "ABC", [200, 100, 200] * TURNS), [200]),
        (ONE_BUS, named("LINE {}", "ABC", [200, 140 + 30j, 190] * TURNS), [200]),
        ({"V1": 0.1}, named("LINE {}", "ABC", [200, -150 + 110j, -50 - 110j]), [20]),
        (ONE_BUS, named("LINE {}", "ABC", [30, 42, -30] * TURNS), [30]),
        (ONE_BUS, named("I{}", "123", 300 * TURNS), [300]),
        (named("V{}", "123", TURNS), named("I{}", "123", [300, 200, 150] * TURNS), [300]),
        (named("V{}", "123", TURNS), named("I{}", "123456", np.kron([90, 50], TURNS)), [90, 50]),
        (named("V{}", "123", [1] * 3), named("I{}", "123", 100 * TURNS), [100, -50, -50]),
        (ONE_BUS, named("L{} I1", "123", 100 * TURNS), [100, -50, -50]),
    ],
)
def test_ou5_js17_the_angles_tell_lines_from_phases(tmp_path, voltages, currents, mw):
    (kept,) = stored([sent := run_of(voltages, currents, seconds=22)])
    (buffer := SampleBuffer(30)).add(kept)
    found = buffer.readings(EPOCH, EPOCH + 2)
    problems = layout_of(kept.configuration).problems(np.zeros(0, bool))
    is_assumed = len(mw) < len(currents) and len(voltages) < 3
    assert ["assumed to be a phase" in own for own in problems] == [True] * is_assumed
    for run in sent, kept:
        (path := tmp_path / "a.c37").write_bytes(run.configuration + run.frames)
        found += Analyzer([path], Options()).recording.readings(0, EPOCH, EPOCH + 2)
    np.testing.assert_allclose([own.mw[:, 0] for own in found], [mw] * 3, atol=0.01)
    assert ["ASH" in own.lacking for own in found] == [is_assumed] * 3


@pytest.mark.parametrize("pattern", ["LINE {}", "I{}"])
@pytest.mark.parametrize(("cells", "is_settled"), [("unused,stated", 1), ("unused,assumed", 0)])
def test_a_map_confirms_that_currents_are_phases(pattern, cells, is_settled):
    currents = named(pattern, "123" if pattern == "I{}" else "ABC", 100 * TURNS)
    rows = "".join(f"\nASH/{name},{cells}" for name in list(currents)[1:])
    (kept,) = stored([run_of(ONE_BUS, currents)], f"channel,quantity,basis{rows}")
    assert bool(layout_of(kept.configuration).problems(np.zeros(0, bool))) != is_settled


def test_xi5_three_balanced_lines_are_named_as_unwatched_until_a_map_says_what_they_are():
    sent = run_of(ONE_BUS, named("LINE {}", "ABC", [200, -110 + 170j, -90 - 170j]))
    as_lines = "channel,quantity\nASH/LINE B,current\nASH/LINE C,current"
    for text, lines in ("", 1), (as_lines, 3):
        (kept,) = stored([sent], text)
        (buffer := SampleBuffer(30)).add(kept)
        (found,) = buffer.readings(EPOCH, EPOCH + 2)
        problems = "".join(layout_of(kept.configuration).problems(np.zeros(0, bool)))
        assert len(found.terminals) == lines
        assert ("ASH" in found.lacking) == ("LINE B" in problems) == (lines == 1)


def terminal_counts(*currents, signal_map=""):
    runs = (run_of(ONE_BUS, named("GEN {}", "ABC", own), 2 * n) for n, own in enumerate(currents))
    return [len(layout_of(run.configuration).terminal_names) for run in stored(runs, signal_map)]


def test_ou5_units_are_watched_from_when_they_start():
    assert terminal_counts([0, 0, 0], [50, 50, 0], [0, 0, 0]) == [1, 3, 3]


def test_ou5_a_fault_does_not_change_a_verdict_but_a_lasting_change_does():
    counts = terminal_counts(100 * TURNS, [900, 50, 50], 100 * TURNS, *[[50] * 3] * 5)
    assert counts == [1] * 7 + [3]


def test_ou5_a_map_has_the_last_word():
    assert terminal_counts([50] * 3, signal_map="channel,quantity\nASH/GEN B,unused") == [2]
    assert terminal_counts([50] * 3, signal_map="channel,scale\nASH/GEN B,2") == [3]


@pytest.mark.parametrize(("before", "seconds"), [([5, 5, 5], 30), ([30_000, 50, 50], 1)])
def test_xi6_neither_induced_currents_nor_a_fault_outvote_a_load(tmp_path, before, seconds):
    first = run_of(ONE_BUS, named("LINE {}", "ABC", before), seconds=seconds)
    loaded = run_of(ONE_BUS, named("LINE {}", "ABC", 300 * TURNS), seconds, 22)
    (path := tmp_path / "a.c37").write_bytes(first.configuration + first.frames + loaded.frames)
    assert len(Analyzer([path], Options()).recording.terminal_names(0)) == 1
