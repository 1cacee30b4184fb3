"""The manual's loop carries a sound change through, and stops where a machine is needed."""

import json
import subprocess
import sys
import threading
import time

import pytest
from support.site import patiently, within
from support.waiting import PROGRAM_PATIENCE_S

from swingwatch.cluster.presence import holder
from swingwatch.cluster.supervisor import FEWEST_FOR_A_FORK_SERVER
from tests.cluster.test_live_changes import utility  # noqa: F401

pytestmark = pytest.mark.slow

WITHOUT_THE_LEDGER = """
from swingwatch.ledger.connections import Connections
def cut(*_, **__):
    raise OSError("cut off")
Connections._request = cut
from swingwatch.cli.main import main
main()
"""


def complains(site, words, *options):
    """A cluster that is starting has other complaints first."""
    return patiently(lambda: words in (site.wait(0, *options) or ""))


def add_area_6(site, standby, *sources):
    """It runs on machine a, and takes one PMU from each of those concentrators."""
    streams = ", ".join(
        f'{{ host = "{site.host(name)}", port = 23712, idcode = 7, stations = [{station}] }}'
        for station, name in enumerate(sources, 13)
    )
    site.settings = (
        f'[[areas]]\nid = 6\nmachine = "a"\nstandby = "{standby}"\nstreams = [{streams}]'
    )


def test_bk2_the_wait_fails_while_a_mistake_blinds_a_machines_areas(utility):  # noqa: F811
    utility.stations |= {0: [98], 3: [99]}  # the concentrator has no such PMUs
    utility.init()
    utility.install()
    utility.start(*"abc")
    assert utility.wait(PROGRAM_PATIENCE_S, "--without", 0, 3) is None
    assert complains(utility, "`--without 0 3`")


def test_bk3_an_area_stops_on_the_large_machine_that_it_has_left(site):
    def runs():
        return holder(site.folder / "a+areas", "area-100")

    site.placed = dict.fromkeys(range(100, 100 + FEWEST_FOR_A_FORK_SERVER), "a")
    site.init()
    site.restart("a")
    before = patiently(runs)
    site.placed[100] = "b"
    site.init()
    site.install("a")
    within(20, lambda: runs() != before)
    assert before and not within(10, runs)


def test_bk4_the_loop_goes_on_from_the_machine_that_gets_a_coordinator(utility):  # noqa: F811
    utility.launch()
    nodes = json.loads(utility.must("status", "--dir", utility.operator, "--json"))["nodes"]
    leader = max((n for n in nodes if n["role"] == "coordinator"), key=lambda n: n["leader"])
    utility.machines |= {leader["machine"]: ("ledger", "store", "gateway"), "new": ("coordinator",)}
    utility.init()
    utility.install("operator")
    utility.restart("new")
    assert utility.wait(30, "--not-yet", *"bac") is None


def test_ta4_xo2_the_loop_goes_on_from_the_machine_that_gets_a_standby(utility):  # noqa: F811
    utility.machines |= {"old": ()}
    add_area_6(utility, "old", "one")
    utility.launch()
    utility.machines["new"] = utility.machines.pop("old")
    add_area_6(utility, "new", "one")
    utility.init()
    utility.install("operator")
    assert complains(utility, "lacks version 2: `status` on new", "--not-yet", *"abc")
    utility.restart("new")
    assert patiently(lambda: holder(utility.folder / "new", "standby-6"))
    time.sleep(3)  # for it to dial, or the wait might see only the old process
    assert utility.wait(30, "--not-yet", *"abc") is None


def test_ta2_the_wait_fails_while_a_standby_lacks_one_of_its_streams(utility):  # noqa: F811
    utility.machines |= {"west": ()}
    add_area_6(utility, "west", "one", "two")
    utility.init()
    utility.install()
    utility.start(*"abc")
    assert patiently(lambda: utility.get("areas")["areas"][6].get("sensors") == 2)
    utility.sources[1]._talk = lambda link, _: link.close()  # it takes no further client
    utility.start("west")
    assert utility.wait(PROGRAM_PATIENCE_S, "--without", 6) is None
    assert complains(utility, "standby-6 lacks frames")


def test_ta3_the_wait_fails_while_the_only_spare_cannot_reach_the_ledger(utility):  # noqa: F811
    utility.machines |= dict.fromkeys("bc", ("ledger", "store", "gateway"))
    utility.machines |= {"spare": ("coordinator",)}
    utility.init()
    utility.install()
    utility.start(*"abc")
    words = [sys.executable, "-c", WITHOUT_THE_LEDGER, "node", "--dir", utility.folder / "spare"]
    utility.running["spare"] = subprocess.Popen(words)
    assert complains(utility, "does not reach the ledger")


def begin_to_move_area_6(site):
    """From the machine `old` to `new`. It alone reads the second concentrator."""
    stream = f'host = "{site.host("two")}", port = 23712, idcode = 7, stations = [13]'
    site.settings = f'[[areas]]\nid = 6\nmachine = "old"\nstreams = [{{ {stream} }}]'
    site.machines["old"] = ("gateway",)
    site.launch()
    site.machines["new"] = ()
    site.settings = site.settings.replace('"old"', '"new"')
    site.init()
    site.install("operator")


def test_xo1_the_loop_moves_an_area_whose_pmu_serves_one_client(utility):  # noqa: F811
    talk, turn = utility.sources[1]._talk, threading.Lock()

    def talk_to_one(*arguments):
        with turn:
            talk(*arguments)

    utility.sources[1]._talk = talk_to_one
    begin_to_move_area_6(utility)
    utility.restart("new")
    utility.install(*"abc")
    assert utility.wait(60, "--not-yet", "old") is None


def test_xo3_the_loop_goes_on_from_the_leaders_machine_while_an_area_moves(utility):  # noqa: F811
    begin_to_move_area_6(utility)
    utility.restart("new")
    time.sleep(20)  # so that it has a backlog
    nodes = json.loads(utility.must("status", "--dir", utility.operator, "--json"))["nodes"]
    leader = max((n for n in nodes if n["role"] == "coordinator"), key=lambda n: n["leader"])
    utility.install(leader["machine"])
    time.sleep(8)  # until the leader has heard the new process
    assert utility.wait(45, "--not-yet", "old", *set("abc") - {leader["machine"]}) is None
