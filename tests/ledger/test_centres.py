"""Two control centres on real etcd and real stores. Even numbers are in `main`."""

import asyncio
import signal
from contextlib import aclosing, asynccontextmanager, nullcontext, suppress
from copy import deepcopy

import pytest
from msgspec.structs import replace
from support import archive
from support.ledger import (
    append_refusals,
    complains,
    eventually,
    live_ledger,
    operate,
    refusal,
    stop_in_a_rejoin,
)

from drill.centres import place
from swingwatch.archive.client import Archive
from swingwatch.archive.errors import UncertainRanges
from swingwatch.archive.placement import CopyRule
from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.description import Simulated, configure
from swingwatch.cluster.local import describe_local, private_loopback_subnet
from swingwatch.cluster.placement import check_change, check_placement, cost_of_losing_a_site
from swingwatch.config import NodeContext, save_config
from swingwatch.errors import UserError
from swingwatch.ledger import keys, replacement
from swingwatch.ledger.chain import Unavailable
from swingwatch.ledger.disk import Disk
from swingwatch.ledger.etcd import Etcd
from swingwatch.ledger.first_centre import may_go_unfenced
from swingwatch.ledger.gate import Report
from swingwatch.ledger.leadership import Leadership
from swingwatch.ledger.members import has_quorum
from swingwatch.ledger.reports import Order, ask_keeper
from swingwatch.nodes.store_marks import Marks

MAIN, BACKUP = ("ledger-0", "ledger-2"), ("ledger-1", "ledger-3")


def described(kind):
    description = describe_local(Simulated(areas=5), private_loopback_subnet(), 1)
    place(description, kind)
    return description


def two_centres(root, *, witness):
    certify_all(
        root, config := configure(described("lose-main" if witness else "cut-and-wait"), None)
    )
    save_config(root, config)
    return live_ledger(root, config)


def test_us5_init_says_what_two_sites_with_three_members_cost():
    description = described("cut-and-wait")
    even = configure(description, None)
    description.machines["machine-3"].roles.remove("ledger")
    description.first_centre = None
    check_placement(uneven := configure(description, None))
    areas, _, warning = cost_of_losing_a_site(uneven)
    assert "'main' STOPS ALL RECORDS" in warning and "2 ledger members" in warning
    assert "backup is lost: 2 of 5 areas silent" in areas
    check_change(uneven, even)
    *_, cost = cost_of_losing_a_site(even)
    assert "ledger promote" in cost


@pytest.mark.parametrize(("kind", "first"), [("cut-and-wait", None), ("lose-main", "main")])
def test_a_first_centre_is_named_exactly_when_there_is_no_witness(kind, first):
    description = described(kind)
    check_placement(configure(description, None))
    description.first_centre = first
    with pytest.raises(UserError, match="first_centre"):
        check_placement(configure(description, None))


def test_one_store_that_is_alone_excuses_nothing():
    rule = CopyRule(configure(described("lose-main"), None))
    main, backup = ["store-0", "store-2"], ["store-1", "store-3"]
    rule.alone = {"store-0"}
    assert not rule.may_acknowledge(main) and rule.may_hide(backup)
    rule.alone = set(main)
    assert rule.may_acknowledge(main) and not rule.may_hide(backup)
    assert not rule.may_acknowledge(backup) and rule.may_hide([*backup, "store-0"])


