"""The fitted error model should give liars no say in a mode's interval."""

from support.estimates import MODES, fit_of, honest_fits, verdict_of
from support.known import xfail_always

AREAS, HOSTILE = 50, 5


@xfail_always(reason="NJ39: liars' votes count in the scatter that the error model reads")
def test_nj39_liars_cannot_narrow_an_interval_under_the_fitted_error_model():
    honest = {area: fit for area, fit in honest_fits(AREAS).items() if area >= HOSTILE}
    boast = dict.fromkeys(range(HOSTILE), fit_of([(hz, pct, 0.001, 9000) for hz, pct in MODES]))
    attacked, trusting = verdict_of(honest | boast, HOSTILE), verdict_of(honest, 0)
    for lied, true in zip(attacked.modes, trusting.modes, strict=True):
        assert lied.standard_error_pct >= true.standard_error_pct
