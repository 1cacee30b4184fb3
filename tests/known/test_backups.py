"""Open bugs in backups."""

from contextlib import suppress

import pytest
from support.archive import flip
from support.known import xfail_always

from swingwatch.cluster.backup_folder import LEDGER_FILES
from swingwatch.cluster.restore import restore
from swingwatch.errors import UserError
from tests.cluster.test_backup_faults import lose_everything, rig  # noqa: F401
from tests.cluster.test_damaged_backups import full  # noqa: F401


@pytest.mark.slow
@xfail_always(reason="QC8: only `ledger-format-1` lists a backup's older records")
async def test_qc8_sound_files_of_records_are_restored_without_their_list(full, monkeypatch):  # noqa: F811
    async def note_records(_, records, __):
        given.append(records)

    given, (main, spare) = [], (full.backup / name for name in LEDGER_FILES)
    await lose_everything(full)
    spare.unlink()
    flip(main, main.stat().st_size // 2)
    monkeypatch.setattr("swingwatch.cluster.restore.make_disk", note_records)
    with suppress(UserError):
        await restore(full.backup, full.root)
    assert given
