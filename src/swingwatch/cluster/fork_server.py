"""A supervisor of areas alone, in an interpreter that has loaded nothing else."""

import os
import sys
from pathlib import Path

import msgspec

from swingwatch.cluster import logs
from swingwatch.cluster.supervisor import Orders, serve_forks


def main() -> None:
    logs.configure()
    with os.fdopen(int(sys.argv[1]), "rb") as file:
        orders = msgspec.msgpack.decode(file.read(), type=Orders)
    serve_forks(Path(sys.argv[2]), orders)


if __name__ == "__main__":
    main()