@pytest.mark.slow
async def test_a_gateway_shows_no_record_that_only_one_centre_and_the_witness_have(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("swingwatch.ledger.centres.AWAY_S", 60)
    finds_quorum = Leadership._finds_quorum  # with no excuse, keepers restart paused members
    monkeypatch.setattr(
        Leadership, "_finds_quorum", lambda own, most, _: finds_quorum(own, most, lambda: True)
    )
    async with (
        two_centres(tmp_path, witness=True) as cluster,
        cluster.client() as writer,
        cluster.client("gateway-0") as gateway,
        aclosing(gateway.follow(0)) as stream,
    ):
        await append_refusals(writer, 1)
        await anext(stream)
        for name in BACKUP:
            cluster.signal(name, signal.SIGSTOP)
        head = await append_refusals(writer, 1)
        reads = [asyncio.ensure_future(each) for each in (anext(stream), gateway.head())]
        assert not (await asyncio.wait(reads, timeout=1))[0]
        cluster.signal(BACKUP[0], signal.SIGCONT)
        assert [each.hash for each in await asyncio.gather(*reads)] == [head.hash] * 2


@pytest.mark.slow
async def test_a_centre_with_two_of_three_votes_publishes_only_once_it_is_promoted(
    tmp_path, monkeypatch
):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        head = await append_refusals(ledger, 5, batch=1)
        await stop_in_a_rejoin(cluster, MAIN[0], monkeypatch)
        await cluster.stop(MAIN[1])
        await cluster.voting(*BACKUP)
        with pytest.raises(Unavailable, match="the centre main"):
            await ledger.append(head, [refusal(5)], b"")
        with pytest.raises(Unavailable, match="the centre main"):
            await ledger.page(0)
        with pytest.raises(UserError, match="--fenced"):
            await operate(cluster, "promote", "backup")
        await operate(cluster, "promote", "backup", "--fenced")
        assert await ledger.holds(head.newest)
        head = await append_refusals(ledger, 5)
        assert head.lost_after is None
        cluster.start(*MAIN)
        await cluster.voting()
        assert await ledger.verify_chain() == head


@pytest.mark.slow
@pytest.mark.parametrize("laggard", MAIN)
async def test_a_promotion_keeps_the_records_that_only_one_of_its_disks_has(tmp_path, laggard):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        with pytest.raises(UserError, match="is publishing"):
            await operate(cluster, "promote", "main")
        await cluster.stop(laggard)
        head = await append_refusals(ledger, 20, batch=5)
        await cluster.stop(*BACKUP)
        cluster.start(laggard)
        await operate(cluster, "promote", "main")
        assert await ledger.verify_chain() == head


@pytest.mark.slow
async def test_a_restarted_first_centre_needs_the_word_and_an_empty_disk_a_loss(tmp_path):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5, batch=1)
        await cluster.stop(*MAIN, *BACKUP)
        cluster.wipe(MAIN[0])
        cluster.start(*MAIN)
        await archive.eventually(lambda: all(name in cluster.keepers for name in MAIN))
        with pytest.raises(UserError, match="--fenced"):
            await operate(cluster, "promote", "main")
        with pytest.raises(UserError, match="--accept-loss"):
            await operate(cluster, "promote", "main", "--fenced")
        assert not await has_quorum(ledger.etcd, cluster.config.named(MAIN[1]))
        await operate(cluster, "promote", "main", "--fenced", "--accept-loss")
        assert (await ledger.head()).follows_loss


@pytest.mark.slow
async def test_a_promotion_has_ended_before_the_other_centre_counts_as_back(tmp_path):
    """Or a cut just then would let both publish."""
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5, batch=1)
        await cluster.stop(*MAIN)
        await operate(cluster, "promote", "backup", "--fenced")
        cluster.start(MAIN[0])
        await archive.eventually(lambda: MAIN[0] in cluster.keepers)
        await archive.eventually(lambda: cluster.keepers[MAIN[0]].report.phase == "running")
        await cluster.stop(MAIN[0])
        with pytest.raises(Unavailable, match="the centre main"):
            await ledger.claim(await ledger.head())


@pytest.mark.slow
async def test_after_a_refused_promotion_the_centres_still_start_together(tmp_path):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        head = await append_refusals(ledger, 5, batch=1)
        await cluster.stop(*BACKUP, MAIN[0])
        cluster.wipe(MAIN[0])
        cluster.start(MAIN[0])
        with pytest.raises(UserError, match="--accept-loss"):
            await operate(cluster, "promote", "main")
        cluster.start(*BACKUP)
        await cluster.voting()
        assert await ledger.verify_chain() == head


async def report_of(cluster, name, order=None):
    return await ask_keeper(cluster.context("operator"), cluster.config.named(name), order)


async def give_settings(cluster, first_centre, version, *names):
    """As a change does, machine by machine. The operator's bundle stays as it was."""
    config = replace(
        cluster.config, first_centre=first_centre, first_centre_since=version, version=version
    )
    context = cluster.context
    cluster.context = lambda n: NodeContext(cluster.root, config, n) if n in names else context(n)
    for name in names:
        await cluster.stop(name)
        cluster.start(name)
        await cluster.voting(name)
        await archive.eventually(lambda name=name: cluster.keepers[name]._has_voted)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("changed", "centre", "may_go"),
    [
        (MAIN + BACKUP, "main", False),
        (MAIN + BACKUP, "backup", True),
        (BACKUP, "main", True),
        (BACKUP, "backup", False),
        ((*BACKUP, MAIN[0]), "main", False),
    ],
)
async def test_bk6_the_keepers_say_which_centre_is_first(tmp_path, changed, centre, may_go):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5)
        await give_settings(cluster, "backup", 2, *changed)
        if changed == BACKUP:
            save_config(tmp_path, cluster.context(BACKUP[0]).config)
        await cluster.stop(*(BACKUP if centre == "main" else MAIN))
        with nullcontext() if may_go else pytest.raises(UserError, match="--fenced"):
            await operate(cluster, "promote", centre)


