"""`init` shares uneven areas evenly among the stores, and moves samples only to a new one."""

from pathlib import Path

import msgspec
import pytest

from swingwatch.archive.placement import homes, writable_stores
from swingwatch.cli.main import dispatch
from swingwatch.cluster.balance import balance
from swingwatch.cluster.description import Description, Machine, Simulated, configure
from swingwatch.config import load_config
from swingwatch.simulator.metering import fleet_counts

PMUS = fleet_counts(40, 125, 3).tolist()


def configured(sites, before=None, retiring=None):
    machines = {
        f"m{n}": Machine(
            host=f"10.0.0.{n}", site=site, roles=["retiring-store" if n == retiring else "store"]
        )
        for n, site in enumerate(sites)
    }
    machines["grid"] = Machine(host="10.0.1.1", roles=["sensors", "simulated-areas"])
    config = configure(Description(machines=machines, simulation=Simulated(areas=40)), before)
    for node in config.with_role("area"):
        node.pmus = PMUS[node.number]
    balance(config, before)
    return config


def areas_of(config):
    stores = writable_stores(config)
    return {node.name: {a for a in range(40) if node in homes(a, stores)} for node in stores}


def fullest(config):
    return max(sum(PMUS[area] for area in own) for own in areas_of(config).values()) / sum(PMUS)


@pytest.mark.parametrize("sites", ["aaaaa", "aabba", "aabbab"])
def test_a_new_store_relieves_the_others_in_proportion(sites):
    before = configured(sites[:-1])
    after = configured(sites, before)
    assert fullest(before) < 1.05 * 3 / (len(sites) - 1)
    assert fullest(after) < 1.05 * 3 / len(sites)
    assert all(areas_of(after)[name] <= own for name, own in areas_of(before).items())
    for area in range(40):
        nodes = homes(area, after.with_role("store"))
        assert len(nodes) == 3
        assert {node.site for node in nodes} == set(sites)


def test_no_other_change_moves_samples():
    before = configured("aabba")
    assert areas_of(configured("aabba", before)) == areas_of(before)
    retiring = configured("aabba", before, retiring=4)
    assert areas_of(configured("aabb", retiring)) == areas_of(retiring)


def test_an_upgraded_cluster_keeps_its_places_and_its_settings():
    before = configured("aabb")
    for node in before.nodes:
        node.home_of = msgspec.UNSET
    assert b"home_of" not in msgspec.json.encode(configured("aabb", before))


def test_the_fleets_example_has_five_members_and_places_its_areas(tmp_path, capsys):
    example = Path(__file__).parents[2] / "deploy" / "fleet.toml"
    dispatch(["init", str(example), f"--dir={tmp_path / 'init'}"])
    assert "Warning" not in capsys.readouterr().out
    config = load_config(tmp_path / "init" / "bundles" / "operator")
    assert len(config.with_role("ledger")) == 5
    assert sum(len(node.home_of) for node in config.with_role("store")) == 3 * 7
