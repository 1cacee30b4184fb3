import asyncio
import re
import shutil
from contextlib import closing
from datetime import timedelta
from pathlib import Path

import pytest

from swingwatch.cli.main import dispatch
from swingwatch.cluster import certificates
from swingwatch.cluster.bundles import bundle_of
from swingwatch.cluster.local import private_loopback_subnet
from swingwatch.config import NodeContext, load_config
from swingwatch.errors import UserError
from swingwatch.gateway.tokens import add_token, holder_of
from swingwatch.net.links import Limits, dial, serve

DEPLOY = Path(__file__).parents[2] / "deploy"
EXAMPLE = (DEPLOY / "example.toml").read_text().partition("\n# The damping")[0]  # its first six
EAST = 'roles = ["coordinator", "ledger", "store"]'
COAST, HILLS = 'host = "198.51.100.1"', 'host = "198.51.100.2"'
LIMITS = Limits(1000, 1e6, 1000)


@pytest.fixture
def root(tmp_path):
    return tmp_path / "cluster"


@pytest.fixture
def init(tmp_path, root):
    def init(text=EXAMPLE, *options):
        (tmp_path / "description.toml").write_text(text)
        dispatch(["init", str(tmp_path / "description.toml"), f"--dir={root}", *options])
        return load_config(root)

    return init


def keys_in(bundle):
    files = (path for path in bundle.rglob("*") if path.is_file())
    return {str(p.relative_to(bundle)) for p in files if b"PRIVATE KEY" in p.read_bytes()}


@pytest.mark.parametrize("name", ["example", "fleet", "trial", "six areas"])
def test_init_warns_of_too_few_areas_for_an_ambient_figure_and_no_example_has(init, name, capsys):
    init(EXAMPLE if name == "six areas" else (DEPLOY / f"{name}.toml").read_text())
    assert ("a calm grid needs 7 areas" in capsys.readouterr().out) == (name == "six areas")


def test_a_bundle_holds_only_its_own_keys(init, root):
    init()
    assert keys_in(bundle_of(root, "coast")) == {"certificates/cluster/area-3.key"}
    assert keys_in(bundle_of(root, "east+areas")) == {"certificates/cluster/area-2.key"}
    assert keys_in(bundle_of(root, "east")) == {
        *(f"certificates/cluster/{n}.key" for n in ("coordinator-2", "ledger-2")),
        *(f"certificates/ledger/{n}.key" for n in ("coordinator-2", "ledger-2")),
        "certificates/cluster/store-2.key",
    }
    assert [path.parent.name for path in root.glob("bundles/*/token")] == ["operator"]
    assert {path.parent.name for path in root.glob("bundles/*/tokens.json")} == {"north", "south"}
    private = [root, *root.glob("bundles/*"), *root.rglob("*.key")]
    assert all(path.stat().st_mode & 0o077 == 0 for path in private)


def test_an_area_carries_its_place_and_lines_and_keeps_a_port_of_its_own(init):
    more = (
        "id = 5\nlatitude_deg = 50\nlongitude_deg = -3.5\nlines = [{terminal = 'a', to_area = 0}]"
    )
    area = init(EXAMPLE.replace("id = 5", more)).named("area-5")
    assert (area.label, area.latitude_deg, area.longitude_deg) == ("Plain", 50, -3.5)
    assert area.lines[0].to_area == 0
    crowded = init(EXAMPLE.replace('machine = "hills"', 'machine = "plain"'))
    assert crowded.named("area-5").port == area.port != crowded.named("area-4").port != 0


def test_the_ledger_grows_to_five_but_does_not_shrink(init, capsys):
    init()
    five = EXAMPLE
    for host in (COAST, HILLS):
        five = five.replace(host, f'{host}, roles = ["ledger"]')
    assert len(init(five, "--separate-areas").with_role("ledger")) == 5
    assert "one member to spare" in capsys.readouterr().out
    with pytest.raises(UserError, match="cannot shrink"):
        init()


