"""Open bugs of a ringdown's figures, on cases of the error model's generators."""

import pytest
from support.known import xfail_always

from bench.learn.ringdowns import cases
from bench.learn.ringdowns.truth import label
from bench.protocol.trial import without_faults
from swingwatch.estimator.solve import Solve

pytestmark = pytest.mark.slow


def published(case):
    """Each window's natural modes, and its truth."""
    memory = b""
    for reports, truth in zip(case.reports, case.truths, strict=True):
        solve = Solve("window", range(case.areas), case.areas // 10, reports, memory)
        verdict = solve.conclude(out_of_time=True)
        memory = verdict.reputation
        yield [mode for mode in verdict.modes if mode.kind == "natural"], truth


@xfail_always(reason="NJ5: the error model withholds right figures of answerable modes")
def test_nj5_every_answerable_mode_gets_its_figure():
    for modes, truth in published(cases.core(900_001)):
        answered = sum(label(m.frequency_hz, m.damping_pct, truth).answers for m in modes)
        assert answered >= sum(mode.is_answerable for mode in truth.modes)


@xfail_always(reason="NH5: a very wide swing speeds up as it shrinks, and its figure is withheld")
def test_nh5_a_severe_ringdown_has_a_figure_in_each_window_from_12_s_on():
    for modes, truth in list(published(cases.severe(900_060)))[8:]:
        assert any(abs(mode.frequency_hz - truth.modes[0].hz) < 0.02 for mode in modes)


@xfail_always(reason="NJ19: a tone in its first ringdown passes for a nearly undamped mode")
def test_nj19_a_tone_is_not_published_as_a_natural_mode_with_no_damping():
    for modes, truth in published(cases.wide(900_122)):
        labels = [label(mode.frequency_hz, mode.damping_pct, truth) for mode in modes]
        assert not [each for each in labels if each.no_mode and each.at_a_tone]


@xfail_always(reason="NJ11: one chance error counts in two windows that share their samples")
def test_nj11_no_area_is_excluded_where_none_is_faulty():
    assert without_faults(1, 1_800_000_012).excluded == []
