import pytest
from support.archive import open_rig

from swingwatch.archive.links import StoreLinks


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch) as opened:
        yield opened


@pytest.fixture
def impatient(rig, monkeypatch):
    """A stopped store's answer times out early. A running one has the usual time to answer."""
    ask = StoreLinks.ask

    def ask_impatiently(links, store, request, timeout_s=None):
        return ask(
            links, store, request, timeout_s if store in rig.stores else min(timeout_s or 0.5, 0.5)
        )

    monkeypatch.setattr(StoreLinks, "ask", ask_impatiently)
