"""One real cluster with a control room's settings, for every test in this folder."""

import pytest
from support.masters import output

from bench.live import LiveCluster
from swingwatch.cluster.local import create_local
from swingwatch.config import NamedMode, save_config
from swingwatch.net.addresses import free_port

AREAS = 6
SCENARIO = """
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
    save_config(root, config)
    with LiveCluster(root, AREAS, scenario=scenario, port=port) as cluster:
        yield cluster
