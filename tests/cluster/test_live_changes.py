"""The manual's way to change settings, run as it is written, on three machines with no standby."""

import csv
import json
import os
import shlex
import shutil
import ssl
import subprocess
import time
from contextlib import contextmanager

import pytest
from support.concentrator import RATE, Concentrator
from support.manual import examples
from support.site import API_PORT, FIRST_PORT, SWINGWATCH, Site, backdated, fetch, patiently, within

from swingwatch.cluster.presence import holder

pytestmark = pytest.mark.slow

# Each bundle's folder in /var/lib is a folder with the bundle's name.
STAND_INS = f"""
swingwatch() {{ {shlex.join(SWINGWATCH)} "$@" || exit; }}
rsync() {{ cp -a "$3." "$(basename "$3")"; }}
"""


class Utility(Site):
    """Six areas take two PMUs each from a concentrator, or from two."""

    def __init__(self, folder):
        super().__init__(folder)
        self.machines = dict.fromkeys("abc", ("coordinator", "ledger", "store", "gateway"))
        self.sources = [Concentrator(self.host(name), 23712, 14) for name in ("one", "two")]
        self.stations = {area: [2 * area + 1, 2 * area + 2] for area in range(6)}
        self.settings = self.stream_keys = ""

    def areas_text(self, placed=True):
        text = f"{self.settings}\n"
        for area, stations in self.stations.items():
            stream = f'host = "{self.host("one")}", port = 23712, idcode = 7, stations = {stations}'
            text += f"[[areas]]\nid = {area}\nstreams = [{{ {stream}{self.stream_keys} }}]\n"
            text += f'machine = "{"abc"[area % 3]}"\n' * placed
        return text

    def describe(self):
        text = f"first_port = {FIRST_PORT}\napi_port = {API_PORT}\n"
        for name, roles in self.machines.items():
            text += f'machines.{name} = {{ host = "{self.host(name)}", roles = {[*roles]} }}\n'
        (path := self.folder / "cluster.toml").write_text(text + self.areas_text())
        return path

    def as_written(self, heading, options=""):
        """Runs the first block of commands under that heading of docs/maintain.md."""
        block = examples("maintain.md", heading)[0]
        script = STAND_INS + block.replace("\n", f" {options}\n", 1)
        done = subprocess.run(
            ["sh", "-c", script],
            cwd=self.folder,
            env=os.environ | {"MACHINES": " ".join(self.machines)},
            capture_output=True,
            text=True,
        )
        assert done.returncode == 0, done.stderr

    def change(self, options=""):
        """Returns the nodes that have another process afterwards, or none."""
        self.describe()
        before = self.pids()
        self.as_written("On several machines", options)
        return {name for name, _ in before ^ self.pids()}

    def pids(self):
        locks = (
            p for name in self.bundles(*"abc") for p in (self.folder / name).glob("run/*.lock")
        )
        return {(path.stem, holder(path.parents[1], path.stem)) for path in locks}

    def get(self, path):
        return patiently(lambda: fetch(f"http://{self.host('a')}:{API_PORT}/v1/{path}"))

    def sensors(self):
        return {a["area"]: (a["usable_sensors"], a["sensors"]) for a in self.get("areas")["areas"]}

    def alarms(self):
        return {each["kind"] for each in self.get("alarms")["alarms"] if not each.get("ended_at")}

    def versions(self):
        """From the first status for which every node answers in time."""

        def told():
            said = self.must("status", "--dir", self.root / "bundles" / "operator", "--json")
            nodes = json.loads(said.splitlines()[-1])["nodes"]
            found = {(node["machine"], node["settings_version"]) for node in nodes}
            return all(version is not None for _, version in found) and found

        return patiently(told)

    def table(self, area, from_s, to_s):
        span = "--from", from_s, "--to", to_s, "--out", (path := self.folder / "replay.csv")
        self.must("replay", "--dir", self.root / "bundles" / "operator", "--area", area, *span)
        return list(csv.DictReader(path.read_text().splitlines()))

    @contextmanager
    def losing_nothing(self, areas=range(6)):
        """Gives a list, which gets the first version of each window meanwhile."""
        records, start = [], int(time.time()) // 2 * 2
        yield records
        end = int(time.time()) // 2 * 2 + 6
        time.sleep(end + 6 - time.time())
        records += [self.get(f"windows/{each}?version=1") for each in range(start, end, 2)]
        assert [r for r in records if set(r["silent"]) & set(areas)] == []
        for area in areas:
            ranges = self.get(f"areas/{area}/acknowledged")["ranges"]
            assert any(a <= start and end <= b for a, b in ranges), (area, start, end, ranges)
            column = [row[f"PMU {2 * area}:Frequency (Hz)"] for row in self.table(area, start, end)]
            assert sum(map(bool, column)) == RATE * (end - start)


