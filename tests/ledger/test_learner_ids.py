"""etcd gives two learners of one address the same id if they are added in the same second."""

from types import SimpleNamespace

from swingwatch.ledger import members
from swingwatch.ledger.chain import Unavailable


async def test_a_learner_whose_id_was_just_removed_is_added_in_the_next_second(monkeypatch):
    async def ask(*_):
        if not asked:
            asked.append("refused")
            raise Unavailable('ledger-0: {"code":5, "message":"etcdserver: member not found"}')
        return SimpleNamespace(member=SimpleNamespace(id=7), members=[])

    asked = []
    monkeypatch.setattr(members, "peer_url", lambda _: "https://127.0.0.1:7413")
    assert await members.add_learner(SimpleNamespace(ask=ask), None, None) == (7, {})
