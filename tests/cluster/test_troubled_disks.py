"""A full or damaged disk brings back no token, locks nobody out, and passes for no sound log."""

import errno
import shutil
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest

import swingwatch
from swingwatch.cli.main import dispatch
from swingwatch.cluster.bundles import bundle_of, key_files
from swingwatch.cluster.in_force import InForce
from swingwatch.config import NodeContext, load_config
from swingwatch.gateway.tokens import add_token, holder_of, revoke_token
from swingwatch.ledger import wal
from swingwatch.ledger.disk import Disk

EXAMPLE = Path(swingwatch.__file__).parents[2] / "deploy" / "example.toml"


def init(root, *options):
    dispatch(["init", str(EXAMPLE), f"--dir={root}", *options])


def copy(root):
    return shutil.copytree(bundle_of(root, "north"), root.with_name("north"), dirs_exist_ok=True)


def works(machine, token):
    return holder_of(machine, token, InForce(machine).folder) is not None


def first_token(root):
    return (root / "token").read_text().strip()


def fill_the_disk(monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr("swingwatch.cluster.in_force.write_durably", fail)
    monkeypatch.setattr(Path, "write_bytes", fail)


@pytest.fixture
def root(tmp_path, monkeypatch):
    monkeypatch.setattr("os.sync", lambda: None)
    init(root := tmp_path / "cluster")
    return root


@pytest.fixture
def north(root):
    InForce(machine := copy(root)).start()
    return machine


def test_vl1_a_bundle_revokes_a_token_on_a_full_disk(root, north, monkeypatch):
    running, leaked = InForce(north), first_token(root)
    revoke_token(root, "operator")
    init(root)
    copy(root)
    fill_the_disk(monkeypatch)
    running.renew()
    assert not works(north, leaked)


def test_vx5_a_bundles_new_token_works_on_a_full_disk_but_a_refused_bundles_does_not(
    root, north, monkeypatch
):
    running, token = InForce(north), add_token(root, "ann", "operator")
    init(root)
    copy(root)
    with monkeypatch.context() as full:
        fill_the_disk(full)
        running.renew()
        assert works(north, token)
        forged = add_token(north, "eve", "operator")  # in the copied file, whose checksum is known
        running.renew()
        assert not works(north, forged)
    copy(root)
    running.renew()
    assert works(north, token) and not list(north.glob("sound-tokens*"))


def test_vl2_a_full_disk_does_not_stop_the_first_start_after_an_upgrade(root, monkeypatch):
    north, started = copy(root), None
    config = msgspec.json.decode((north / "cluster.json").read_bytes())
    for later in "checksum", "tokens_checksum", "revoked_tokens", "first_centre_since":
        del config[later]
    (north / "cluster.json").write_bytes(msgspec.json.encode(config))
    InForce(north).start()
    (InForce(north).folder / "tokens.json").unlink()
    keys = {place: (north / place).read_bytes() for place in key_files(load_config(root), "north")}
    kept = {"machine": "north", "config": config, "keys": keys}
    (north / "in-force/machine.bundle").write_bytes(msgspec.msgpack.encode(kept))
    fill_the_disk(monkeypatch)
    with suppress(OSError):
        started = InForce(north).start()
    assert started and works(north, first_token(root))


def test_vl3_a_backup_copied_over_the_folder_of_init_brings_back_no_token(root, tmp_path):
    leaked = add_token(root, "desk", "operator")
    saved = shutil.copytree(root, tmp_path / "saved")
    revoke_token(root, "desk")
    shutil.copytree(saved, root, dirs_exist_ok=True)
    init(root, "--renew")
    InForce(replaced := copy(root)).start()
    assert not works(replaced, leaked)


def test_vl4_a_new_bundle_works_beside_a_damaged_file_of_added_tokens(root, north):
    dispatch(["token", "add", "desk", f"--dir={north}"])
    (path := north / "added-tokens/tokens.json").write_bytes(b"z" + path.read_bytes()[1:])
    init(root, "--renew")
    InForce(copy(root)).start()
    assert works(north, first_token(root))


def test_vl5_tokens_work_after_the_copy_in_force_is_deleted(root, north):
    running = InForce(north)
    shutil.rmtree(north / "in-force")
    copy(root)
    running.renew()
    assert works(north, first_token(root))


def test_vl6_a_flipped_bit_in_the_type_of_a_frame_is_damage(root):
    disk = Disk(NodeContext(root, load_config(root), "ledger-0"))
    (path := disk.etcd / "member" / "wal" / "0.wal").parent.mkdir(parents=True)
    path.touch()
    frames = [(wal.CRC, b""), (wal.METADATA, wal.protobuf(1, 2))]
    frames += [(wal.ENTRY, wal.protobuf(0, 2, 1)), (wal.STATE ^ 4, wal.protobuf(2, 1, 1))]
    wal._append(path, wal._Tail(), frames)
    assert disk.log_damage(1)