def test_bk6_a_keeper_that_missed_a_change_and_its_undoing_does_not_speak_for_its_centre():
    stale = Report(first_centre=("main", 0), settings_version=1, is_first=True)
    assert not may_go_unfenced([stale, Report(first_centre=("main", 3))])
    assert may_go_unfenced([stale, Report(first_centre=("main", 0), settings_version=3)])


def test_a_keeper_that_names_no_first_centre_allows_no_unfenced_promotion():
    """TB1. A keeper of 0.7.0 names none, and says `is_first` in either centre."""
    unnamed = Report(is_first=True, settings_version=1)
    named = Report(is_first=True, settings_version=1, first_centre=("main", 0))
    assert may_go_unfenced([named])
    assert not may_go_unfenced([unnamed, unnamed])
    assert not may_go_unfenced([named, unnamed])


@pytest.mark.slow
async def test_bk6_a_keeper_of_the_second_centre_refuses_an_unfenced_order(tmp_path):
    async with two_centres(tmp_path, witness=False) as cluster:
        await cluster.stop(*MAIN, *BACKUP)
        cluster.start(*BACKUP)
        await complains(cluster, BACKUP[0], "waiting for a quorum")
        stay = (await eventually(lambda: report_of(cluster, BACKUP[0]))).stay
        order = Order(stay=stay, lost=" ".join(MAIN), promote=True, is_unfenced=True)
        await report_of(cluster, BACKUP[0], order)
        await complains(cluster, BACKUP[0], "--fenced")


@pytest.mark.slow
async def test_bk7_a_promoted_centre_has_a_power_cut_and_then_all_start(tmp_path):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5)
        await cluster.stop(*MAIN)
        await operate(cluster, "promote", "backup", "--fenced")
        head = await append_refusals(ledger, 5)
        await cluster.voting(*BACKUP)
        await archive.eventually(lambda: not list(tmp_path.glob("data/*/etcd/alone")))
        await cluster.stop(*BACKUP)
        cluster.start(*MAIN, *BACKUP)
        await cluster.voting()
        assert await ledger.verify_chain() == head


@pytest.mark.slow
@pytest.mark.parametrize("is_orderly", [True, False])
async def test_lf3_a_member_that_cannot_rejoin_keeps_no_other_out(
    tmp_path, monkeypatch, is_orderly
):
    def begin_join(disk, real=Disk.begin_join):
        if disk.folder.name == BACKUP[1]:
            raise OSError("the disk is dead")
        real(disk)

    monkeypatch.setattr(Disk, "begin_join", begin_join)
    monkeypatch.setattr(replacement, "LAST_SPARE_S", 3600 if is_orderly else 1, raising=False)
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        head = await append_refusals(ledger, 5)
        await cluster.stop(BACKUP[1])
        cluster.start(BACKUP[1])
        await complains(cluster, BACKUP[1], "the disk is dead")
        await cluster.stop(BACKUP[0])
        if is_orderly:
            await cluster.keepers[BACKUP[0]].leave_word()
        cluster.start(BACKUP[0])
        assert await ledger.head(timeout_s=60) == head


@asynccontextmanager
async def marking(rig, *names):
    rig.start(*names)
    tasks = [asyncio.create_task(Marks(rig.context(n), rig.stores[n]).run()) for n in names]
    try:
        yield
    finally:
        for task in tasks:
            task.cancel()
        await rig.stop(*names)


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    """With the real waits, since a busy machine passes for a lost centre under shorter ones."""
    async with (
        archive.open_rig(tmp_path, monkeypatch) as rig,
        two_centres(tmp_path, witness=True) as rig.ledger,
    ):
        rig.config = rig.ledger.config
        archive.be_impatient(rig, monkeypatch)
        async with Archive(rig.context("operator")) as rig.archive:
            yield rig


def are_level(rig):
    return all(store.status().current for store in rig.stores.values())


async def acknowledges_nothing(rig, start_s):
    rig.feed(start_s, start_s + 1)
    await archive.eventually(lambda: all(s.peers.wants_to_be_alone for s in rig.stores.values()))
    for _ in range(10):
        await asyncio.sleep(0.1)
        rig.shipper().ship()
    with pytest.raises(UncertainRanges):
        await rig.ranges()
    return rig.shipper().waiting


@pytest.mark.slow
async def test_what_a_survivor_acknowledged_is_in_the_other_centre_once_that_is_back(rig):
    main = marking(rig, "store-0", "store-2")
    await main.__aenter__()
    async with marking(rig, "store-1", "store-3"):
        await archive.eventually(lambda: are_level(rig))
        await rig.store(0, 3)
    await rig.store(3, 6)
    async with marking(rig, "store-1", "store-3"):
        await archive.eventually(lambda: are_level(rig))
        await main.__aexit__(None, None, None)
        await rig.store(6, 9)
        assert await rig.ranges() == [(0, 9)]
        assert await rig.replayed(0, 9) == rig.frames(0, 9)


