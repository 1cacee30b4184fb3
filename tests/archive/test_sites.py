"""Six stores in three sites."""

import pytest
from support.archive import eventually, open_rig

from swingwatch.archive.client import Archive
from swingwatch.archive.errors import UncertainRanges
from swingwatch.archive.placement import failure_domains, fewest_machines, homes
from swingwatch.cluster.certificates import certify_all
from swingwatch.cluster.description import Simulated, configure
from swingwatch.cluster.local import describe_local, private_loopback_subnet

SITES = ["north", "north", "south", "south", "west", "west"]


def in_sites(sites):
    description = describe_local(Simulated(areas=6), private_loopback_subnet(), 1)
    for machine, site in zip(description.machines.values(), sites, strict=False):
        machine.site, machine.roles = site, list({*machine.roles, "store"})
    return configure(description, None)


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    monkeypatch.setattr("swingwatch.archive.links.ANSWER_S", 0.5)
    async with open_rig(tmp_path, monkeypatch) as rig:
        rig.config = in_sites(SITES)
        certify_all(tmp_path, rig.config)
        async with Archive(rig.context("operator")) as rig.archive:
            rig.start()
            await rig.settled()
            yield rig


def test_copies_go_to_three_sites_and_to_three_machines_while_a_site_is_away():
    stores = in_sites(SITES).with_role("store")
    for area in range(50):
        assert {node.site for node in homes(area, stores)} == set(SITES)
        left = homes(area, stores[2:])
        assert (len({n.machine for n in left}), len({n.site for n in left})) == (3, 2)


@pytest.mark.parametrize("sites", [["a", "a", "a", "b", "b", "b"], [*SITES[:5], None]])
def test_sites_count_only_if_there_are_three_and_every_store_is_in_one(sites):
    assert len(set(failure_domains(in_sites(sites)).values())) == 6


@pytest.mark.slow
async def test_with_one_site_gone_ranges_are_whole_and_go_on_growing(rig):
    await rig.store(0, 3)
    await rig.stop("store-0", "store-1")
    assert await rig.ranges() == [(0, 3)]
    await rig.store(3, 5)
    assert await rig.replayed(0, 5) == rig.frames(0, 5)
    await rig.stop("store-2")
    with pytest.raises(UncertainRanges):
        await rig.ranges()


async def test_a_site_that_is_alone_acknowledges_nothing_until_another_is_back(rig):
    """Or the other two could not know that their answer is whole."""
    await rig.stop("store-2", "store-3", "store-4", "store-5")
    rig.feed(0, 2)
    shipper = rig.shipper()
    await eventually(
        lambda: shipper.ship() or all(len(rig.held(f"store-{n}")) == 2 for n in (0, 1))
    )
    assert shipper.waiting
    assert not (await rig.archive.health()).acknowledging
    rig.start("store-2")
    await rig.deliver()


def test_ad58_stores_on_one_server_count_as_one_machine():
    config = in_sites(SITES)
    assert fewest_machines(config) == 1
    for node in config.with_role("store"):
        node.host = f"198.51.100.{node.number}"
    assert fewest_machines(config) == 2
