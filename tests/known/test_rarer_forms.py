"""Rarer forms of bugs in headings, sources and tokens."""

import errno
import shutil
from pathlib import Path

from support.known import xfail_always

import swingwatch
from swingwatch.cli.main import dispatch
from swingwatch.cluster.bundles import bundle_of
from swingwatch.cluster.in_force import InForce
from swingwatch.estimator.certify.sources import find_source
from swingwatch.estimator.flows import Flow
from swingwatch.gateway.tokens import add_token, holder_of


@xfail_always(reason="VX3: circuits with a pmu each")
def test_vx3_circuits_with_a_pmu_each_still_name_their_source():
    def tie(place, flow):
        return tuple(Flow(f"{place} {circuit}/I1", flow / 3, False) for circuit in range(3))

    onward, far = Flow("ELM EAST/I1", 0.95, False), Flow("OAK/I1", -0.9, False)
    source = find_source({0: tie("ASH", 1), 1: (far,), 2: (*tie("ELM", -1), onward)}, {})
    assert source and source.area == 0


@xfail_always(reason="VX5: full disk keeps a new token out")
def test_vx5_a_bundles_new_token_works_on_a_full_disk(tmp_path, monkeypatch):
    def ship():
        example = Path(swingwatch.__file__).parents[2] / "deploy" / "example.toml"
        dispatch(["init", str(example), f"--dir={root}"])
        shutil.copytree(bundle_of(root, "north"), north, dirs_exist_ok=True)

    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr("os.sync", lambda: None)
    root, north = tmp_path / "cluster", tmp_path / "north"
    ship()
    (running := InForce(north)).start()
    token = add_token(root, "ann", "operator")
    ship()
    monkeypatch.setattr("swingwatch.cluster.in_force.write_durably", fail)
    monkeypatch.setattr(Path, "write_bytes", fail)
    running.renew()
    assert holder_of(north, token, running.folder)
