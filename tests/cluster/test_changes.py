"""The manual's procedures, on a cluster of several machines."""

from signal import SIGKILL

import pytest
from support.site import ALL_ROLES, within

pytestmark = pytest.mark.slow


def test_op21_the_manuals_loop_replaces_a_dead_machine(site):
    site.machines["c"] = ["ledger", "store"]
    site.launch()
    site.stop("c", how=SIGKILL)
    site.machines["d"] = site.machines.pop("c")
    site.init()
    site.install("operator")
    for machine, *rest in ("dab", "ab", "b"):
        site.restart(machine)
        assert site.wait(60, "--not-yet", *rest) is None
        if machine == "d":
            assert "has not caught up" in site.wait(0)


def assert_all_start(site):
    site.start(*site.machines)
    within(10, site.ended)
    assert [site.printed(name)[-200:] for name in site.ended()] == []
    assert site.wait(60) is None


def test_op13_machines_that_are_named_like_nodes_start(site):
    services = [role for role in ALL_ROLES if role != "store"]
    site.machines |= {"a": services, "b": services, "c": ["ledger"]}
    site.machines |= {f"store-{number}": ["store"] for number in (1, 2, 3)}
    site.init()
    site.install()
    assert_all_start(site)
