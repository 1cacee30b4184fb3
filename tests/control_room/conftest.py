"""One real cluster with a control room's settings, for every test in this folder."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright
from support.masters import output
from support.provider import SECRET, issuer_at

from bench.live import LiveCluster
from swingwatch.cluster.local import create_local
from swingwatch.config import NamedMode, save_config
from swingwatch.config.control_room import FlowPath, OpenId, PathTerminal
from swingwatch.net.addresses import free_port
from swingwatch.simulator.scenario import load_scenario
from swingwatch.simulator.setup import Simulation

AREAS = 6
SCENARIO = """
[[events]]
kind = "short_circuit"
at_s = 90
every_s = 36
size_mhz = 60

[[events]]
kind = "forced"
at_s = 36
for_s = 36
size_mhz = 30
"""


@pytest.fixture(scope="package")
def cluster(tmp_path_factory):
    folder, port = tmp_path_factory.mktemp("room"), free_port()
    (scenario := folder / "scenario.toml").write_text(SCENARIO)
    (root := folder / "cluster").mkdir()
    config = create_local(root, AREAS, port)
    for node in config.with_role("area"):
        node.label = f"=<b>{node.number}</b>"
    config.gateway.modes = [NamedMode(name="<i>Any</i>", from_hz=0.1, to_hz=2)]
    config.gateway.dnp3, config.gateway.iec104 = output(free_port()), output(free_port())
    simulation = Simulation.of(load_scenario(str(scenario)), AREAS, 0, 0)
    ends = [
        PathTerminal(
            area=area, terminal=simulation.world.line_settings(area)[0].terminal, sign=sign
        )
        for area, sign in ((0, 1), (1, -1))
    ]
    misspelt = FlowPath(name="Misspelt", terminals=[ends[0], PathTerminal(area=1, terminal="X")])
    config.gateway.paths = [FlowPath(name="<b>Tie</b>", terminals=ends), misspelt]
    (root / "secret").write_text(SECRET)
    config.gateway.oidc = OpenId(
        issuer=issuer_at(free_port()),
        client_id="swingwatch",
        client_secret_file="secret",
        scope="openid",
        viewers=["staff"],
        operators=["desk"],
    )
    save_config(root, config)
    with LiveCluster(root, AREAS, scenario=scenario, port=port) as cluster:
        yield cluster


@pytest.fixture
def browser():
    if not (chromium := shutil.which("chromium")):
        pytest.skip("needs chromium on PATH")
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium)
