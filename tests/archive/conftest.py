import pytest
from support.archive import be_impatient, open_rig


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    async with open_rig(tmp_path, monkeypatch) as opened:
        yield opened


@pytest.fixture
def impatient(rig, monkeypatch):
    be_impatient(rig, monkeypatch)
