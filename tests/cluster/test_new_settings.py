"""Which bundles come into force, and which nodes then restart."""

import asyncio
import json
import random
import shutil
import ssl
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from swingwatch.cli.main import dispatch
from swingwatch.cluster.bundles import bundle_of, key_files
from swingwatch.cluster.certificates import revoke
from swingwatch.cluster.changes import must_restart, restarted_roles
from swingwatch.cluster.in_force import InForce
from swingwatch.config import NodeContext, load_config
from swingwatch.errors import UserError
from swingwatch.gateway.api.access import Access
from swingwatch.gateway.api.routes import GATEWAY
from swingwatch.gateway.tokens import add_token, holder_of, revoke_token

EXAMPLE = (Path(__file__).parents[2] / "deploy" / "example.toml").read_text()
KEPT = "in-force/machine.bundle"
COAST = 'host = "198.51.100.1"'


def init(root, text=EXAMPLE, *options):
    (description := root.with_suffix(".toml")).write_text(text)
    dispatch(["init", str(description), f"--dir={root}", *options])
    return load_config(root)


@pytest.fixture
def root(tmp_path):
    init(root := tmp_path / "cluster")
    return root


@pytest.fixture
def north(root, tmp_path):
    InForce(machine := shutil.copytree(bundle_of(root, "north"), tmp_path / "north")).start()
    return machine


def in_use(in_force):
    return {path: path.read_bytes() for path in in_force.folder.rglob("*.*")}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("old", "new", "roles"),
    [
        ("[machines]", "gateway.alert_below_pct = 4\n[machines]", ""),
        ("[machines]", "gateway.c37 = {}\n[machines]", ""),
        ('"Plain"', '"Plains"\npmus = 7', ""),
        ("port = 4713", 'port = 4713, also = [{ host = "192.0.2.99" }]', ""),
        ("[machines]", 'gateway.webhook_url = "https://example.com"\n[machines]', "gateway"),
        ("id = 5", "id = 50", "coordinator"),
        ("id = 5", 'id = 5\nstandby = "coast"', "coordinator"),
        ("hostile_budget = 1", "hostile_budget = 0", "coordinator"),
        ("[machines]", "ledger.quota_mib = 99\n[machines]", "ledger coordinator gateway"),
        (COAST, f'{COAST}, roles = ["coordinator"]', "area coordinator gateway"),
    ],
)
def test_only_the_roles_that_cannot_follow_a_change_restart(root, old, new, roles):
    text = EXAMPLE.replace(old, new)
    before, after = load_config(root), init(root, text, "--separate-areas")
    assert after.version == before.version + 1
    assert {after.named(name).role for name in must_restart(before, after)} == set(roles.split())


def test_an_area_restarts_when_none_of_its_sensors_is_left(root):
    before, after = load_config(root), load_config(root)
    for stream in after.named("area-5").streams:
        stream.host = "192.0.2.99"
    assert must_restart(before, after) == {"area-5"}


def test_a_setting_that_the_table_lacks_restarts_everything():
    assert restarted_roles(["something_new"]) > {"area", "store", "ledger", "splitter"}


def test_the_version_rises_only_with_a_change(root):
    assert [init(root, EXAMPLE, *o).version for o in ([], ["--renew"], [])] == [1, 2, 2]


@pytest.mark.parametrize("backwards", [False, True])
def test_a_bundle_comes_into_force_only_with_its_last_byte(root, north, backwards):
    init(root, EXAMPLE, "--renew", "--rekey=area-0")
    running, new = InForce(north), bundle_of(root, "north")
    before = in_use(running)
    for source in sorted(filter(Path.is_file, new.rglob("*")), reverse=backwards):
        target, content = north / source.relative_to(new), source.read_bytes()
        for part in (content[:99], content) if target.read_bytes() != content else ():
            assert InForce(north).start().config.version == 1 and in_use(running) == before
            target.write_bytes(part)
            running.renew()
    assert load_config(running.folder).version == 2
    key = "certificates/cluster/store-0.key"
    assert (running.folder / key).read_bytes() == (new / key).read_bytes()


def test_a_bundle_that_was_refused_at_the_start_is_taken_once_it_is_whole(root, north):
    init(root, EXAMPLE, "--renew")
    shutil.copy(root / "cluster.json", north)
    running = InForce(north)
    assert running.start().config.version == 1
    shutil.copytree(bundle_of(root, "north"), north, dirs_exist_ok=True)
    running.renew()
    assert load_config(running.folder).version == 2


