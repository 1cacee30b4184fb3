"""A small generator trip leaves only rough ranges, and is an event all the same."""

from dataclasses import replace

from support.estimates import fit_of, verdict_of

from swingwatch.estimator.certify import forecast
from swingwatch.estimator.model import LocalFit, checked
from swingwatch.events.sightings import sightings_in
from swingwatch.record import Window


def test_a_decay_that_is_too_faint_to_rule_out_a_fall_still_stands_out(monkeypatch):
    monkeypatch.setattr(forecast, "forecast", lambda _: forecast.Forecast(5, 8, 4, 0.3, 0.15))
    fit = replace(fit_of([(0.19, 14, 3.8, 8, 0, checked(True, 5))]), after_onset=True)
    fits = dict.fromkeys(range(50), LocalFit("quiet")) | dict.fromkeys(range(15), fit)
    (seen,) = sightings_in(verdict_of(fits, 5).as_record(Window(0, 20)))
    assert seen.damping_range_pct[0] == 0 and seen.stands_out
