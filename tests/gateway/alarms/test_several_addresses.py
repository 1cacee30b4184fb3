"""A mail route with several addresses."""

import apprise
import pytest
from support.alarms import Shift
from support.records import mode

from swingwatch.alarms.alarm import alarm_event
from swingwatch.gateway.alarms.messengers import Messenger
from swingwatch.gateway.alarms.receivers import Post

URL = "mailto://127.0.0.1:9?from=monitor@example.org&to=bad@example.org,good@example.org"


@pytest.mark.parametrize(
    ("refused", "statuses", "taken"),
    [({"bad"}, [None, None, 200], ["good"]), ({"bad", "good"}, [None] * 5, [])],
    ids=["one refuses", "all refuse"],
)
async def test_nc8_each_gets_a_message_once_and_one_that_refuses_is_given_up(
    monkeypatch, refused, statuses, taken
):
    got, shift = [], Shift()

    def send(service, *_, **__):
        names = {address.partition("@")[0] for _, address in service.targets}
        got.extend(names - refused)
        return not names & refused

    monkeypatch.setattr(type(apprise.Apprise(URL)[0]), "send", send)
    shift.windows(5, mode(damping=1))
    post = Post([alarm_event("raised", shift.end, *shift.book.active())], 0)
    messenger = Messenger(URL, "mail", lambda _: "")
    assert [(await messenger.send(None, post, 0)).status for _ in statuses] == statuses
    assert got == taken
