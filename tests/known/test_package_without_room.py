"""A package that a full disk stops should be refused in words."""

import pytest
from support.known import xfail_always

from swingwatch.errors import UserError
from swingwatch.gateway.report.package import FOLDER
from tests.archive.test_package import packing


@pytest.mark.slow
@xfail_always(reason="FC4: closing the zip file fails too, and hides the refusal")
async def test_fc4_a_full_disk_is_named(stores):
    (folder := stores.context("gateway-0").data_dir / FOLDER).mkdir(parents=True)
    (folder / "area-0.zip").symlink_to("/dev/full")
    await stores.store(0, 3)
    with pytest.raises((UserError, RuntimeError), match=r"room|No space") as failure:
        await anext(packing(stores))
    assert failure.errisinstance(UserError)