def test_status_in_a_bundle_speaks_of_its_own_machine(init, root, capsys):
    init()
    dispatch(["status", f"--dir={bundle_of(root, 'east')}"])
    assert "0 of the 3 nodes of east are running" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        (EAST, 'roles = ["coordinator", "store"]', "ledger needs 3 or 5 machines, not 2"),
        (EAST, 'roles = ["ledger", "retiring-store"]', "store needs 3 machines, not 2"),
        ('["coordinator", "ledger", "store", ', '["ledger", "store", ', "coordinator needs 2"),
        (', "gateway"', "", "gateway needs 2"),
        ("192.0.2.3", "192.0.2.2", "two machines have the host 192.0.2.2"),
        ("hostile_budget = 1", "hostile_budget = 2", "needs more than 6 areas"),
        ("id = 5", "id = 0", "two areas have the id 0"),
        ('machine = "hills"', 'machine = "hill"', "'hill', which is not in"),
        ("plain = ", '"../plain" = ', "matching regex"),
        ("plain = ", "operator = ", "no machine may be named"),
        ("id = 5", "id = 5\nlatitude_deg = 50", "go together"),
        ("id = 5", "id = 5\nlines = [{ terminal = 'a', to_area = 9 }]", "line to area 9"),
        ("label", "lable", "unknown field `lable`"),
        ("port = 4713", "port = 70000", r"65535.*areas\[3\]"),
        (EAST, 'roles = ["coordinator", "ledger", "store", "sensors"]', "need each other"),
        ("[machines]", "[gateway]\nwebhook_token_file='absent'\n[machines]", "names absent"),
    ],
)
def test_a_bad_description_is_refused_and_writes_nothing(init, root, old, new, message):
    with pytest.raises(UserError, match=message):
        init(EXAMPLE.replace(old, new))
    assert not root.exists()


def test_it_says_what_each_loss_would_cost(init, capsys):
    init(EXAMPLE.replace('machine = "hills"', 'machine = "coast"'))
    costs = dict(re.findall(r"(\w+): .*\n  if it is lost: (.*)", capsys.readouterr().out))
    assert costs["plain"] == "1 of 6 areas silent"
    assert costs["coast"] == "2 of 6 areas silent: NO ESTIMATES if 1 others lie"
    assert "the ledger has no member to spare" in costs["east"]


def test_stores_keep_their_names_as_others_come_and_go(init):
    init()
    grown = EXAMPLE.replace("[machines]", '[machines]\nnew = { host = "new", roles = ["store"] }')
    retiring = init(grown.replace(EAST, EAST.replace('"store"', '"retiring-store"')))
    assert retiring.archive.retiring == ["store-2"]
    after = init(grown.replace(EAST, EAST.replace(', "store"', "")))
    stores = {node.name: node.machine for node in after.with_role("store")}
    assert stores == {"store-0": "north", "store-1": "south", "store-3": "new"}


@pytest.mark.parametrize(("role", "message"), [("store", "lose samples"), ("ledger", "at a time")])
def test_two_of_a_kind_cannot_move_at_once(init, role, message):
    init()
    moved = EXAMPLE.replace(f', "{role}"', "", 2)
    for host in (COAST, HILLS):
        moved = moved.replace(host, f'{host}, roles = ["{role}"]')
    with pytest.raises(UserError, match=message):
        init(moved)


class Greeter:
    def __init__(self):
        self.greeted = asyncio.Event()

    def link_up(self, link):
        link.send(b"hello")

    def received(self, link, payload):
        self.greeted.set()

    def link_down(self, link): ...


async def is_admitted(root, bundle, name):
    """Whether coordinator-0, on its current bundle, talks to `name` from that bundle."""
    north, greeter = bundle_of(root, "north"), Greeter()
    server = NodeContext(north, load_config(north), "coordinator-0")
    with closing(await serve(server, server.node.port, Greeter(), {"area": LIMITS})):
        client = NodeContext(bundle, load_config(bundle), name)
        link = await dial(client, server.node, greeter, LIMITS)
        outcomes = [asyncio.create_task(c) for c in (greeter.greeted.wait(), link.wait_closed())]
        await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
        link.close()
    return greeter.greeted.is_set()


async def test_renewal_keeps_old_certificates_working_and_revocation_ends_them_all(
    init, root, tmp_path
):
    def copy_of_coast(name):
        return shutil.copytree(bundle_of(root, "coast"), tmp_path / name)

    text = EXAMPLE.replace("192.0.2", private_loopback_subnet())
    init(text)
    first = copy_of_coast("first")
    init(text, "--renew")
    renewed, certificate = copy_of_coast("renewed"), "certificates/cluster/area-3.pem"
    assert (first / certificate).read_bytes() != (renewed / certificate).read_bytes()
    assert [await is_admitted(root, b, "area-3") for b in (first, renewed)] == [True, True]

    init(text, "--rekey=area-3")
    copies = [first, renewed, copy_of_coast("rekeyed")]
    assert [await is_admitted(root, b, "area-3") for b in copies] == [False, False, True]

    init(text.replace("id = 3", "id = 30"))
    assert keys_in(bundle_of(root, "coast")) == {"certificates/cluster/area-30.key"}
    assert await is_admitted(root, bundle_of(root, "coast"), "area-30")
    init(text)  # the id comes back, and its old keys must not
    assert [await is_admitted(root, b, "area-3") for b in copies] == [False] * 3


