"""One folder a machine, with the configuration and only the keys that it needs."""

import shutil
from collections.abc import Collection
from pathlib import Path

from swingwatch.cluster.certificates import OPERATOR, certify_all, revoke, trusts_of
from swingwatch.cluster.description import API_CERTIFICATE, API_KEY
from swingwatch.cluster.layout import BUNDLES, MACHINE_FILE, TOKEN_FILE
from swingwatch.config import CONFIG_FILE, ClusterConfig, NodeContext, save_config
from swingwatch.errors import UserError
from swingwatch.files import OWNER_ONLY, write_durably
from swingwatch.gateway.tokens import TOKENS_FILE, add_token
from swingwatch.simulator.setup import FOLDER as SIMULATION_FOLDER


def bundle_of(root: Path, machine: str) -> Path:
    return root / BUNDLES / machine


def deploy(
    root: Path,
    config: ClusterConfig,
    before: ClusterConfig | None,
    *,
    renew: bool = False,
    rekey: Collection[str] = (),
) -> list[str]:
    """Returns the names whose keys were revoked: those in `rekey`, and nodes that left or moved."""
    (root / BUNDLES).mkdir(mode=0o700, parents=True, exist_ok=True)
    staying = {(node.name, node.machine) for node in config.nodes}
    gone = [n.name for n in (before.nodes if before else []) if (n.name, n.machine) not in staying]
    revoked = sorted({*gone, *rekey})
    config.revoked = sorted({*config.revoked, *revoke(root, config, revoked)})
    certify_all(root, config, renew=renew)
    if config.gateway.tls_certificate and not (root / TOKENS_FILE).exists():
        token = add_token(root, OPERATOR, "operator")
        write_durably(root / TOKEN_FILE, f"{token}\n".encode(), mode=OWNER_ONLY)
    save_config(root, config)
    machines = {node.machine for node in config.nodes} | {OPERATOR}
    for machine in machines:
        _write_bundle(root, machine, _contents(root, config, machine))
    for left in (root / BUNDLES).iterdir():
        if left.name not in machines:
            shutil.rmtree(left / "certificates", ignore_errors=True)
    return revoked


def gateway_files(root: Path, config: ClusterConfig) -> list[Path]:
    """Those that the settings name inside the folder. Absolute ones are the operator's to place."""
    settings = config.gateway
    names = {settings.tls_certificate, settings.tls_key, settings.webhook_token_file}
    paths = [Path(name) for name in names - {API_CERTIFICATE, API_KEY} if name]
    for path in (relative := [path for path in paths if not path.is_absolute()]):
        if ".." in path.parts or not (root / path).is_file():
            raise UserError(f"[gateway] names {path}, which is not a file inside {root}")
    return relative


def _contents(root: Path, config: ClusterConfig, machine: str) -> dict[Path, Path]:
    """Each file's place in the bundle, and its source."""
    holders: dict[str, str] = {n.name: n.role for n in config.nodes if n.machine == machine}
    holders = holders or {OPERATOR: OPERATOR}
    sources, renamed = [root / CONFIG_FILE, *(root / SIMULATION_FOLDER).glob("[!.]*")], {}
    for name, role in holders.items():
        context = NodeContext(root, config, name)
        for files in map(context.credentials, trusts_of(role)):
            sources += [files.authority, files.certificate, files.key]
        if role == "gateway":
            sources += [*root.glob(TOKENS_FILE), *(root / p for p in gateway_files(root, config))]
        if role == "gateway" and config.gateway.tls_certificate == API_CERTIFICATE:
            own = context.credentials()
            renamed = {Path(API_CERTIFICATE): own.certificate, Path(API_KEY): own.key}
        if role == OPERATOR:
            sources += root.glob(TOKEN_FILE)
    return {source.relative_to(root): source for source in sources} | renamed


def _write_bundle(root: Path, machine: str, contents: dict[Path, Path]) -> None:
    """Leaves data and logs alone, since nodes may be running from the bundle."""
    bundle = bundle_of(root, machine)
    bundle.mkdir(exist_ok=True)
    bundle.chmod(0o700)  # copying it passes this on
    for place, source in contents.items():
        target, content = bundle / place, source.read_bytes()
        if not target.exists() or target.read_bytes() != content:
            target.parent.mkdir(parents=True, exist_ok=True)
            write_durably(target, content, mode=source.stat().st_mode & 0o777)
    for path in list((bundle / "certificates").rglob("*.*")):
        if path.relative_to(bundle) not in contents:
            path.unlink()
    write_durably(bundle / MACHINE_FILE, f"{machine}\n".encode())
