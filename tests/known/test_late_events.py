"""A late report should give the event that it would have given on time."""

from msgspec.structs import replace
from support.known import xfail_always
from support.records import mode

from swingwatch.events import find_events
from tests.gateway.alarms.test_late_as_on_time import records_of, tone


@xfail_always(reason="NJ16: a late window has no fit, which would take a brief swell out")
def test_nj16_a_late_tone_has_the_size_of_its_prompt_event():
    swings = dict.fromkeys([0, 1], tone((6, 17), (2, 20), (14, 17)))
    fit = {"modes": [mode(0.7, 0, 0.1, 17, "forced")], "status": "estimate", "reason": None}
    prompt = records_of(swings, {})
    prompt[5:22] = [replace(each, **fit) for each in prompt[5:22]]
    late = records_of(swings, {0: 700, 1: 700})
    sizes = [[e.confirmed_mhz for e in find_events(own) if e.confirmed] for own in (prompt, late)]
    assert sizes[1] == sizes[0]
