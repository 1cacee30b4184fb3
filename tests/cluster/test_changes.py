"""The manual's procedures, on a cluster of several machines."""

import time
from signal import SIGKILL

import pytest
from support.site import ALL_ROLES, within

pytestmark = pytest.mark.slow


def test_op21_the_manuals_loop_replaces_a_dead_machine(site):
    site.machines["c"] = ["ledger", "store"]
    site.launch()
    site.stop("c", how=SIGKILL)
    time.sleep(10)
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
    assert site.wait() is None


def test_op13_machines_that_are_named_like_nodes_start(site):
    services = [role for role in ALL_ROLES if role != "store"]
    site.machines |= {"a": services, "b": services, "c": ["ledger"]}
    site.machines |= {f"store-{number}": ["store"] for number in (1, 2, 3)}
    site.init()
    site.install()
    assert_all_start(site)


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
