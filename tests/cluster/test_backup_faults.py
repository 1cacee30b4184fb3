"""`backup` and `restore` succeed only if everything is there, and otherwise name the loss."""

import asyncio
import copy
import os
import shutil

import msgspec
import pytest
from support.archive import eventually, flip, open_rig
from support.ledger import append_refusals, live_ledger, refusal
from support.records import notice, record

from swingwatch.archive.backup import ArchiveCopy
from swingwatch.archive.batch import checked, with_checksum
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import ArchiveUnavailable
from swingwatch.archive.saved import SavedArchive
from swingwatch.archive.store.slots import Slots
from swingwatch.cluster import backup as backups
from swingwatch.cluster.backup import back_up
from swingwatch.cluster.backup_folder import LEDGER_FILE, LEDGER_FILES, read_ledger
from swingwatch.cluster.restore import UNSOUND_FILE, restore
from swingwatch.config import NodeContext, save_config
from swingwatch.errors import UserError
from swingwatch.gateway.tokens import add_token, confirm_token, holder_of, revoke_token
from swingwatch.ledger import keys, upkeep
from swingwatch.ledger.backup import make_disk
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.chain import Entry, Unavailable
from swingwatch.ledger.disk import Disk

pytestmark = pytest.mark.slow

NOBODY = 65534


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    """The ledger runs, and area 0 has five seconds of samples, which are held."""
    (tmp_path / "cluster").mkdir()
    monkeypatch.setattr(upkeep, "ROUND_S", 0.02)
    async with open_rig(tmp_path / "cluster", monkeypatch) as rig:
        rig.backup = tmp_path / "backup"
        rig.config.ledger.quota_mib = 16
        rig.origin_s -= rig.origin_s % 600 - 10  # so that the samples are in one slot
        rig.start()
        await rig.store_three_copies(0, 5)
        await rig.hold("event", 0, 5)
        async with (
            live_ledger(rig.root, rig.config) as rig.cluster,
            rig.cluster.client() as rig.ledger,
        ):
            await append_refusals(rig.ledger, 5)
            yield rig


async def back_up_all(rig, held_only=False, verify=False):
    return await back_up(rig.context("operator"), rig.backup, held_only=held_only, verify=verify)


async def lose_everything(rig):
    await rig.cluster.stop(*rig.cluster.keepers)
    await rig.stop()
    shutil.rmtree(rig.root)


async def restored_frames(rig, area=0):
    await lose_everything(rig)
    await restore(rig.backup, rig.root)
    rig.start()
    await rig.settled()
    return await rig.replayed(0, 5, area)