@pytest.mark.slow
async def test_a_centre_that_has_missed_samples_does_not_go_on_alone(rig):
    async with marking(rig, "store-0", "store-2"):
        async with marking(rig, "store-1", "store-3"):
            await archive.eventually(lambda: are_level(rig))
        await rig.store(0, 3)
    async with marking(rig, "store-1", "store-3"):
        assert await acknowledges_nothing(rig, 3)


@pytest.mark.slow
async def test_a_centre_with_no_quorum_does_not_go_on_alone(rig):
    async with marking(rig, "store-0", "store-2"):
        async with marking(rig, "store-1", "store-3"):
            await archive.eventually(lambda: are_level(rig))
            await rig.ledger.stop(*BACKUP, "ledger-4")
        assert await acknowledges_nothing(rig, 0)


@pytest.mark.slow
async def test_ta8_a_replacement_at_a_new_address_does_not_stop_a_promoted_centre(tmp_path):
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        await append_refusals(ledger, 5)
        await cluster.stop(*BACKUP)
        await operate(cluster, "promote", "main")
        head, found = await append_refusals(ledger, 5), None
        cluster.wipe(name := BACKUP[1])
        cluster.config = config = deepcopy(cluster.config)  # those that run keep the old one
        config.named(name).host = config.named(name).host.rpartition(".")[0] + ".99"
        certify_all(tmp_path, config)
        cluster.start(name)
        await cluster.voting(name)
        async with cluster.client("operator") as informed:

            async def promotion_has_ended():
                return not (await informed.etcd.range(keys.PROMOTED)).kvs

            with suppress(TimeoutError):
                await asyncio.wait_for(eventually(promotion_has_ended), 10)
        with suppress(Unavailable):
            found = await ledger.head(timeout_s=5)
        assert found == head


@pytest.mark.slow
async def test_tb6_a_witness_joins_only_once_the_first_centre_knows_of_it(tmp_path):
    after = configure(described("lose-main"), None)
    after.first_centre_since, witness = 2, after.with_role("ledger")[-1]
    nodes = [node for node in after.nodes if node != witness]
    before = replace(after, nodes=nodes, first_centre="main", first_centre_since=0)
    certify_all(tmp_path, after)
    async with live_ledger(tmp_path, before) as cluster:

        async def take_the_change(name):
            await cluster.stop(name)
            cluster.start(name)
            await cluster.voting(name)

        async def waits_or_joins():
            report = await ask_keeper(cluster.context("operator"), witness)
            return report and ("in main" in report.problem or report.phase == "running") and report

        cluster.config = after
        await take_the_change(BACKUP[0])
        cluster.start(witness.name)
        assert (await eventually(waits_or_joins)).phase == "waiting"
        await take_the_change(MAIN[0])
        await cluster.voting(witness.name)


async def return_empty(cluster, centre, restarted=()):
    await cluster.stop(*centre, *restarted)
    for name in centre:
        cluster.wipe(name)
    cluster.start(*centre, *restarted)


@pytest.mark.slow
@pytest.mark.parametrize(("empty", "restarted"), [(MAIN, ()), (BACKUP, MAIN[:1])])
async def test_pr3_a_centre_that_may_lack_records_waits_for_an_operator(tmp_path, empty, restarted):
    centre, kept = ("backup", BACKUP) if empty == MAIN else ("main", MAIN)
    async with two_centres(tmp_path, witness=False) as cluster, cluster.client() as ledger:
        head = await append_refusals(ledger, 5)
        await return_empty(cluster, empty, restarted)
        for name in kept:
            await complains(cluster, name, "disks hold the ledger")
        await cluster.stop(*empty)
        await operate(cluster, "promote", centre, "--fenced")
        assert await ledger.head(timeout_s=120) == head


@pytest.mark.slow
async def test_xt3_a_store_does_not_take_its_own_cut_for_silence(rig, monkeypatch):
    async def no_ledger(*_):
        raise Unavailable("cut off")

    async def no_store(*_):
        return None

    async with marking(rig, *rig.stores):
        await archive.eventually(lambda: are_level(rig))
        cut_off = rig.stores["store-2"]
        monkeypatch.setattr(cut_off.peers.links, "ask", no_store)
        with monkeypatch.context() as cut:
            cut.setattr(Etcd, "range", no_ledger)
            cut.setattr(Etcd, "transact", no_ledger)
            await asyncio.sleep(7)
        await asyncio.sleep(1.5)  # its ledger answers this much sooner than the other stores
        assert not cut_off.is_alone
