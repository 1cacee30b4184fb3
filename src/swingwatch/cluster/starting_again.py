"""The way back from a ledger that has run ahead: an empty one, with the old one kept whole."""

import os
import signal
import time
from pathlib import Path

from swingwatch.cluster.backup import back_up
from swingwatch.cluster.presence import claim, holder
from swingwatch.cluster.survey import coordinator_statuses
from swingwatch.config import NodeContext
from swingwatch.errors import UserError
from swingwatch.events.words import moment
from swingwatch.ledger.chain import BrokenChain, Unavailable
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.disk import Disk
from swingwatch.system.files import give_to_owner, sync_folder

LEAST_AHEAD_S = 60  # If the ledger is ahead by less, it is quicker to wait.
CLOCKS_AGREE_S = 5.0
STOP_WITHIN_S, POLL_S = 60.0, 0.1


async def save_if_ahead(context: NodeContext, folder: Path, *, accept_loss: bool) -> int:
    """Backs the cluster up, and reads that back. Gives the number of records."""
    try:
        async with Ledger(context) as ledger:
            last_end = (await ledger.head()).last_window_end or 0
        await _check_the_time(context)
        if last_end < time.time() + LEAST_AHEAD_S:
            raise UserError("the ledger is less than a minute ahead, so it goes on by itself")
        if not accept_loss:
            raise UserError(
                f"the ledger has records until {moment(last_end)}, and the clocks and the samples "
                f"say {moment(time.time())}. Check that against another source. The cluster would "
                "serve none of its earlier records: add --accept-loss"
            )
        await back_up(context, folder, held_only=False)
        return (await back_up(context, folder, held_only=False, verify=True)).sequence
    except (BrokenChain, Unavailable) as error:
        raise UserError(f"cannot copy the ledger: {error}") from None


async def _check_the_time(context: NodeContext) -> None:
    """It may be this machine's clock that is behind, or the cluster's that is still ahead."""
    agreeing = sum(
        each.is_time_confirmed
        and each.samples_ahead_s is None
        and abs(each.cluster_time_s - time.time()) < CLOCKS_AGREE_S
        for each in await coordinator_statuses(context)
    )
    if 2 * agreeing <= len(context.config.with_role("coordinator")):
        raise UserError(
            "this machine, most coordinators and the samples must first agree on the time: "
            "see `swingwatch status`"
        )


def stop_and_set_aside(context: NodeContext, name: str) -> None:
    """Stops `up`, and moves each node's files to a folder of that name, on their own disk."""
    root, nodes = context.root, context.config.nodes
    if pid := holder(root, "supervisor"):
        os.kill(pid, signal.SIGTERM)
    give_up_s = time.monotonic() + STOP_WITHIN_S
    # With its lock held here, no service manager can start it again before all is moved.
    while not claim(root, "supervisor") or any(holder(root, node.name) for node in nodes):
        if time.monotonic() > give_up_s:
            raise UserError(f"`up` has not stopped after {STOP_WITHIN_S:g} s, so nothing was moved")
        time.sleep(POLL_S)
    own = {node.name: NodeContext(root, context.config, node.name) for node in nodes}
    for each in own.values():
        _move_aside(each.data_dir.resolve(), name)
    # Last, so that keepers start no ledger beside files that have yet to be moved.
    for node in context.config.with_role("ledger"):
        (founded := Disk(own[node.name]).founded).unlink(missing_ok=True)
        sync_folder(founded.parent)


def _move_aside(folder: Path, name: str) -> None:
    """An empty one takes its place, since a link may lead to it."""
    if not folder.exists():
        return
    (aside := folder.parent / name).mkdir(0o700, exist_ok=True)
    folder.rename(aside / folder.name)
    folder.mkdir(0o700)
    give_to_owner(folder.parent, [folder])
    for changed in aside, folder.parent:
        sync_folder(changed)