def files_of(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def one(rig, pattern):
    (path,) = rig.backup.glob(pattern)
    return path


def batches_restored(rig):
    samples = Slots(rig.context(rig.homes()[0]).data_dir / "samples")
    names = samples.find(0, (rig.origin_s * 1000 - 1, rig.origin_s * 1000 + 9000), 99)
    count = len([name for name in names if samples.get(name)])
    samples.close()
    return count


INDEX, LOG, CHECKLIST = "archive/samples/*.sqlite", "archive/samples/*.log", "archive/checklist"
HOLDS, RANGES = "archive/holds", "archive/promises.sqlite"
# The files, with the byte to flip or None to delete; the batches that return; and what is named.
DAMAGE = [
    ({INDEX: 0}, 5, None),
    ({INDEX: None}, 5, None),
    ({LOG: 0}, 5, None),  # its separator
    ({LOG: 11}, 5, None),  # a length
    ({LOG: 100}, 4, "acknowledged samples are missing"),
    ({LOG: None, INDEX: None}, 0, "acknowledged samples are missing"),
    ({HOLDS: 20}, 5, None),
    ({RANGES: 0}, 5, None),
    ({CHECKLIST: 30}, 5, "checklist is damaged"),
    ({"setup/authority/cluster.key": 50}, 5, "cluster.key is damaged"),
    ({CHECKLIST: None}, 5, None),  # from here on, as 0.5.0 wrote it
    ({CHECKLIST: None, INDEX: 0}, 5, None),
    ({CHECKLIST: None, HOLDS: 20}, 5, "holds is damaged"),
    ({CHECKLIST: None, RANGES: 0}, 5, "promises.sqlite is damaged"),
    ({CHECKLIST: None, RANGES: None, LOG: 100}, 4, "1 batches of the ten minutes"),
]


def spoil(rig, damage):
    for pattern, offset in damage.items():
        one(rig, pattern).unlink() if offset is None else flip(one(rig, pattern), offset)
    if damage.get(CHECKLIST, 0) is None:
        path = rig.backup / LEDGER_FILE
        fields = msgspec.msgpack.decode(checked(path.read_bytes()))
        del fields["has_checklist"]
        path.write_bytes(with_checksum(msgspec.msgpack.encode(fields)))


async def test_a_damaged_backup_gives_all_that_it_can_and_is_left_as_it_was(
    rig, tmp_path, monkeypatch
):
    async def no_disk(*_):
        """Starting etcd for each kind of damage would take most of the time."""

    await back_up_all(rig)
    await lose_everything(rig)
    monkeypatch.setattr("swingwatch.cluster.restore.make_disk", no_disk)
    sound = rig.backup
    for number, (damage, batches, named) in enumerate(DAMAGE):
        rig.backup = shutil.copytree(sound, tmp_path / f"backup-{number}")
        rig.root = tmp_path / f"cluster-{number}"
        spoil(rig, damage)
        files = files_of(rig.backup)
        for _ in range(2):
            if named:
                with pytest.raises(UserError, match=named):
                    await restore(rig.backup, rig.root)
            else:
                await restore(rig.backup, rig.root)
            assert batches_restored(rig) == batches, damage
            assert files_of(rig.backup) == files, damage


async def test_a_backup_that_verifies_mends_every_kind_of_damage(rig):
    await append_refusals(rig.ledger, 400, areas=1000)

    async def is_sealed():
        return (await rig.ledger.etcd.range(keys.SEALED)).kvs

    await eventually(is_sealed)
    await back_up_all(rig)
    for damage, _, _ in DAMAGE:
        if all(list(rig.backup.glob(pattern)) for pattern in damage):
            spoil(rig, damage)
            await back_up_all(rig, verify=True)
    flip(min(rig.backup.glob("archive/sealed/ledger-*")), 100)
    await back_up_all(rig, verify=True)
    assert await restored_frames(rig) == rig.frames(0, 5)


async def test_a_backup_names_damage_that_the_cluster_can_no_longer_mend(rig):
    await back_up_all(rig)
    await rig.lose(0.5)
    await back_up_all(rig)
    flip(one(rig, LOG), 100)
    for verify in (True, False):
        with pytest.raises(UserError, match="acknowledged samples are missing"):
            await back_up_all(rig, verify=verify)


async def test_a_backup_of_held_samples_names_those_that_it_cannot_read(rig):
    await rig.lose(2.5)
    with pytest.raises(UserError, match="acknowledged samples are missing"):
        await back_up_all(rig, held_only=True)


async def test_a_backup_that_loses_the_stores_fails_and_is_not_restored_as_whole(rig, monkeypatch):
    await rig.let_expire()
    batches, stopping = Archive.batches, asyncio.Lock()

    async def during_an_outage(*arguments):
        async with stopping:  # it fetches several areas at once
            await rig.stop()
        monkeypatch.setattr("swingwatch.archive.links.ANSWER_S", 0.2)
        async for found in batches(*arguments):
            yield found

    monkeypatch.setattr(Archive, "batches", during_an_outage)
    with pytest.raises(ArchiveUnavailable, match="cannot all be listed"):
        await back_up_all(rig)
    with pytest.raises(UserError, match="was cut short"):
        await restored_frames(rig)


async def test_a_backup_has_the_areas_that_its_own_bundle_or_the_cluster_lacks(rig):
    await rig.store(0, 5, area=1)
    await rig.revoke(1)
    older = copy.deepcopy(rig.config)
    older.nodes = [node for node in older.nodes if node.name != "area-0"]
    await back_up(NodeContext(rig.root, older, "operator"), rig.backup, held_only=False)
    assert await restored_frames(rig) == rig.frames(0, 5)
    assert await rig.replayed(0, 5, area=1) == rig.frames(0, 5)


async def test_a_held_span_that_no_store_has_fails_backups_until_its_area_is_revoked(rig, caplog):
    await rig.lose(2.5)
    await rig.let_expire()
    with pytest.raises(UserError, match="acknowledged samples are missing"):
        await back_up_all(rig)
    shutil.rmtree(rig.backup)
    await rig.revoke(0)
    await rig.let_expire()
    await back_up_all(rig)
    assert "acknowledged samples are missing" in caplog.text


async def test_a_restore_leaves_out_what_had_expired_unless_it_is_held(rig):
    await rig.store(5, 16)  # a retention time of later samples
    rig.origin_s -= 2400
    await rig.store(0, 9)
    await rig.hold("older-event", 3.5, 4.5)
    rig.config.archive.retention_s = 10
    save_config(rig.root, rig.config)
    rig.config.archive.retention_s = 86_400
    await back_up_all(rig)
    await lose_everything(rig)
    await restore(rig.backup, rig.root)
    rig.start()
    await rig.settled()
    assert await rig.replayed(0, 9) == rig.frames(3, 5)
    rig.origin_s += 2400
    assert await rig.replayed(0, 5) == rig.frames(0, 5)


@pytest.mark.parametrize("is_first", [True, False], ids=["the first", "a later one"])
async def test_the_events_that_a_backup_copied_before_it_was_cut_short_are_restored(
    rig, monkeypatch, is_first
):
    def cut_short(*_):
        raise InterruptedError

    if not is_first:
        await back_up_all(rig)
        await append_refusals(rig.ledger, 6)
    rig.origin_s -= 2400
    await rig.store(0, 9)
    await rig.hold("older-event", 3.5, 4.5)
    rig.config.archive.retention_s = 10
    save_config(rig.root, rig.config)
    rig.config.archive.retention_s = 86_400
    monkeypatch.setattr(ArchiveCopy, "_owed", cut_short)
    with pytest.raises(InterruptedError):
        await back_up_all(rig)
    await lose_everything(rig)
    with pytest.raises(UserError, match="was cut short"):
        await restore(rig.backup, rig.root)
    rig.start()
    await rig.settled()
    await rig.let_expire()
    assert await rig.replayed(0, 9) == rig.frames(3, 5)


async def test_a_restore_that_has_no_room_says_so_and_can_be_repeated(rig, monkeypatch):
    await back_up_all(rig)
    copy_bytes = one(rig, LOG).stat().st_size
    await lose_everything(rig)
    monkeypatch.setattr("swingwatch.archive.restore.room_bytes", lambda *_: 2 * copy_bytes)
    with pytest.raises(UserError, match="which has room for"):
        await restore(rig.backup, rig.root)
    assert not list(rig.root.glob("data/*/samples/*"))
    monkeypatch.setattr("swingwatch.archive.restore.room_bytes", lambda *_: 4 * copy_bytes)
    for _ in range(2):
        await restore(rig.backup, rig.root)
    assert batches_restored(rig) == 5


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files to another user")
async def test_what_root_restores_belongs_to_the_owner_of_the_folder(rig):
    await back_up_all(rig)
    await lose_everything(rig)
    rig.root.mkdir()
    os.chown(rig.root, NOBODY, NOBODY)
    await restore(rig.backup, rig.root)
    assert [path for path in rig.root.rglob("*") if path.stat().st_uid != NOBODY] == []


async def test_the_backup_of_one_server_has_the_files_that_its_settings_name(rig):
    (rig.root / "hook-token").write_text("secret")
    rig.config.gateway.webhook_token_file = "hook-token"
    await back_up_all(rig)
    await restored_frames(rig)
    assert (rig.root / "hook-token").read_text() == "secret"


async def test_a_named_file_that_is_not_in_the_folder_stops_no_backup(rig, caplog):
    (rig.root.parent / "outside").write_text("secret")
    for name in "../outside", "missing":
        rig.config.gateway.webhook_token_file = name
        assert (await back_up_all(rig)).sequence == 5
        assert f"{name} is not copied" in caplog.text
    assert await restored_frames(rig) == rig.frames(0, 5)


async def test_a_folder_is_not_a_backup_because_it_has_an_archive(rig):
    (rig.backup / "archive").mkdir(parents=True)
    (rig.backup / "archive" / "minutes.txt").touch()
    with pytest.raises(UserError, match="neither empty nor a backup"):
        await back_up_all(rig)


@pytest.mark.parametrize("new_records", [0, 3])
async def test_a_backup_that_is_cut_short_again_and_again_says_so(rig, monkeypatch, new_records):
    def cut_short(*_):
        raise InterruptedError

    await back_up_all(rig)
    await rig.store(5, 9)
    monkeypatch.setattr(ArchiveCopy, "_update_slot", cut_short)
    for _ in range(3):
        if new_records:
            await append_refusals(rig.ledger, new_records)
        with pytest.raises(InterruptedError):
            await back_up_all(rig)
    await lose_everything(rig)
    with pytest.raises(UserError, match="was cut short"):
        await restore(rig.backup, rig.root)


async def test_a_backup_that_was_copied_only_in_part_is_not_restored_as_whole(rig, tmp_path):
    await back_up_all(rig)
    await lose_everything(rig)
    for name in (CHECKLIST, RANGES, HOLDS, INDEX, LOG):
        one(rig, name).unlink()
    with pytest.raises(UserError, match="checklist is damaged or missing"):
        await restore(rig.backup, rig.root)
    shutil.rmtree(rig.backup / "archive")
    with pytest.raises(UserError, match="archive is damaged"):
        await restore(rig.backup, rig.root)


async def test_a_restore_gives_hidden_files_and_replaces_what_it_took_damaged(rig):
    rig.config.gateway.webhook_token_file = ".token"
    (rig.root / ".token").write_text("secret")
    await back_up_all(rig)
    await lose_everything(rig)
    flip(key := rig.backup / "setup/authority/cluster.key", 50)
    with pytest.raises(UserError, match="may not start"):
        await restore(rig.backup, rig.root)
    flip(key, 50)
    await restore(rig.backup, rig.root)
    assert (rig.root / "authority/cluster.key").read_bytes() == key.read_bytes()
    assert (rig.root / ".token").read_text() == "secret"
    assert not (rig.root / UNSOUND_FILE).exists()


@pytest.mark.parametrize("lost", ["certificates", "cluster.json"])
async def test_op41_a_restore_names_the_files_that_it_cannot_do_without(rig, tmp_path, lost):
    await back_up_all(rig)
    await lose_everything(rig)
    (part := rig.backup / "setup" / lost).rename(tmp_path / "aside")
    with pytest.raises(UserError, match=rf"(?s)is not restored.*{part}\S* is damaged or missing"):
        await restore(rig.backup, rig.root)
    (tmp_path / "aside").rename(part)
    await restore(rig.backup, rig.root)
    shutil.rmtree(rig.root / "certificates")
    with pytest.raises(UserError, match=rf"needs {rig.root}/certificates/\S+, which is missing"):
        await restore(rig.backup, rig.root)


async def test_damaged_records_are_copied_again_only_from_a_ledger_that_has_them(rig):
    await back_up_all(rig)
    await append_refusals(rig.ledger, 3)
    for name in LEDGER_FILES:
        flip(rig.backup / name, 100)
    head = await back_up_all(rig)
    assert read_ledger(rig.backup).head == head
    for name in LEDGER_FILES:
        flip(rig.backup / name, 100)
    checklist = SavedArchive(rig.backup / "archive").checklist
    checklist.copied_until = head.sequence, "0" * 64
    checklist.save(rig.backup / "archive")
    with pytest.raises(UserError, match="records that this ledger lacks"):
        await back_up_all(rig)


async def test_records_too_large_for_one_write_are_restored(rig):
    head = await back_up_all(rig)
    await lose_everything(rig)
    records = read_ledger(rig.backup)
    for sequence in range(head.sequence + 1, head.sequence + 65):
        record = refusal(sequence, areas=40_000)
        record.sequence, record.previous_hash = sequence, records.entries[-1].hash
        records.entries.append(Entry(sequence, msgspec.json.encode(record)))
    assert sum(len(entry.body) for entry in records.entries[:64]) > 10 << 20
    rig.root.mkdir()
    rig.config.ledger.quota_mib = 256
    member = rig.context(rig.config.with_role("ledger")[0].name)
    shutil.copytree(rig.backup / "setup", rig.root, dirs_exist_ok=True)
    await make_disk(member, records, find_etcd())
    assert Disk(member).is_only_restored()


@pytest.mark.parametrize("is_damaged", [False, True])
async def test_a_backup_that_release_0_5_0_added_to_is_restored_whole(rig, is_damaged):
    await back_up_all(rig)
    earlier = one(rig, CHECKLIST).read_bytes()
    await append_refusals(rig.ledger, 3)
    await rig.store_three_copies(5, 8)
    await back_up_all(rig)
    one(rig, CHECKLIST).write_bytes(earlier)  # that release leaves it as it is
    records = read_ledger(rig.backup)
    records.has_checklist = False
    (rig.backup / LEDGER_FILE).write_bytes(with_checksum(msgspec.msgpack.encode(records)))
    if is_damaged:
        flip(one(rig, LOG), -20)
        with pytest.raises(UserError, match="area 0"):
            await restored_frames(rig)
    else:
        assert await restored_frames(rig) == rig.frames(0, 5)
        assert await rig.ranges() == [(0, 8)]


async def test_bk11_held_only_has_a_swing_that_no_gateway_has_held_yet(rig):
    await rig.store(0, 5, area=1)
    entry = Entry(1, msgspec.json.encode(record(rig.origin_s + 10, notice())))
    holds = backups._holds_to_come(backups.LedgerCopy(entries=[entry]), rig.config.gateway)
    with pytest.MonkeyPatch.context() as swinging:  # the rig's own records are from another day
        swinging.setattr(backups, "_holds_to_come", lambda *_: holds)
        await back_up_all(rig, held_only=True)
    assert await restored_frames(rig, area=1) == rig.frames(0, 5)


async def test_bk12_a_backup_with_no_ledger_copies_the_samples(rig):
    await back_up_all(rig)
    await rig.store(0, 5, area=1)
    await rig.cluster.stop("ledger-1", "ledger-2")
    with pytest.raises(Unavailable):
        await back_up_all(rig)
    rig.cluster.start("ledger-1", "ledger-2")
    assert await restored_frames(rig, area=1) == rig.frames(0, 5)


async def test_bk12_a_backup_copies_the_samples_of_the_last_store(rig):
    await rig.stop(*rig.homes()[1:], rig.spare())
    with pytest.raises(ArchiveUnavailable, match="cannot all be listed"):
        await back_up_all(rig)
    with pytest.raises(UserError, match="was cut short"):
        await restored_frames(rig)
    assert batches_restored(rig) == 5


async def test_bk13_a_list_of_revoked_keys_is_not_taken_for_a_members_records(rig):
    await back_up_all(rig)
    await lose_everything(rig)
    (member := rig.context("ledger-0").data_dir).mkdir(0o700, parents=True)
    (member / "revoked.crl").touch()
    assert (await restore(rig.backup, rig.root)).sequence == 5


@pytest.mark.slow
async def test_js10_a_token_that_was_revoked_since_the_backup_stays_revoked(rig):
    token = add_token(rig.root, "left", "operator")
    kept = add_token(rig.root, "stays", "viewer")
    await back_up_all(rig)
    revoke_token(rig.root, "left")
    await lose_everything(rig)
    await restore(rig.backup, rig.root)
    assert holder_of(rig.root, token) is None
    confirm_token(rig.root, "stays")
    assert holder_of(rig.root, kept) and holder_of(rig.root, token) is None