async def test_a_machine_that_is_replaced_under_its_name_loses_its_keys(init, root, tmp_path):
    text = EXAMPLE.replace("192.0.2", private_loopback_subnet())
    init(text)
    former = shutil.copytree(bundle_of(root, "coast"), tmp_path / "former")
    init(text.replace(COAST, 'host = "198.51.100.77"'))
    assert not await is_admitted(root, former, "area-3")
    assert await is_admitted(root, bundle_of(root, "coast"), "area-3")


def test_two_stores_cannot_change_their_hosts_at_once(init):
    text = EXAMPLE.replace(COAST, f'{COAST}, roles = ["store"]')
    init(text := text.replace(HILLS, f'{HILLS}, roles = ["store"]'))
    with pytest.raises(UserError, match="lose samples"):
        init(text.replace("198.51.100.", "198.51.101."))


@pytest.mark.parametrize("is_taken_out", [False, True])
def test_rekeying_the_operator_replaces_the_token_in_its_bundle(init, root, is_taken_out):
    init()
    token_file, gateway = bundle_of(root, "operator") / "token", bundle_of(root, "north")
    leaked = token_file.read_text().strip()
    if is_taken_out:
        (root / "token").unlink()
        init()
    init(EXAMPLE, "--rekey=operator")
    assert holder_of(gateway, leaked) is None
    assert holder_of(gateway, token_file.read_text().strip()).role == "operator"


def test_the_operators_bundle_gets_a_token_although_others_were_added_first(init, root):
    init(EXAMPLE.replace('api = "network"', ""))
    add_token(root, "desk", "viewer")
    init()
    token = (bundle_of(root, "operator") / "token").read_text().strip()
    assert holder_of(bundle_of(root, "north"), token).role == "operator"


def test_a_machine_that_is_no_gateway_any_more_loses_a_gateways_secrets(init, root, tmp_path):
    root.mkdir()
    secrets = {"own.key", "own.pem", "hook-token"}
    for name in secrets:
        (root / name).write_text("a secret")
    settings = '\n[gateway]\ntls_certificate = "own.pem"\ntls_key = "own.key"\n'
    settings += 'webhook_token_file = "hook-token"\n'
    init(EXAMPLE.replace(COAST, f'{COAST}, roles = ["gateway", "store"]') + settings)
    installed = shutil.copytree(bundle := bundle_of(root, "coast"), tmp_path / "installed")
    assert secrets <= {path.name for path in installed.iterdir()}
    init(EXAMPLE.replace(COAST, f'{COAST}, roles = ["store"]') + settings)
    shutil.copytree(bundle, installed, dirs_exist_ok=True)
    with pytest.raises(UserError, match=r"198\.51\.100\.1"):  # it is not this machine's address
        dispatch(["node", f"--dir={installed}"])
    assert secrets.isdisjoint(path.name for each in (bundle, installed) for path in each.iterdir())
    own = "certificates/cluster/store-3.key"
    assert keys_in(installed) == {own, f"in-force/machine/{own}", "in-force/machine.bundle"}


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("node --dir={root}/bundles/coast area-4", "use the bundle of hills"),
        ("node --dir={root}/bundles/coast nowhere", "no node or machine named"),
        ("node --dir={root}", "name a node or a machine"),
        ("up --dir={root}", "written by `init`"),
    ],
)
def test_the_wrong_folder_is_named(init, root, arguments, message):
    init()
    with pytest.raises(UserError, match=message):
        dispatch(arguments.format(root=root).split())


def test_node_refuses_an_expired_certificate(init, root, monkeypatch):
    monkeypatch.setattr(certificates, "CERTIFICATE_LIFE", timedelta(days=-1))
    init()
    with pytest.raises(UserError, match=r"expired on .*init --renew"):
        dispatch(["node", f"--dir={bundle_of(root, 'coast')}"])


