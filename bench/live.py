"""A real `swingwatch up`, for tests and benchmarks."""

import asyncio
import subprocess
import time
import urllib.request
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self

from drill import SWINGWATCH
from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.survey import NodeStatus, gateway_urls, process_of, survey
from swingwatch.config import NodeContext, load_config
from swingwatch.errors import UserError
from swingwatch.net.addresses import free_port

READY_S = 120.0


class LiveCluster:
    """Ready once every gateway serves a current record. To change settings, first call
    `create_local` on `root` and save the edited configuration: `up` resumes it."""

    def __init__(
        self,
        root: Path,
        areas: int,
        *,
        scenario: str | Path | None = None,
        seed: int | None = None,
        play: Path | None = None,
        port: int | None = None,
        program: Sequence[str] = SWINGWATCH,
    ) -> None:
        self.root, self.port = root, port or free_port()
        self.output, self.errors = root / "up.out", root / "up.err"
        given = {"scenario": scenario, "seed": seed, "play": play, "port": self.port}
        self._command = [*program, "up", f"--dir={root}", f"--areas={areas}"]
        self._command += [f"--{name}={value}" for name, value in given.items() if value is not None]

    def __enter__(self) -> Self:
        self.root.mkdir(parents=True, exist_ok=True)
        with self.output.open("wb") as output, self.errors.open("wb") as errors:
            self.process = subprocess.Popen(self._command, stdout=output, stderr=errors)
        try:
            self._wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.process.terminate()
        self.process.wait()

    @property
    def urls(self) -> list[str]:
        return gateway_urls(self.context.config)

    def pid(self, name: str) -> int | None:
        return process_of(self.context, self.context.config.named(name))

    def nodes(self) -> list[NodeStatus]:
        """Inside an event loop, use `await survey(cluster.context)`."""
        return asyncio.run(survey(self.context))

    def _wait_until_ready(self) -> None:
        give_up_s = time.monotonic() + READY_S
        while self.process.poll() is None and time.monotonic() < give_up_s:
            with suppress(UserError, OSError):
                self.context = NodeContext(self.root, load_config(self.root), OPERATOR)
                for url in self.urls:
                    urllib.request.urlopen(f"{url}/v1/windows/latest", timeout=2).close()
                return
            time.sleep(0.1)
        raise UserError(f"the cluster did not start: {self.errors.read_text()[-2000:]}")
