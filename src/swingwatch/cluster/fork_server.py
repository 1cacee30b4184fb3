"""A supervisor of areas alone, in an interpreter that has loaded nothing else."""

import os
import sys
from pathlib import Path

import msgspec

from swingwatch import linux
from swingwatch.cluster import logs
from swingwatch.cluster.supervisor import Orders, Supervisor


def main() -> None:
    logs.configure()
    with os.fdopen(int(sys.argv[1]), "rb") as file:
        orders = msgspec.msgpack.decode(file.read(), type=Orders)
    linux.name_process(orders.name)
    areas = [node for node in orders.config.nodes if node.name in orders.areas]
    Supervisor(Path(sys.argv[2]), orders.config, areas, delegates=False).run()


if __name__ == "__main__":
    main()