def test_a_machine_starts_although_the_certificate_of_a_node_that_left_has_expired(
    init, root, tmp_path, monkeypatch
):
    with monkeypatch.context() as long_ago:
        long_ago.setattr(certificates, "CERTIFICATE_LIFE", timedelta(days=-1))
        init()
    installed = shutil.copytree(bundle_of(root, "coast"), tmp_path / "installed")
    init(EXAMPLE.replace("id = 3", "id = 30"), "--renew")
    shutil.copytree(bundle_of(root, "coast"), installed, dirs_exist_ok=True)
    with pytest.raises(UserError, match="does not have that address"):  # its last check
        dispatch(["node", f"--dir={installed}"])


def test_node_leaves_the_operators_own_keys_alone(init, root):
    init()
    own = bundle_of(root, "coast") / "certificates/company/api-2027.key"
    own.parent.mkdir()
    own.write_text("a secret")
    with pytest.raises(UserError, match="does not have that address"):
        dispatch(["node", f"--dir={bundle_of(root, 'coast')}"])
    assert own.exists()


def test_rekeying_the_operator_revokes_its_token_under_any_name(init, root):
    init()
    (root / "token").write_text(leaked := add_token(root, "scripts", "operator"))
    init()
    init(EXAMPLE, "--rekey=operator")
    assert holder_of(bundle_of(root, "north"), leaked) is None


@pytest.mark.slow
def test_a_trial_keeps_its_grid_when_init_runs_again(init, root):
    trial, plan = (DEPLOY / "trial.toml").read_text(), root / "simulation" / "plan.json"
    assert init(trial).area_ids() == list(range(40))
    written_ns = plan.stat().st_mtime_ns
    init(trial, "--renew")
    assert plan.stat().st_mtime_ns == written_ns
    assert (bundle_of(root, "grid") / plan.relative_to(root)).read_bytes() == plan.read_bytes()


@pytest.mark.parametrize(
    ("setting", "named"),
    [
        ("gateway.large_swing_mw = inf", "gateway.large_swing_mw cannot be inf"),
        (
            "gateway.modes = [{name = 'a', from_hz = 0.1, to_hz = 0.2, large_swing_mw = nan}]",
            "gateway.modes.large_swing_mw cannot be nan",
        ),
        ("estimator.sample_wait_s = -1", "sample_wait_s must be at least 0"),
        ("ledger.heartbeat_ms = 10001", "heartbeat_ms must be at most 10000"),
        ("ledger.quota_mib = 0", "quota_mib must be at least 1"),
    ],
)
def test_ss12_a_setting_that_cannot_run_is_refused_and_not_saved(init, root, setting, named):
    before = init()
    with pytest.raises(UserError, match=named):
        init(f"{setting}\n{EXAMPLE}")
    assert load_config(root) == before


def test_op23_no_bundle_brings_back_a_token_that_was_revoked_on_its_machine(init, root, tmp_path):
    init()
    desk, other = (add_token(root, name, "operator") for name in ("desk", "other"))
    init()
    shutil.copytree(bundle_of(root, "north"), machine := tmp_path / "north")
    dispatch(["token", "revoke", "desk", f"--dir={machine}"])
    init(EXAMPLE, "--renew")
    shutil.copytree(bundle_of(root, "north"), machine, dirs_exist_ok=True)
    assert holder_of(machine, desk) is None and holder_of(machine, other)


def test_op23_tokens_are_not_managed_where_no_gateway_reads_them(init, root):
    init()
    with pytest.raises(UserError, match="no gateway reads"):
        dispatch(["token", "list", f"--dir={bundle_of(root, 'operator')}"])


def test_op34_machines_that_get_new_keys_together_are_to_restart_together(init, capsys):
    init()
    init(EXAMPLE, "--rekey=store-1")
    assert "without waiting" not in capsys.readouterr().out
    init(EXAMPLE, "--rekey=store-1", "--rekey=store-2")
    assert "Copy to east, south first, without waiting" in capsys.readouterr().out


def test_ad30_a_concentrator_that_feeds_more_than_f_areas_is_named(init, capsys):
    text = re.sub(r'host = "203[\d.]+"', 'host = "203.0.113.9"', EXAMPLE)
    init(f'trusted_sources = ["203.0.113.9"]\n{text}')
    assert "does not cover 203.0.113.9" in capsys.readouterr().out


def test_js36_a_gateways_new_key_comes_with_what_its_clients_still_risk(init, capsys):
    init()
    init(EXAMPLE, "--rekey=gateway-0")
    assert "it may trust the old key, and send it its token" in capsys.readouterr().out
