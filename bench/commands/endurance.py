"""Does a fleet in two centres lose a sample or a window, or grow, through patches and faults?

`here` runs it all on this machine, from folders that are weeks old. For separate machines, `bundle`
writes what each runs with `swingwatch node`, and `watch` judges the cluster while you fail it."""

import argparse
import subprocess
from functools import partial
from pathlib import Path

import msgspec

from bench.endurance import layout, local
from bench.endurance.watching import watch
from drill import SWINGWATCH
from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.description import Simulated
from swingwatch.config import NodeContext, load_config
from swingwatch.errors import UserError
from swingwatch.gateway.follow import open_session


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("action", choices=("here", "bundle", "watch"))
    add("--dir", type=Path, required=True, help="a new folder; to watch, the operator's bundle")
    add("--duration", type=float, default=7200, metavar="S")
    add("--areas", type=int, help="default: 10 here, and the fleet's 40 in bundles")
    add("--pmus", type=int, default=12, help="here: in an area, on average")
    add("--days", type=int, default=30, help="here: the folders' age")
    add("--hosts", nargs="+", default=[], help=f"{', '.join(layout.SERVICES)}, and the areas'")
    add("--sensors", nargs="+", default=[], help="their hosts, of which the fleet needs 3")
    add("--seed", type=int, default=1000)


def run(options: argparse.Namespace) -> int:
    root = options.dir
    if options.action == "watch":
        context = NodeContext(root, load_config(root), OPERATOR)
        token = (root / "token").read_text().strip()
        connect = partial(open_session, token, context.credentials().authority)
        return not watch(context, options.duration, connect)
    root.mkdir(parents=True, exist_ok=True)
    if any(root.iterdir()):
        raise UserError(f"{root} is not empty")
    if options.action == "bundle":
        return _bundle(root, options)
    context = local.prepare(root, options.areas or 10, options.pmus, options.seed, options.days)
    return not local.endure(context, options.duration)


def _bundle(root: Path, options: argparse.Namespace) -> int:
    fleet = Simulated(areas=options.areas or 40, scenario="fleet", seed=options.seed, standbys=True)
    machines = layout.describe(options.hosts, options.sensors, fleet).machines
    lines = [
        'api = "network"',
        f"archive = {{ retention_s = {layout.KEPT_DAYS * 86_400} }}",
        f"simulation = {_inline(fleet)}",
        "[machines]",
        *(f"{n} = {_inline(m)}" for n, m in machines.items()),
    ]
    (description := root / "fleet.toml").write_text("\n".join(lines) + "\n")
    return subprocess.run([*SWINGWATCH, "init", description, f"--dir={root / 'init'}"]).returncode


def _inline(table: msgspec.Struct) -> str:
    given = ((k, v) for k, v in msgspec.structs.asdict(table).items() if v is not None)
    return f"{{ {', '.join(f'{k} = {msgspec.json.encode(v).decode()}' for k, v in given)} }}"