def assert_refused(machine, message):
    before = in_use(in_force := InForce(machine))
    with pytest.raises(UserError, match=message):
        in_force.offered()
    in_force.renew()
    assert in_force.start().machine == "north" and in_use(in_force) == before


def test_another_machines_bundle_is_refused(root, north):
    shutil.copytree(bundle_of(root, "south"), north, dirs_exist_ok=True)
    assert_refused(north, "the bundle of south")
    shutil.copytree(bundle_of(root, "operator"), north, dirs_exist_ok=True)
    assert_refused(north, "the bundle of operator")


def test_another_clusters_bundle_is_refused(north, tmp_path):
    init(other := tmp_path / "other")
    shutil.copytree(bundle_of(other, "north"), north, dirs_exist_ok=True)
    assert_refused(north, "another cluster's")


@pytest.mark.parametrize("name", ["machine", "cluster.json", "certificates/api.key"])
@pytest.mark.parametrize("content", [b"", b"\xff\xfe", None])
def test_a_damaged_or_missing_file_is_refused(north, name, content):
    (north / name).unlink()
    if content is not None:
        (north / name).write_bytes(content)
    assert_refused(north, None)


@pytest.mark.parametrize("edit", [{"hostile_budget": 2}, {"nodes": []}, {"format": 2}, {"x": 1}])
def test_settings_that_cannot_run_are_refused(north, edit):
    path = north / "cluster.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | edit))
    assert_refused(north, None)


def test_a_certificate_for_the_api_that_does_not_fit_its_key_is_refused(root, north):
    for name, source in ("own.pem", "gateway-0.pem"), ("own.key", "gateway-1.key"):
        shutil.copy(root / "certificates" / "cluster" / source, root / name)
    init(root, EXAMPLE + '\n[gateway]\ntls_certificate = "own.pem"\ntls_key = "own.key"\n')
    shutil.copytree(bundle_of(root, "north"), north, dirs_exist_ok=True)
    assert_refused(north, "cannot use own.pem")


@pytest.mark.parametrize(("option", "why"), [("--renew", "older"), ("--rekey=area-3", "revoked")])
def test_an_older_bundle_is_refused(root, north, tmp_path, option, why):
    first = shutil.copytree(bundle_of(root, "north"), tmp_path / "first")
    init(root, EXAMPLE, option)
    install(bundle_of(root, "north"), north)
    install(first, north)
    assert_refused(north, why)


def install(bundle, machine):
    return InForce(shutil.copytree(bundle, machine, dirs_exist_ok=True)).start()


def works(machine, token):
    """As a gateway of that machine decides it."""
    folder = InForce(machine).folder
    access = Access(NodeContext(machine, load_config(folder), "gateway-0", folder))
    app = {GATEWAY: SimpleNamespace(clock=SimpleNamespace(now_s=time.time))}
    request = SimpleNamespace(app=app, headers={"Authorization": f"Bearer {token}"})
    return access.signed_in(request) is not None


def first_token(root):
    return (root / "token").read_text().strip()


def flip(path, at, bit=1):
    content = bytearray(path.read_bytes())
    content[at] ^= bit
    path.write_bytes(content)


def test_bk1_a_refused_bundle_changes_no_token(root, north, tmp_path):
    first, leaked = shutil.copytree(bundle_of(root, "north"), tmp_path / "first"), first_token(root)
    init(root, EXAMPLE, "--rekey=operator")
    init(other := tmp_path / "other")
    for bundle in bundle_of(root, "north"), first, bundle_of(other, "north"):
        install(bundle, north)
        assert works(north, first_token(root))
        assert not works(north, leaked) and not works(north, first_token(other))
    install(bundle_of(other, "coast"), north)
    dispatch(["token", "revoke", "operator", f"--dir={north}"])
    assert not works(north, first_token(root))


def test_ta5_the_next_init_finishes_a_rekey_that_was_cut_short(root):
    leaked = first_token(root)
    revoke(root, before := load_config(root), ["operator"])
    assert "ledger-0" in must_restart(before, init(root))
    assert holder_of(bundle_of(root, "north"), leaked) is None


def test_tb3_it_finishes_that_for_every_name(root, monkeypatch):
    def interrupt(*_, **__):
        raise KeyboardInterrupt

    leaked = first_token(root)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(
            "pathlib.Path.unlink", lambda path, **_: path.suffix == ".pem" and interrupt()
        )
        revoke(root, load_config(root), ["coordinator-0", "operator"])
    init(root)
    assert holder_of(bundle_of(root, "north"), leaked) is None


