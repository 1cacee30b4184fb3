"""The stores lose sealed records, and the ledger survives."""

import asyncio
import sys

import pytest
from support.archive import open_rig
from support.ledger import FIRST_END, append_refusals, live_ledger, operate, refusal

from swingwatch.cli.status import _health
from swingwatch.cluster.backup import back_up
from swingwatch.cluster.restore import restore
from swingwatch.config import save_config
from swingwatch.errors import UserError
from swingwatch.gateway.history import checkpoints
from swingwatch.ledger import upkeep
from swingwatch.ledger.chain import Mark, RecordsLost, Unavailable

pytestmark = pytest.mark.slow


@pytest.fixture
async def stores(tmp_path, monkeypatch):
    monkeypatch.setattr(upkeep, "ROUND_S", 3600)  # the tests take the keepers' steps themselves
    monkeypatch.setattr(upkeep, "SEGMENT_RECORDS", 20)
    (tmp_path / "cluster").mkdir()
    async with open_rig(tmp_path / "cluster", monkeypatch) as rig:
        rig.start()
        await rig.settled()
        yield rig


@pytest.fixture
async def cluster(stores):
    async with live_ledger(stores.root, stores.config) as cluster:
        yield cluster


@pytest.fixture
async def keeper(cluster):
    async with cluster.client("ledger-0") as ledger:
        yield upkeep.Upkeep(cluster.context("ledger-0"), ledger)


async def seal(keeper, segments):
    for _ in range(segments):
        assert await keeper.seal()
    await keeper.catalogue()


async def lose(stores, last_sequence):
    """Returns a function that brings the segment back."""
    await stores.stop()
    files = {p: p.read_bytes() for p in stores.root.rglob(f"ledger-{last_sequence:012d}-*")}
    for path in files:
        path.unlink()
    stores.start()
    await stores.settled()

    async def bring_back():
        await stores.stop()
        for path, content in files.items():
            path.write_bytes(content)
        stores.start()
        await stores.settled()

    return bring_back


async def audit(root, *options):
    words = "-m", "swingwatch", "audit", "--dir", root, *options
    pipes = {"stdout": asyncio.subprocess.PIPE, "stderr": asyncio.subprocess.STDOUT}
    process = await asyncio.create_subprocess_exec(sys.executable, *map(str, words), **pipes)
    said = (await process.communicate())[0].decode()
    return process.returncode, said


async def test_the_rest_is_read_and_checked_and_the_loss_is_named(stores, cluster, ledger, keeper):
    head = await append_refusals(ledger, 200)
    newest = refusal(200, areas=0)
    newest.contributing = [0, 1]
    head = await ledger.append(head, [newest], b"")
    await seal(keeper, 5)
    for last_sequence in (40, 60, 100):
        await lose(stores, last_sequence)
    assert await ledger.verify_chain(lost := []) == head
    assert [(each.first, each.last) for each in lost] == [(21, 60), (81, 100)]
    assert (await ledger.get("window", FIRST_END + 2 * 70)).sequence == 71
    with pytest.raises(RecordsLost):
        await ledger.get("window", FIRST_END + 2 * 30)
    status, said = await audit(stores.root)
    assert status == 1 and "records 21 to 60 are lost" in said and "intact" not in said
    assert "recomputed from" in (await audit(stores.root, "--window", newest.window.end))[1]

    await stores.stop("store-3")  # it might have them
    with pytest.raises(Unavailable) as failure:
        await ledger.verify_chain([])
    assert not isinstance(failure.value, RecordsLost)


async def test_an_audit_from_a_checkpoint_says_what_it_did_not_verify(stores, ledger, keeper):
    earlier = await append_refusals(ledger, 60)
    await append_refusals(ledger, 140)
    await seal(keeper, 5)
    status, said = await audit(stores.root, "--from-checkpoint")
    assert status == 0 and "chain intact: 200" in said and "not verified" not in said
    for mark in (earlier.newest, Mark(120, "f" * 64), Mark(999, "f" * 64)):  # two are foreign
        await stores.archive.put_sealed(checkpoints.name_of(mark), b"")
    await lose(stores, 40)
    for given in ([], [f"60:{earlier.hash}"]):
        status, said = await audit(stores.root, "--from-checkpoint", *given)
        assert status == 0 and "not verified: records 1 to 60" in said
    assert '"not_verified":[1,60]' in (await audit(stores.root, "--json", "--from-checkpoint"))[1]
    status, said = await audit(stores.root, "--from-checkpoint", f"61:{earlier.hash}")
    assert status == 1 and "no record 61 with the hash" in said
    await lose(stores, 100)
    status, said = await audit(stores.root, "--from-checkpoint")
    assert status == 1 and "records 81 to 100 are lost" in said


async def test_status_names_lost_records_until_they_are_back(
    stores, cluster, ledger, keeper, caplog
):
    async def warnings():
        caplog.clear()
        assert await operate(cluster, "status") == 0
        await _health(stores.context("operator"))
        return [each.message for each in caplog.records if each.name.endswith("losses")]

    save_config(stores.root, stores.config)
    await append_refusals(ledger, 200)
    await seal(keeper, 4)
    bring_back = [await lose(stores, last_sequence) for last_sequence in (40, 60)]
    assert await warnings() == ["records 21 to 60 are lost: no store has them"] * 2
    await stores.stop("store-3")  # it might have them
    assert not await warnings()
    for each in bring_back:
        await each()
    assert not await warnings()


async def test_backups_go_on_and_never_drop_the_last_copy(stores, ledger, keeper, tmp_path):
    operator, old, new = stores.context("operator"), tmp_path / "old", tmp_path / "new"
    await append_refusals(ledger, 200)
    await seal(keeper, 1)
    await back_up(operator, old, held_only=True)
    await seal(keeper, 2)
    bring_back = await lose(stores, 40)
    with pytest.raises(UserError, match="name a new folder"):
        await back_up(operator, old, held_only=True)
    with pytest.raises(UserError, match="had lost records 21 to 40"):
        await back_up(operator, new, held_only=True)
    head = await append_refusals(ledger, 5)
    assert await back_up(operator, new, held_only=True) == head
    with pytest.raises(UserError, match=r"(?s)as of record 205.*had lost records 21 to 40"):
        await restore(new, tmp_path / "partial")
    await bring_back()
    await back_up(operator, new, held_only=True)
    assert await restore(new, tmp_path / "whole") == head


async def test_sealing_goes_on_past_a_segment_that_was_never_listed(stores, ledger, keeper):
    head = await append_refusals(ledger, 200)
    assert await keeper.seal() and await keeper.seal()
    bring_back = await lose(stores, 40)
    await seal(keeper, 1)
    with pytest.raises(RecordsLost):
        await ledger.get("window", FIRST_END + 2 * 30)
    await bring_back()
    assert await ledger.verify_chain() == head
    assert (await ledger.get("window", FIRST_END)).sequence == 1
