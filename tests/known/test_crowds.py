"""Open bugs that show with a thousand areas or clients. Each test counts its cause in the small."""

from types import SimpleNamespace

from support.known import xfail_always

from swingwatch.archive.copies import Copies


@xfail_always(reason="NR1: an echo's source is fetched from the stores in the order of their names")
async def test_nr1_an_echos_source_is_fetched_from_a_near_store_first():
    asked = []

    async def ask(store, *_):
        asked.append(store)

    copies = Copies(SimpleNamespace(ask=ask, is_far=lambda store: store == "store-0"), 0)
    copies.heard = {"store-0", "store-1"}
    await copies.peek(None)
    assert asked[0] == "store-1"
