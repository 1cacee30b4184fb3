"""Open bugs in running a cluster of several machines."""

import shutil
from signal import SIGKILL

import pytest
from support.known import xfail_live
from support.site import within

pytestmark = pytest.mark.slow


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
