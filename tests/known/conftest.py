import pytest
from support.archive import open_rig
from support.gateway import gateway_rig


@pytest.fixture
async def rig(tmp_path):
    async with gateway_rig(tmp_path) as rig:
        yield rig


@pytest.fixture
async def stores(folder, monkeypatch, request):
    """Four stores, all running. The parameter is the number of areas."""
    (folder / "cluster").mkdir()
    async with open_rig(folder / "cluster", monkeypatch, getattr(request, "param", 2)) as rig:
        rig.start()
        await rig.settled()
        yield rig
