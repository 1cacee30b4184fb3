"""Copies a running cluster's records, alarms and raw samples into a folder."""

import argparse
from pathlib import Path

import uvloop

from swingwatch.cluster.backup import back_up
from swingwatch.cluster.preflight import operator_of
from swingwatch.cluster.readiness import require_operator
from swingwatch.errors import UserError
from swingwatch.ledger.chain import BrokenChain, Unavailable
from swingwatch.system.linux import keep_freed_memory


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="the operator's bundle, or the folder of `up`")
    add("--to", type=Path, required=True, metavar="FOLDER", help="new, or a backup to add to")
    # It makes a backup far smaller. Its gain was not measured. It is off since the other samples
    # could then not be restored. Use it when only events must be kept: journal/backup.md.
    add("--held-only", action="store_true", help="of the raw samples, only those held for events")
    # It finds damage that nothing can mend any more. It is off since it takes longer as the folder
    # grows. Use it to test the backup's disk: journal/backup.md.
    add("--verify", action="store_true", help="also read the samples that have left the cluster")


def run(options: argparse.Namespace) -> None:
    context = operator_of(options.dir)
    require_operator(context)
    keep_freed_memory()
    try:
        head = uvloop.run(
            back_up(context, options.to, held_only=options.held_only, verify=options.verify)
        )
    except (BrokenChain, Unavailable) as error:
        raise UserError(f"cannot copy the ledger: {error}") from None
    print(f"Backed up {head.sequence} records, with the alarms and raw samples, in {options.to}.")
