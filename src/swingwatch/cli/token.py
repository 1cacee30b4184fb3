"""Adds, lists, revokes and confirms tokens for the gateways' API."""

import argparse
import sys
import time
from pathlib import Path
from typing import get_args

from swingwatch.cli.arguments import between
from swingwatch.cluster.in_force import InForce, token_folders
from swingwatch.cluster.layout import BUNDLES, MACHINE_FILE, own_machine
from swingwatch.config import load_config
from swingwatch.errors import UserError
from swingwatch.events.words import moment
from swingwatch.gateway.security_log import note_command
from swingwatch.gateway.tokens import (
    Holder,
    TokenRole,
    add_token,
    add_token_on_machine,
    confirm_token,
    load_holders,
    revoke_token,
    unconfirmed,
)

_STILL_TO_DO = {
    "init": "This takes effect once you run `init` again, and copy the gateways' bundles.",
    "add": "It works only on this machine, and only until it gets the next version.",
    "revoke": "It is revoked only on this machine. Do the same on each other gateway's machine, "
    "and in the folder that `init` wrote.",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("action", choices=["add", "list", "revoke", "confirm"])
    parser.add_argument("name", nargs="?", help="whose token: the alarm log shows this name")
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's folder")
    parser.add_argument(
        "--role",
        choices=get_args(TokenRole),
        default="viewer",
        help="an operator may also acknowledge alarms, and a neighbour may read only results"
        " (default: viewer)",
    )
    parser.add_argument(
        "--days", type=between(1e-6, 36500.0), help="until it expires (default: never)"
    )


def run(options: argparse.Namespace) -> None:
    root, name = options.dir, options.name
    due = InForce(root).due()
    config = due.config if due else load_config(root)
    bundles = token_folders(root) if due or (root / MACHINE_FILE).exists() else []
    machines = {node.machine for node in config.with_role("gateway")}
    if bundles == [root] and (due.machine if due else own_machine(root)) not in machines:
        raise UserError(f"no gateway reads {root}: use the folder that `init` wrote")
    if options.action == "list":
        for holder in load_holders(root, *bundles):
            until = f"  (until {moment(holder.expires_at)})" if holder.expires_at else ""
            print(f"{holder.role:8}  {holder.name}{until}")
        for holder in unconfirmed(root):
            print(f"{holder.role:8}  {holder.name}  (restored, and refused until you confirm it)")
    elif not name or not name.isprintable():
        raise UserError(f"token {options.action} needs the holder's name, in printable characters")
    elif options.action == "add":
        expires_at = options.days and int(time.time() + 86400 * options.days)
        if bundles:
            holder = Holder(name, options.role, "", expires_at, config.version)
            print(add_token_on_machine(root, bundles, holder))
        else:
            print(add_token(root, name, options.role, expires_at))
        note_command(root, config, "token add", holder=name, role=options.role)
    elif options.action == "confirm":
        confirm_token(root, name)
        note_command(root, config, "token confirm", holder=name)
    else:
        revoke_token(root, name, bundles)
        note_command(root, config, "token revoke", holder=name)
    if options.action != "list" and (bundles or (root / BUNDLES).exists()):
        print(_STILL_TO_DO[options.action if bundles else "init"], file=sys.stderr)
