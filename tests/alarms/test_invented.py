"""P7: liars, and honest areas that warn of nothing, raise no confirmed alarm. 0 to 3 of 40 lie."""

import pytest
from support.scenes import QUIET, alarms_of, records_of, told, voting

from bench.notices.cluster import fit_of
from swingwatch.estimator.model import OSCILLATING, POORLY_DAMPED

SEEN = fit_of([(0.6, 6, OSCILLATING)])


@pytest.mark.parametrize("lie_like", [QUIET, SEEN], ids=["votes", "votes and a swing"])
@pytest.mark.parametrize(
    ("error_pct", "model_holds", "like"),
    [(4, 0.9, SEEN), (4, 0.1, SEEN), (0.1, 0.1, SEEN), (0.1, 0.9, QUIET)],
    ids=["rough", "rough and unsound", "unsound", "of no swing"],
)
def test_one_weak_vote_and_the_liars_are_no_alarm(error_pct, model_holds, like, lie_like):
    honest = voting([(0.6, -0.5, error_pct, 6, 0, model_holds)], like, stirred=True)
    lie = voting([(0.6, -1, 0.01, 50, 0, 1)], lie_like, stirred=True)
    records = records_of([{10: honest} | dict.fromkeys(range(4), lie)] * 8)
    assert told(alarms_of(records)) == []


def test_a_mode_that_too_few_honest_areas_see_to_certify_it_still_alarms():
    honest = voting([(0.6, 3.5, 0.2, 6, 0, 0.9)], SEEN)
    records = records_of([dict.fromkeys(range(10, 16), honest)] * 8)
    assert [mode.reason for mode in records[-1].withheld] == ["too_few_witnesses"]
    assert told(alarms_of(records)) == ["raised withheld alert"]


@pytest.mark.parametrize("one_has_both", [False, True])
def test_liars_cannot_join_one_areas_size_to_anothers_ambient_level(one_has_both):
    def reporting(mhz, over_ambient):
        fit = fit_of([(0.6, mhz, POORLY_DAMPED)])
        fit.swings["over_ambient"], fit.swings["mw"] = over_ambient, 0
        return fit

    honest = {10: reporting(2, 20 if one_has_both else 4), 11: reporting(0.5, 20)}
    events = alarms_of(records_of([honest | dict.fromkeys(range(4), reporting(2, 20))] * 10))
    assert any(each.alarm.confirmed for each in events) == one_has_both