def test_dr6_a_change_of_tokens_raises_the_version_and_restarts_nothing(root):
    before = load_config(root)
    for version, action in enumerate(["add", "revoke"], 2):
        dispatch(["token", action, "desk", f"--dir={root}"])
        assert (after := init(root)).version == version and not must_restart(before, after)


def test_an_old_copy_of_the_folder_of_init_brings_back_no_token(root, north, tmp_path):
    add_token(root, "desk", "operator")
    restored = shutil.copytree(root, tmp_path / "restored")
    revoke_token(root, "desk")
    for folder in root, restored:
        init(folder)
        install(bundle_of(folder, "north"), north)
    assert_refused(north, "'desk' that has been revoked")


def test_a_token_that_is_added_on_a_machine_works_until_the_next_version(root, north, capsys):
    init(root, EXAMPLE, "--renew")
    shutil.copytree(bundle_of(root, "north"), north, dirs_exist_ok=True)
    dispatch(["token", "add", "desk", f"--dir={north}"])
    assert works(north, token := capsys.readouterr().out.split()[-1])
    assert InForce(north).start().config.version == 2 and works(north, token)
    init(root, EXAMPLE, "--renew")
    install(bundle_of(root, "north"), north)
    assert not works(north, token)


@pytest.mark.parametrize("place", ["cluster.json", "in-force/machine/cluster.json"])
def test_dr7_a_flipped_bit_changes_no_setting(north, place):
    running, text = InForce(north), b'"emergency_below_pct": '
    flip(north / place, (north / place).read_bytes().index(text) + len(text), 2)
    running.renew()
    assert load_config(running.folder).gateway.emergency_below_pct == 3


def test_dr8_a_damaged_copy_is_replaced(north):
    before, sound = in_use(InForce(north)), (path := north / KEPT).read_bytes()
    flip(path, sound.index(b"-----\n", sound.index(b"cluster/authority.pem")) + 6)
    InForce(north).start()
    assert in_use(InForce(north)) == before and path.read_bytes() == sound


def test_dr11_a_bundle_that_names_a_missing_webhook_token_is_refused(root, north, tmp_path):
    hook = f'webhook_url = "https://example.com"\nwebhook_token_file = "{tmp_path}/hook"'
    init(root, f"{EXAMPLE}\n[gateway]\n{hook}\n")
    install(bundle_of(root, "north"), north)
    assert_refused(north, "the webhook's token")
    (tmp_path / "hook").write_text("secret")
    assert InForce(north).start().config.version == 2


async def test_dr14_a_certificate_that_is_renewed_in_place_is_presented(root, monkeypatch):
    def place(node, *suffixes):
        for suffix in suffixes:
            shutil.copy(root / f"certificates/cluster/{node}.{suffix}", root / f"own.{suffix}")

    monkeypatch.setattr("swingwatch.gateway.api.access.RECHECK_S", 0.01)
    place("gateway-0", "pem", "key")
    settings = (config := load_config(root)).gateway
    settings.tls_certificate, settings.tls_key = f"{root}/own.pem", f"{root}/own.key"
    access = Access(NodeContext(root, config, "gateway-0"))
    watching = asyncio.create_task(access.keep_ending_revoked())
    server = await asyncio.start_server(lambda _, w: w.close(), "127.0.0.1", 0, ssl=access.tls)
    async with server:
        for suffix, node in ("pem", "gateway-0"), ("key", "gateway-1"):
            place("gateway-1", suffix)
            await asyncio.sleep(0.05)
            address = server.sockets[0].getsockname()
            shown = await asyncio.to_thread(ssl.get_server_certificate, address)
            assert shown == (root / f"certificates/cluster/{node}.pem").read_text()
    watching.cancel()


