"""Each file of a backup is damaged, shortened and deleted in turn, at seeded places."""

import os
import random
import shutil

import pytest
from support.archive import eventually, flip
from support.ledger import FIRST_END, append_refusals, live_ledger

from swingwatch.archive.saved import SavedArchive
from swingwatch.cluster.backup_folder import LEDGER_FILES, read_ledger
from swingwatch.cluster.restore import restore
from swingwatch.errors import UserError
from swingwatch.gateway.history import band_trends, sealed_flows
from swingwatch.ledger import keys
from swingwatch.ledger.chain import RecordsLost
from tests.cluster.test_backup_faults import back_up_all, lose_everything, rig  # noqa: F401

pytestmark = pytest.mark.slow

FLOWS, TRENDS = f"{sealed_flows.PREFIX}0.36", f"{band_trends.PREFIX}0.600"
# Of files that are alike, one is enough.
ALIKE = "archive/sealed/ledger-", "setup/certificates/", "setup/authority/"
HARMS = {
    "flip": lambda path, draw: flip(path, draw.randrange(path.stat().st_size)),
    "shorten": lambda path, draw: os.truncate(path, draw.randrange(path.stat().st_size)),
    "delete": lambda path, _: path.unlink(),
}


@pytest.fixture
async def full(rig):  # noqa: F811
    """Its backup has sealed records, flows, trends, an alarm, a hold and a note of a backlog."""
    await append_refusals(rig.ledger, 400, areas=1000)

    async def has_two_segments():
        """The mark is written once for each."""
        return any(mark.version > 1 for mark in (await rig.ledger.etcd.range(keys.SEALED)).kvs)

    await eventually(has_two_segments)
    await rig.ledger.events.add("alarms/0", b"raised")
    for name in FLOWS, TRENDS:
        await rig.archive.put_sealed(name, name.encode())
    for store in rig.stores.values():
        store.disk.backlogs.merge([(0, rig.origin_s // 600, rig.origin_s // 600 - 20)])
    await back_up_all(rig)
    return rig


def harms_to(backup, seed):
    """Gives each file's name, and a function that harms it in a copy."""
    draw = random.Random(seed)
    names = sorted(str(path.relative_to(backup)) for path in backup.rglob("*") if path.is_file())
    draw.shuffle(names)
    kinds = {next((a for a in ALIKE if name.startswith(a)), name): name for name in names}
    assert len(kinds) >= 16
    for name in sorted(kinds.values()):
        for harm in HARMS if (backup / name).stat().st_size else ["delete"]:
            yield name, harm, lambda copy, n=name, h=harm: HARMS[h](copy / n, draw)


def stored_in(folder):
    """All that a backup's archive, or a store's folder, holds."""
    saved = SavedArchive(folder)
    return {
        *(name for name in saved.sealed_names() if saved.sealed(name) is not None),
        *(batch.name for slot in saved.slots for batch in saved.batches(slot)),
        *(hold.name for hold in saved.checklist.holds),
        *saved.backlogs.notes(),
    }


async def test_the_next_backup_mends_any_file(full, tmp_path):
    sound, whole = full.backup, stored_in(full.backup / "archive")
    assert any(name.startswith("ledger-") for name in whole if isinstance(name, str))
    for name, harm, spoil in harms_to(sound, seed=1):
        full.backup = shutil.copytree(sound, tmp_path / "copy")
        spoil(full.backup)
        await back_up_all(full)
        assert stored_in(full.backup / "archive") >= whole, (name, harm)
        assert SavedArchive(full.backup / "archive").checklist.sealed >= {FLOWS, TRENDS}
        assert (full.backup / name).exists() or "samples" in name, (name, harm)
        if name.startswith(("setup", "ledger-format")):
            twin = full.backup / name.removesuffix(".spare") if "ledger" in name else sound / name
            assert (full.backup / name).read_bytes() == twin.read_bytes(), (name, harm)
        assert read_ledger(full.backup).events == read_ledger(sound).events
        shutil.rmtree(full.backup)


async def test_a_restore_gives_all_that_is_sound_and_names_the_rest(full, tmp_path, monkeypatch):
    async def note_records(_, records, __):
        """Starting etcd each time would take most of the time."""
        given.append(records)

    await lose_everything(full)
    monkeypatch.setattr("swingwatch.cluster.restore.make_disk", note_records)
    sound, store, given = full.backup, f"data/{full.homes()[0]}", []
    await restore(sound, full.root)
    whole = stored_in(full.root / store)
    assert whole >= stored_in(sound / "archive")
    for name, harm, spoil in harms_to(sound, seed=2):
        shutil.rmtree(full.root)
        spoil(copy := shutil.copytree(sound, tmp_path / "copy"))
        said, given[:] = "", []
        try:
            await restore(copy, full.root)
        except UserError as error:
            said = str(error)
        if name.startswith("setup"):  # without which the nodes cannot be set up
            assert name in said, (name, harm)
        else:
            assert given == [read_ledger(sound)], (name, harm)
            lost = whole - stored_in(full.root / store)
            if name.startswith("archive/sealed"):
                assert lost == {name.removeprefix("archive/sealed/")} and name in said, harm
            elif name.endswith(".log"):
                assert all(not isinstance(each, str) for each in lost), harm
                assert ("acknowledged samples are missing" in said) == bool(lost), harm
            else:
                assert not lost and bool(said) == name.endswith("checklist"), (name, harm)
        shutil.rmtree(copy)


async def test_a_cluster_restored_without_one_segment_serves_the_other_records(full):
    await lose_everything(full)
    records = read_ledger(full.backup)
    flip(full.backup / "archive/sealed" / (first := records.segments[0]).name, 100)
    with pytest.raises(UserError, match=rf"(?s)can start.*records 1 to {first.last_sequence},"):
        await restore(full.backup, full.root)
    full.start()
    async with live_ledger(full.root, full.config) as cluster, cluster.client() as ledger:
        with pytest.raises(RecordsLost):
            await ledger.between("window", FIRST_END, FIRST_END + 2, 10)
        rest = await ledger.between("window", first.ends["window"][1] + 1, FIRST_END + 2000, 1000)
        assert len(rest) == records.head.sequence - first.last_sequence
        assert (await append_refusals(ledger, 1)).sequence == records.head.sequence + 1


@pytest.mark.parametrize("is_first_damaged", [False, True])
async def test_qc8_sound_files_of_records_are_restored_without_their_list(full, is_first_damaged):
    sound = await full.ledger.between("window", FIRST_END, FIRST_END + 2000, 1000)
    await lose_everything(full)
    first, *later = read_ledger(full.backup).segments
    main, spare = (full.backup / name for name in LEDGER_FILES)
    spare.unlink()
    flip(main, main.stat().st_size // 2)
    if is_first_damaged:
        flip(full.backup / "archive/sealed" / first.name, 100)
    last, start = later[-1].last_sequence, first.last_sequence * is_first_damaged
    with pytest.raises(UserError, match=rf"(?s)can start.*records after {last} and all alarms"):
        await restore(full.backup, full.root)
    full.start()
    async with live_ledger(full.root, full.config) as cluster, cluster.client() as ledger:
        from_end = sound[start].slot.end
        assert await ledger.between("window", from_end, FIRST_END + 2000, 1000) == sound[start:last]
        assert (await append_refusals(ledger, 1)).sequence == last + 1


async def test_a_sealed_file_that_nothing_can_replace_fails_one_backup_and_every_restore(rig):  # noqa: F811
    await rig.archive.put_sealed(FLOWS, b"flows")
    await back_up_all(rig)
    await rig.stop()
    for path in rig.root.parent.rglob(FLOWS):
        path.unlink()
    rig.start()
    await rig.settled()
    with pytest.raises(UserError, match="the paths' flows, is damaged or missing"):
        await back_up_all(rig)
    await back_up_all(rig)
    await lose_everything(rig)
    with pytest.raises(UserError, match="the paths' flows, is damaged or missing"):
        await restore(rig.backup, rig.root)