@pytest.fixture
def utility(tmp_path):
    yield (own := Utility(tmp_path))
    own.stop(*own.running)
    for source in own.sources:
        source.stop()


def test_ad59_a_limit_a_new_pmu_and_a_map_restart_nothing_and_lose_nothing(utility):
    utility.launch()
    with utility.losing_nothing() as records:
        for source in utility.sources:
            source.pmus += 1
        utility.stations[0].append(15)
        assert utility.change() == set()
        assert patiently(lambda: utility.sensors()[0] == (3, 3))
        (utility.folder / "map.csv").write_text("channel,scale\n*/I1,-2\n")
        utility.stream_keys = ', map = "map.csv"'
        assert utility.change() == set()
        assert not within(30, utility.alarms)
        utility.settings = "gateway = { alert_below_pct = 12, large_swing_mhz = 2 }"
        assert utility.change() == set()
        assert within(60, utility.alarms)
        raised = utility.get("alarms")["alarms"][0]["id"]
        utility.settings = utility.settings.replace("12", "13")
        assert utility.change() == set()
        assert [alarm["id"] for alarm in utility.get("alarms")["alarms"]] == [raised]
    assert utility.versions() == {(machine, 5) for machine in "abc"}
    assert max(n["amplitude_mw"] or 0 for record in records for n in record["notices"]) < 5
    end = records[-1]["window"]["end"]
    drawn = utility.get(f"areas/1/waveforms?from={end - 2}&to={end}")
    assert drawn["lines"][0]["mw"][0] == pytest.approx(-240, abs=1)


def test_only_the_coordinators_restart_when_areas_come_and_go(utility):
    utility.launch()
    with utility.losing_nothing(range(5)) as records:
        utility.stations[6], utility.settings = [13, 14], "hostile_budget = 1"
        utility.settings += f'\ntrusted_sources = ["{utility.host("one")}"]'
        del utility.stations[5]
        coordinators = {f"coordinator-{number}" for number in range(3)}
        assert utility.change() == {"area-5", "area-6", *coordinators}
    rosters = {
        (r["hostile_budget"], *sorted(r["contributing"] + r["silent"] + excluded))
        for r in records
        for excluded in [[each["area"] for each in r["excluded"]]]
    }
    assert rosters == {(0, *range(6)), (1, *range(5), 6)}
    # The concentrator feeds more than f areas, and two machines each run more than f.
    assert records[-1]["trusted_sources"] == [utility.host(each) for each in ("one", "a", "b")]
    assert 6 in records[-1]["contributing"] and utility.get("areas/6/acknowledged")["ranges"]
    utility.must("audit", "--dir", utility.root / "bundles" / "operator")


def test_certificates_are_renewed_and_a_key_is_replaced_with_no_restart(utility):
    lasts_s, issued_s = 100, time.time()
    utility.init(program=backdated(2 * 365 - lasts_s / 86400))
    utility.launch()
    with utility.losing_nothing():
        assert utility.change("--renew") == set()
        time.sleep(max(0, issued_s + lasts_s + 5 - time.time()))
        utility.install("operator")
        assert utility.wait() is None  # it connects to each service afresh
    assert utility.change("--rekey area-0") == set()
    assert utility.change("--rekey operator") == {f"ledger-{number}" for number in range(3)}
    assert "does not answer" in utility.wait(0)