def test_the_bundle_and_the_copy_of_0_7_0_open(root, north):
    bundle, path = InForce(north).kept(), north / "cluster.json"
    later = {"checksum", "tokens_checksum", "revoked_tokens", "first_centre_since"}
    config = {key: value for key, value in json.loads(path.read_text()).items() if key not in later}
    keys = {place: bundle.files[place] for place in key_files(bundle.config, "north")}
    shutil.rmtree(InForce(north).folder)
    old = {"machine": "north", "config": config, "keys": keys}
    (north / KEPT).write_bytes(msgspec.msgpack.encode(old))
    path.write_text(json.dumps(config | {"hostile_budget": 0}))
    running = InForce(north)
    assert running.start().config.hostile_budget == 1
    assert works(north, first_token(root))
    path.write_text(json.dumps(config))
    running.renew()
    token = add_token(north, "desk", "viewer")  # under the same version, as that release did
    running.renew()
    assert works(north, token)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_no_order_of_bundles_brings_back_a_token_a_key_or_a_setting(
    root, north, tmp_path, monkeypatch, seed
):
    monkeypatch.setattr("os.sync", lambda: None)
    init(other := tmp_path / "other")
    chance, running, version = random.Random(seed), InForce(north), 1
    tokens, issued, revoked_here, made = {}, {first_token(other)}, set(), {}

    def make_bundle(*options):
        limit = f"gateway.alert_below_pct = {4 + len(made) / 100}\n"
        config = init(root, limit * bool(made) + EXAMPLE, *options)
        tokens["operator"] = first_token(root)
        issued.update(tokens.values())
        folder = shutil.copytree(bundle_of(root, "north"), tmp_path / str(config.version))
        made[config.version] = folder, dict(tokens)

    def copy(bundle, share=1.0):
        files = sorted(filter(Path.is_file, bundle.rglob("*")))
        for source in chance.sample(files, round(share * len(files))):
            shutil.copy2(source, north / source.relative_to(bundle))
            if source.suffix == ".json":
                running.renew()

    make_bundle()
    for step in range(60):
        least, names = version, sorted(tokens.keys() - {"operator"})
        match chance.choice(["change", "new", "old", "part", "foreign", "damage", "revoke"]):
            case "change":
                tokens[f"desk {step}"] = add_token(root, f"desk {step}", "operator")
                if names and chance.random() < 0.6:
                    revoke_token(root, name := chance.choice(names))
                    del tokens[name]
                make_bundle(*chance.choice([[], [], ["--rekey=operator"], ["--rekey=gateway-0"]]))
            case "new":
                copy(made[least := max(made)][0])
            case "old":
                copy(made[chance.choice(list(made))][0])
            case "part":
                copy(made[chance.choice(list(made))][0], chance.random())
            case "foreign":
                copy(chance.choice([bundle_of(other, "north"), bundle_of(root, "south")]))
            case "damage":
                places = ["cluster.json", "tokens.json", "certificates/cluster/authority.pem"]
                places += [KEPT, *(f"in-force/machine/{place}" for place in places)]
                size = (path := north / chance.choice(places)).stat().st_size
                flip(path, int(chance.random() * size), 1 << chance.randrange(8))
                (running := InForce(north)).start()
            case "revoke":
                name, token = chance.choice(sorted(made[version][1].items()))
                if name != "operator" and token not in revoked_here:
                    dispatch(["token", "revoke", name, f"--dir={north}"])
                    revoked_here.add(token)
        if chance.random() < 0.2:
            (running := InForce(north)).start()
        running.renew()
        version = load_config(running.folder).version
        assert version >= least
        folder, valid = made[version]
        for path, content in in_use(running).items():
            source = folder / path.relative_to(running.folder)
            read = json.loads if path.suffix == ".json" else bytes
            assert read(content) == read(source.read_bytes())
        assert {each for each in issued if works(north, each)} == {*valid.values()} - revoked_here
    assert version > 2


def test_a_machine_that_is_removed_keeps_no_key(root, tmp_path):
    InForce(coast := shutil.copytree(bundle_of(root, "coast"), tmp_path / "coast")).start()
    init(root, EXAMPLE.replace('machine = "coast"', 'machine = "hills"'))
    InForce(shutil.copytree(bundle_of(root, "coast"), coast, dirs_exist_ok=True)).start()
    assert not any(b"PRIVATE" in path.read_bytes() for path in coast.rglob("*.*"))


def test_the_copy_is_private(north):
    assert (north / "in-force").stat().st_mode & 0o077 == 0


def test_ck3_what_nodes_read_outside_the_copy_survives_a_power_cut(root, north, monkeypatch):
    synced = set()
    monkeypatch.setattr("os.sync", lambda: synced.add("everything"))
    monkeypatch.setattr("os.fsync", lambda file: synced.add(getattr(file, "name", None)))
    (running := InForce(north)).start()
    assert "everything" in synced
    running.renew()
    synced.clear()
    (north / "simulation").mkdir()
    for path in (copied := [north / "tokens.json", north / "simulation" / "plan.json"]):
        path.write_text("{}")
    running.renew()
    assert synced - {None} == set(map(str, copied))
