import pytest
from support.gateway import gateway_rig


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    # Tests publish hours of records at once, which a busy machine is slow to judge.
    monkeypatch.setattr("swingwatch.gateway.alarms.silence.UNJUDGED_AFTER_S", 3600)
    async with gateway_rig(tmp_path) as rig:
        yield rig
