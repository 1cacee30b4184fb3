"""Runs the manual's procedures for standbys as they are written."""

import os
import shlex
import subprocess
import time

import pytest
from support.manual import examples
from support.site import API_PORT, FIRST_PORT, SWINGWATCH, Site, fetch, patiently

from swingwatch.config import load_config
from swingwatch.phasor.codec.framing import FrameSplitter, Kind, kind_of

pytestmark = pytest.mark.slow

[AREA] = examples("deployment.md", "Standbys", "toml")
[PATCH] = examples("maintain.md", "Patch the machines")
[REPLAY] = examples("samples.md", "When the primary and the standby differ")
# `ssh` asks the test to restart that machine.
SHELL = f'swingwatch() {{ {shlex.join(SWINGWATCH)} "$@" >&2; }}; ssh() {{ echo "$1"; read; }}\n'


class PairedSite(Site):
    """Four simulated areas, and the manual's own, which reads through splitters."""

    has_standbys, area = True, AREA

    def describe(self):
        self.machines |= {"east": [], "west": []}
        path = super().describe()
        text = path.read_text().replace(
            "{ areas", f"{{ standbys = {self.has_standbys}, areas".lower()
        )
        stream = f'host = "{self.host("grid")}", port = {FIRST_PORT + 5}, stations = [1, 2, 3]'
        path.write_text(text + self.area.replace('host = "pdc.example.org", port = 4712', stream))
        return path


@pytest.fixture
def site(tmp_path):
    site = PairedSite(tmp_path)
    yield site
    site.stop(*site.running)


def follow(site, script, **variables):
    """Gives the machines that it restarted."""
    pipes, restarted = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}, []
    environment = os.environ | {name: str(value) for name, value in variables.items()}
    command = ["bash", "-ec", SHELL + script]
    with subprocess.Popen(command, cwd=site.folder, env=environment, **pipes) as shell:
        for machine in map(str.strip, shell.stdout):
            site.restart(machine)
            restarted.append(machine)
            print(file=shell.stdin, flush=True)
    assert shell.returncode == 0
    return restarted


def test_init_gives_a_standby_its_own_key_and_splitter_and_names_the_areas_with_none(site):
    site.has_standbys = False
    said = site.must("init", site.describe(), "--dir", site.root)
    assert (
        "areas with no `standby` lose their samples whenever their machine is down: 0 to 3." in said
    )
    assert said.count("1 of 5 areas go on from their other machine") == 2
    config = load_config(site.root)
    assert config.area_ids() == [0, 1, 2, 3, 7]
    keys = {
        m: sorted(p.stem for p in (site.root / "bundles" / m).rglob("*.key"))
        for m in ("east", "west")
    }
    assert keys == {"east": ["area-7", "splitter-0"], "west": ["splitter-1", "standby-7"]}


def test_init_names_a_machine_that_could_lie_for_more_areas_than_may(site):
    path = site.describe()
    path.write_text("hostile_budget = 1\n" + path.read_text())
    assert "a can speak for 3 areas, and only 1 may lie" in site.must(
        "init", path, "--dir", site.root
    )


@pytest.mark.parametrize("machine", ["east", "nowhere", ""])
def test_a_standby_must_be_another_machine(site, machine):
    site.area = AREA.replace("west", machine)
    status, said = site.command("init", site.describe(), "--dir", site.root)
    assert status and "the standby of area 7 must be another of the [machines]" in said


def test_ad59_patching_every_machine_loses_no_sample_and_no_vote(site):
    def ranges_past(area, time_s):
        answer = fetch(f"http://{site.host('a')}:{API_PORT}/v1/areas/{area}/acknowledged")
        return answer and answer["ranges"][-1][1] > time_s and answer["ranges"]

    site.launch()
    from_s, machines = int(time.time()), ["east", "west", "a", "b", "c"]
    assert follow(site, PATCH, MACHINES=" ".join(machines)) == machines
    assert site.wait() is None
    to_s = int(time.time())
    for area in load_config(site.root).area_ids():
        [(first_s, _)] = patiently(lambda area=area: ranges_past(area, to_s))
        assert first_s < from_s
    records = site.records()
    firsts = [records[end, 1] for end in range(from_s // 2 * 2, to_s - 4, 2)]
    assert [r["window"]["end"] for r in firsts if r["silent"]] == []

    stood_in = [r for r in firsts if r["modes"] and r["solver"]["standbys"]]
    for record in stood_in[:: len(stood_in) // 3 + 1]:
        audited = site.must("audit", "--dir", site.operator, "--window", record["window"]["end"])
        assert "recomputed from 5 areas" in audited
    assert stood_in

    follow(site, REPLAY, FROM=to_s - 40, TO=to_s - 20)
    files = (
        FrameSplitter().feed((site.folder / f"{s}.c37").read_bytes()) for s in ("first", "standby")
    )
    first, standby = ([frame for frame in own if kind_of(frame) == Kind.DATA] for own in files)
    assert first == standby and len(first) == 20 * 30
