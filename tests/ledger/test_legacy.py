"""The supervisor's look at a dead keeper's log."""

import threading

from swingwatch.cluster.local import create_local
from swingwatch.config import NodeContext
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.legacy import Legacy


def test_js60_a_hung_volume_does_not_hold_the_supervisor(tmp_path, monkeypatch):
    thawed, looks = threading.Event(), []
    monkeypatch.setattr(Disk, "fingerprint", lambda _: looks.append(thawed.wait(20)) or "same")
    monkeypatch.setattr(Disk, "identity", lambda _: 7)
    legacy = Legacy(NodeContext(tmp_path, create_local(tmp_path, 4, 1), "ledger-0"))
    legacy.note_voting(7, 40)
    legacy.note_death()
    assert not looks
    thawed.set()
    assert legacy.take() is None

    legacy.note_voting(7, 40)
    legacy.note_death()
    assert legacy.take() == ("same", 40)
