"""Open bugs in running a cluster of several machines."""

import shutil
import time
from signal import SIGKILL

import pytest
from support.known import xfail_live
from support.site import ALL_ROLES, within

from swingwatch.gateway.tokens import holder_of

pytestmark = pytest.mark.slow


@xfail_live(reason="OP25: status --wait passes while areas are still silent")
def test_op25_no_window_is_lost_if_each_reboot_waits_for_status(site):
    grid = "grid = { sensors_per_area = 6, least_damping_pct = 5.8, ambient_mhz = 0.25 }"
    (site.folder / "grid.toml").write_text(grid)
    site.areas, site.scenario = 12, "grid.toml"
    site.launch()
    time.sleep(15)
    start_s = time.time()
    for machine in "abc":
        site.stop(machine)
        time.sleep(15)
        site.start(machine)
        site.wait()
    time.sleep(4)
    firsts = [r for (end, version), r in site.records().items() if version == 1 and end > start_s]
    lost = [r for r in firsts if r["reason"] == "too_few_areas" and len(r["silent"]) < 12]
    assert [record["silent"] for record in lost] == []


@xfail_live(reason="OP2: a moved member and its successor eject each other")
def test_op2_a_ledger_member_that_is_moved_joins_once(site):
    site.machines |= {"c": ["store", "simulated-areas"], "old": ["ledger"]}
    site.launch()
    site.machines |= {"old": [], "new": ["ledger"]}
    site.init()
    site.install("operator")
    site.restart("old")
    site.restart("new")

    def joins():
        return site.log("new", "ledger-2").count("copying the ledger")

    within(45, lambda: joins() > 2)
    assert 1 <= joins() <= 2


@xfail_live(reason="OP11: no member can join a disk that was recovered at a new address")
def test_op11_all_members_vote_after_a_recovery_at_a_new_address(site):
    site.launch()
    site.stop("a", "b", "c", how=SIGKILL)
    for machine in "bc":
        shutil.rmtree(site.folder / machine / "data")
    site.numbers["a"] = 50
    site.init()
    site.install()
    site.start("a", "b", "c")
    within(30, lambda: site.ledger("status")[1].count("fewer than 2 disks") == 3)
    site.must("ledger", "recover", "ledger-0", "--accept-loss", "--dir", site.operator)
    assert site.wait(45) is None


@xfail_live(reason="OP16: no command restarts three members of five")
def test_op16_three_intact_members_of_five_can_be_restarted(site):
    site.machines |= {"d": ["ledger"], "e": ["ledger"]}
    site.launch()
    site.stop(*"abcde", how=SIGKILL)
    site.start(*"abc")
    tries = ["lost", "ledger-3"], ["lost", "ledger-4"], ["recover", "ledger-0", "--accept-loss"]
    is_accepted = within(25, lambda: any(site.ledger(*words)[0] == 0 for words in tries))
    assert is_accepted, [site.ledger(*words) for words in tries]


@xfail_live(reason="OP12: the manual's loop breaks when the ledger grows")
def test_op12_the_manuals_loop_grows_the_ledger_to_five(site):
    site.launch()
    site.machines |= {"d": ["ledger"], "e": ["ledger"]}
    site.init()
    site.install("operator")
    assert site.roll(*"deabc", seconds=30) is None


@xfail_live(reason="OP21: the manual's loop cannot replace a dead machine with a store")
def test_op21_the_manuals_loop_replaces_a_dead_machine(site):
    site.machines["c"] = ["ledger", "store"]
    site.launch()
    site.stop("c", how=SIGKILL)
    time.sleep(10)
    site.machines["d"] = site.machines.pop("c")
    site.init()
    site.install("operator")
    assert site.roll(*"dab", seconds=45) is None


def assert_all_start(site):
    site.start(*site.machines)
    within(10, site.ended)
    assert [site.printed(name)[-200:] for name in site.ended()] == []
    assert site.wait(60) is None


@xfail_live(reason="OP13: machines that are named like nodes cannot start")
def test_op13_machines_that_are_named_like_nodes_start_or_are_refused(site):
    services = [role for role in ALL_ROLES if role != "store"]
    site.machines |= {"a": services, "b": services, "c": ["ledger"]}
    site.machines |= {f"store-{number}": ["store"] for number in (1, 2, 3)}
    if site.command("init", site.describe(), "--dir", site.root)[0] == 0:
        site.install()
        assert_all_start(site)


@xfail_live(reason="OP23: the next bundle brings a revoked token back")
def test_op23_a_token_that_was_revoked_on_its_machine_stays_revoked(site):
    site.init()
    token = site.must("token", "add", "desk", "--role", "operator", "--dir", site.root).split()[0]
    site.init()
    site.install()
    assert holder_of(site.folder / "a", token)
    site.must("token", "revoke", "desk", "--dir", site.folder / "a")
    site.init("--renew")
    site.install()
    assert holder_of(site.folder / "a", token) is None
