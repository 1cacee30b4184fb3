"""The manual's steps for the ledger, with the product's own commands."""

import errno
import os
import resource
import shutil
import time
from functools import partial
from signal import SIGKILL

import psutil
import pytest
from support.site import fetch, patiently, within

from swingwatch.cluster.preflight import claim_folder
from swingwatch.cluster.presence import holder

pytestmark = pytest.mark.slow


def test_a_window_and_version_keep_their_content_after_a_restore(site):
    def started():
        site.up("--areas", 4)
        assert patiently(lambda: (site.latest() or {}).get("contributing"))

    def records():
        url = f"http://127.0.0.1:{site.port}/v1/windows?from=0&to={time.time():.0f}&limit=500"
        found = patiently(lambda: fetch(url))["records"]
        return {(each["window"]["end"], each["version"]): each for each in found}

    started()
    site.must("backup", "--dir", site.root, "--to", site.folder / "backup", "--held-only")
    time.sleep(6)
    served = records()
    site.stop("up")
    shutil.rmtree(site.root)
    site.must("restore", site.folder / "backup", "--dir", site.root, "--accept-loss")
    started()
    again = records()
    assert [name for name in served if again.get(name, served[name]) != served[name]] == []
    assert served.keys() - again.keys()
    assert sum(bool(each["gap_after"]) for each in again.values()) == 1
    assert "chain intact" in site.must("audit", "--dir", site.root)


def test_a_member_that_is_moved_off_a_machine_of_its_own_joins_once(site):
    site.machines |= {"c": ["store", "simulated-areas"], "old": ["ledger"]}
    site.launch()
    site.machines |= {"old": [], "new": ["ledger"]}
    site.init()
    site.install("operator")
    site.restart("old")
    site.restart("new")
    assert within(30, site.ended) == ["old"]
    assert "has no nodes any more" in site.printed("old")
    assert not list((site.folder / "old").rglob("ledger-2.key"))
    assert site.wait() is None
    assert 1 <= site.log("new", "ledger-2").count("copying the ledger") <= 2


def test_the_manuals_steps_grow_the_ledger_to_five(site):
    site.launch()
    site.machines |= {"d": ["ledger"], "e": ["ledger"]}
    site.init()
    site.install("operator", "d", "e")
    site.start("d", "e")
    assert site.wait() is None
    assert site.roll(*"abc") is None


@pytest.mark.parametrize("limit_gib", [4, 8])
def test_up_works_under_a_cap_on_the_address_space_or_says_why_not(site, limit_gib):
    cap = partial(resource.setrlimit, resource.RLIMIT_AS, [limit_gib << 30] * 2)
    site.up("--areas", 4, preexec_fn=cap)
    patiently(lambda: site.latest() or site.ended())
    assert site.latest() if limit_gib == 8 else "ulimit -v" in site.printed("up")


def test_a_machine_can_be_restarted_while_another_is_gone(site):
    site.launch()
    site.stop("c", how=SIGKILL)
    for machine in "ab":
        time.sleep(3)
        site.restart(machine)
        assert within(45, lambda: "The ledger has a quorum" in site.ledger("status")[1])


def test_a_machine_starts_on_a_data_volume_that_is_read_only(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EROFS, "Read-only file system")

    (tmp_path / "data").mkdir(mode=0o700)
    monkeypatch.setattr("pathlib.Path.chmod", refuse)
    claim_folder(tmp_path)
    assert (tmp_path / "run" / "supervisor.lock").exists()


def test_a_keeper_that_crashes_while_a_machine_is_gone_goes_on_only_with_the_same_log(site):
    def crash():
        os.kill(holder(site.folder / "b", "ledger-1"), SIGKILL)

    def said(words):
        return site.log("b", "ledger-1").count(words)

    site.launch()
    site.stop("c", how=SIGKILL)
    assert within(45, lambda: "The ledger has a quorum" in site.ledger("status")[1])
    time.sleep(2)
    crash()
    assert within(30, lambda: said("the supervisor confirms"))
    assert within(30, lambda: psutil.Process(holder(site.folder / "b", "ledger-1")).children())
    time.sleep(0.3)
    crash()  # before etcd has a leader, as a rule (LG53)
    assert within(30, lambda: said("the supervisor confirms") == 2)
    assert within(45, lambda: "The ledger has a quorum" in site.ledger("status")[1])
    time.sleep(2)
    [log] = (site.folder / "b").glob("data/ledger-1/etcd/member/wal/*.wal")
    with log.open("r+b") as file:
        older, waits = file.read(1 << 20), said("or for the keeper of ledger-2")
        crash()
        time.sleep(1)
        file.seek(0)
        file.write(older)
    assert within(30, lambda: said("or for the keeper of ledger-2") > waits)
    assert said("the supervisor confirms") == 2
