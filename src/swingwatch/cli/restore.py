"""Restores a stopped machine, or the folder of `up`, from a backup."""

import argparse
import asyncio
from pathlib import Path

from swingwatch.cluster.restore import restore
from swingwatch.errors import UserError
from swingwatch.gateway.tokens import unconfirmed
from swingwatch.ledger.chain import Unavailable

LOSS = (
    "if the ledger is gone, what was recorded after the backup is lost, "
    "and those windows stay without a record"
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("backup", type=Path, metavar="FOLDER", help="what `backup` wrote")
    add("--dir", type=Path, required=True, help="this machine's bundle, or a new folder for `up`")
    # It lets a restore give up what came after the backup, so it is off. It has no gain to measure.
    # Give it only if the disks cannot be brought back: journal/backup.md.
    add("--accept-loss", action="store_true", help=f"required: {LOSS}")
    # The samples then go straight to the stores' disks, and are added to any that are still there.
    # It is off since only you know your disks. Give it as you did to `up`: journal/backup.md.
    add("--store-disks", type=Path, nargs="+", default=[], metavar="FOLDER", help="as for `up`")


def run(options: argparse.Namespace) -> None:
    if not options.accept_loss:
        raise UserError(f"{LOSS}: add --accept-loss")
    try:
        head = asyncio.run(restore(options.backup, options.dir, options.store_disks))
    except Unavailable as error:
        raise UserError(f"etcd did not take the records: {error}") from None
    print(f"Restored {options.dir} as of record {head.sequence}. Start its nodes as usual.")
    if names := ", ".join(holder.name for holder in unconfirmed(options.dir)):
        print(
            f"These tokens may have been revoked since the backup: {names}. Before you start, "
            "run `swingwatch token confirm NAME --dir DIR` for each that should work."
        )
