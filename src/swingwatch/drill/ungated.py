"""A ledger member with no start gate, which trusts an old disk and so loses records."""

from swingwatch.config import NodeContext
from swingwatch.ledger.binary import find_etcd
from swingwatch.ledger.client import Ledger
from swingwatch.ledger.gate import Report
from swingwatch.ledger.keeper import Keeper
from swingwatch.ledger.wal import log_files


class UngatedKeeper(Keeper):
    async def admit(self) -> None:
        if not log_files(self.disk.etcd):
            return await super().admit()
        self.report = Report(phase="running")
        return self.start_in_place()


async def run(context: NodeContext) -> None:
    binary = find_etcd()
    async with Ledger(context) as ledger:
        await UngatedKeeper(context, ledger, binary).run()
