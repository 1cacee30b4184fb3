"""Another release, reading this one's simulated sensors as it would real ones."""

import asyncio
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from multiprocessing import get_context
from pathlib import Path

from bench.delay.stage import Stage
from swingwatch.cluster.certificates import OPERATOR
from swingwatch.config import Node, NodeContext, load_config
from swingwatch.net.addresses import free_port
from swingwatch.nodes.sensors import SensorServer

STARTING_S = 20


@contextmanager
def running_release(python: Path, stage: Stage) -> Iterator[NodeContext]:
    """Its areas can be fed forgeries, but none of them lies by itself."""
    root, config = stage.context.root, stage.context.config
    (source,) = config.with_role("sensors")
    server = SensorServer(stage.simulation)
    streams, folder = root / "streams.toml", root / "release"
    asked = [str(python), "-c", "import swingwatch.cluster.witnesses"]  # 0.8.0 refuses the key
    is_older = subprocess.run(asked, capture_output=True).returncode
    trusted = "" if is_older else f'trusted_sources = ["{source.host}"]\n'
    streams.write_text(trusted + "".join(map(_described, config.with_role("area"))))
    command = [
        "-m",
        "swingwatch",
        "up",
        "--streams",
        streams,
        "--dir",
        folder,
        "--port",
        free_port(),
    ]
    with ExitStack() as stack:
        sensors = get_context("fork").Process(
            target=lambda: asyncio.run(server.serve(source.host, source.port))
        )
        sensors.start()
        stack.callback(sensors.kill)
        up = subprocess.Popen([python, *map(str, command)], stdout=subprocess.DEVNULL)
        stack.callback(stack.enter_context(up).terminate)
        time.sleep(STARTING_S)
        yield NodeContext(folder, load_config(folder), OPERATOR)


def _described(area: Node) -> str:
    streams = (
        f'{{ host = "{s.host}", port = {s.port}, idcode = {s.idcode} }}' for s in area.streams
    )
    return f"[[areas]]\nid = {area.number}\nstreams = [{', '.join(streams)}]\n"
