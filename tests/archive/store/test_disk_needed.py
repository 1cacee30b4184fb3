import pytest

from swingwatch.archive.batch import SLOT_MS
from swingwatch.archive.limits import needed_bytes
from swingwatch.archive.spans import AREA_LANE
from swingwatch.archive.store.expiry import outlived_slots
from swingwatch.config import ArchiveSettings


@pytest.mark.parametrize("retention_s", [3600, 86_400])
def test_sr1_the_disk_that_is_said_to_be_needed_holds_all_that_is_kept(retention_s):
    settings = ArchiveSettings(retention_s=retention_s)
    for now_ms in range(1000 * SLOT_MS, 1001 * SLOT_MS, 10_000):
        first_slot = outlived_slots(settings, [(AREA_LANE, 0, now_ms)], now_ms)
        assert (now_ms - first_slot * SLOT_MS) / 1000 <= needed_bytes(settings, 1)
