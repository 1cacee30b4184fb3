"""Adds, lists and revokes tokens for the gateways' API."""

import argparse
import sys
import time
from pathlib import Path
from typing import get_args

from swingwatch.cli.arguments import between
from swingwatch.cluster.layout import BUNDLES, MACHINE_FILE, own_machine
from swingwatch.config import load_config
from swingwatch.errors import UserError
from swingwatch.events.words import moment
from swingwatch.gateway.security_log import note_command
from swingwatch.gateway.tokens import TokenRole, add_token, load_holders, revoke_token

_STILL_TO_DO = {
    "init": "This takes effect once you run `init` again, and copy the gateways' bundles.",
    "add": "It works only on this machine, and only until the next bundle is copied here.",
    "revoke": "It is revoked only on this machine. Do the same on each other gateway's machine, "
    "and in the folder that `init` wrote.",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("action", choices=["add", "list", "revoke"])
    parser.add_argument("name", nargs="?", help="whose token: the alarm log shows this name")
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's folder")
    parser.add_argument(
        "--role",
        choices=get_args(TokenRole),
        default="viewer",
        help="an operator may also acknowledge alarms (default: viewer)",
    )
    parser.add_argument(
        "--days", type=between(1e-6, 36500.0), help="until it expires (default: never)"
    )


def run(options: argparse.Namespace) -> None:
    gateways = (config := load_config(options.dir)).with_role("gateway")
    is_bundle = (options.dir / MACHINE_FILE).exists()
    if is_bundle and own_machine(options.dir) not in (node.machine for node in gateways):
        raise UserError(f"no gateway reads {options.dir}: use the folder that `init` wrote")
    if options.action == "list":
        for holder in load_holders(options.dir):
            until = f"  (until {moment(holder.expires_at)})" if holder.expires_at else ""
            print(f"{holder.role:8}  {holder.name}{until}")
    elif not options.name or not options.name.isprintable():
        raise UserError(f"token {options.action} needs the holder's name, in printable characters")
    elif options.action == "add":
        expires_at = options.days and int(time.time() + 86400 * options.days)
        print(add_token(options.dir, options.name, options.role, expires_at))
        note_command(options.dir, config, "token add", holder=options.name, role=options.role)
    else:
        revoke_token(options.dir, options.name)
        note_command(options.dir, config, "token revoke", holder=options.name)
    if options.action != "list" and (is_bundle or (options.dir / BUNDLES).exists()):
        print(_STILL_TO_DO[options.action if is_bundle else "init"], file=sys.stderr)
