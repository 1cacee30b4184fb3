"""Proof that the hostile budget is exceeded should stop the estimates at once."""

from support.known import xfail_always

from swingwatch.estimator.consensus.participant import Participant
from swingwatch.simulator.liars import make_liar
from tests.estimator.test_turns_in_rounds import HOSTILE, asked, fits, solved  # noqa: F401


@xfail_always(reason="CK14: only the areas that are asked can be caught by their replies")
def test_ck14_more_than_f_areas_with_absurd_replies_are_refused_at_once(fits):  # noqa: F811
    respondents, in_turn = dict(enumerate(map(Participant, fits))), asked(fits)
    liars = sorted(in_turn)[:HOSTILE] + sorted(respondents.keys() - in_turn)[:HOSTILE]
    respondents |= {a: make_liar("arbitrary_replies", None, a, liars, 0)(fits[a]) for a in liars}
    assert solved(respondents, b"").reason == "second_camp"