def test_a_gateway_presents_its_renewed_certificate_with_no_restart(utility):
    utility.settings = 'api = "network"'
    utility.launch()
    assert utility.change("--renew") == set()
    renewed = (utility.root / "certificates" / "cluster" / "gateway-0.pem").read_text()
    assert ssl.get_server_certificate((utility.host("a"), API_PORT)) == renewed


def test_the_same_loop_adds_services_and_retires_a_store(utility):
    utility.launch()
    time.sleep(4)
    table = utility.table(0, *(span := (int(time.time()) - 10, int(time.time()) - 6)))
    first = {
        "d": ["store", "coordinator", "gateway"],
        "c": ["coordinator", "ledger", "retiring-store"],
    }
    utility.machines = first | utility.machines | first
    utility.init()
    utility.install("d", "c")
    utility.start("d")
    assert "store-0" in utility.change() and not holder(utility.folder / "c", "gateway-2")
    utility.machines["c"].pop()
    assert "store-2" in utility.change() and not holder(utility.folder / "c", "store-2")
    assert utility.table(0, *span) == table


def test_the_same_loop_moves_a_ledger_member(utility):
    utility.launch()
    with utility.losing_nothing():
        concerned = {"c": ["coordinator", "store", "gateway"], "d": ["ledger"]}
        utility.machines = concerned | utility.machines | concerned
        utility.init()
        utility.install("c", "d")
        utility.start("d")
        assert not any(name.startswith("area") for name in utility.change())
    assert holder(utility.folder / "d", "ledger-2") and not holder(utility.folder / "c", "ledger-2")


def test_a_half_copied_bundle_changes_nothing_even_across_a_restart(utility):
    utility.launch()
    utility.init("--renew")
    shutil.copy(utility.root / "bundles" / "b" / "cluster.json", utility.folder / "b")
    utility.install("a")
    assert patiently(lambda: "the new bundle is refused" in utility.printed("b"))
    utility.stop("b")
    utility.start("b")
    assert utility.wait() is None
    assert utility.versions() == {("a", 2), ("b", 1), ("c", 1)}
    assert "not all of version 2" in utility.must("status", "--dir", utility.folder / "b")
    utility.install("operator")
    assert "lacks version 2: `status` on b" in utility.wait(0, "--not-yet", "c")
    assert utility.change() == set()
    assert utility.versions() == {(machine, 2) for machine in "abc"}


def test_us4_each_of_two_concentrators_can_fail_and_that_raises_an_alarm(utility):
    utility.launch()
    with utility.losing_nothing() as records:
        utility.stream_keys = f', also = [{{ host = "{utility.host("two")}" }}]'
        assert utility.change() == set()
        assert not utility.alarms()
        for source in utility.sources:
            time.sleep(12)
            assert set(utility.sensors().values()) == {(2, 2)}
            source.stop()
            time.sleep(30)
            assert "stream_lost" in utility.alarms()
            assert set(utility.sensors().values()) == {(2, 2)}
            source.start()
        assert within(150, lambda: not utility.alarms())
    assert not any(record.get("unwatched_sensors") for record in records)
    for record in [record for record in records if record["modes"]][::4]:
        utility.must("audit", "--dir", utility.operator, "--window", record["window"]["end"])


def test_one_server_takes_a_changed_file_while_it_runs(utility):
    (file := utility.folder / "site.toml").write_text(utility.areas_text(placed=False))
    utility.root = utility.folder / "swingwatch-data" / "site"
    utility.up("--streams", file)
    assert patiently(lambda: len((utility.latest() or {}).get("contributing", ())) == 6)
    pid, utility.stations[6] = holder(utility.root, "area-0"), [13, 14]
    file.write_text(utility.areas_text(placed=False))
    utility.as_written("On one server")
    assert patiently(lambda: len((utility.latest() or {}).get("contributing", ())) == 7)
    assert holder(utility.root, "area-0") == pid
