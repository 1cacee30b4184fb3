"""Forks nodes from one preloaded process, restarts those that die, and outlives none."""

import asyncio
import logging
import math
import os
import select
import signal
import sys
import time
from collections import deque
from collections.abc import Awaitable, Callable, Container, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn

import msgspec
import uvloop

from swingwatch import linux
from swingwatch.archive.store.legacy import Legacy as StoreLegacy
from swingwatch.cluster import logs
from swingwatch.cluster.presence import claim
from swingwatch.cluster.sharing import prepare_to_fork
from swingwatch.config import ClusterConfig, Node, NodeContext
from swingwatch.errors import UserError

if TYPE_CHECKING:
    from swingwatch.ledger.legacy import Legacy

log = logging.getLogger(__name__)

Runner = Callable[[NodeContext], Awaitable[None]]
RESTART_S = 2.0
TRIM_LOGS_S = 5.0
STOP_GRACE_S = 4.0
STOP_SIGNALS = {signal.SIGINT, signal.SIGTERM}
SIGNALS = STOP_SIGNALS | {signal.SIGCHLD}
STOPPED_LAST = {"ledger", "store", "gateway"}  # the others may have something to hand to these
AREAS_PER_FORK_SERVER = 250  # a fork takes up to 10 ms, so several processes share them out
FEWEST_FOR_A_FORK_SERVER = 32  # with fewer areas, it takes more memory than it saves
FORKS_PER_TURN = 20  # between looks at signals
COMPANION = "operator"
READER_LEFT = 128 + signal.SIGPIPE  # as in `up | head`
MOST_UNTOLD = 1000


class Orders(msgspec.Struct):
    """For a fork server that starts afresh."""

    name: str
    config: ClusterConfig
    areas: set[str]


def role_runner(role: str) -> Runner:
    runner: Runner = import_module(f"swingwatch.nodes.{role}").run
    return runner


def _legacy_of(context: NodeContext) -> "Legacy":
    """Loaded only where a keeper runs, as the roles are."""
    legacy: Legacy = import_module("swingwatch.ledger.legacy").Legacy(context)
    return legacy


class Supervisor:
    """Has no event loop and no thread, so that it can fork safely for as long as it lives."""

    def __init__(
        self,
        root: Path,
        config: ClusterConfig,
        nodes: Sequence[Node],
        runners: Mapping[str, Runner] | None = None,
        delegates: bool = True,
    ) -> None:
        """`runners` replaces the `run` of the nodes that it names."""
        self._root, self._config = root.resolve(), config
        self._replaced = runners or {}
        self._fork_servers = _share_out(nodes, self._replaced) if delegates else {}
        delegated = {node.name for share in self._fork_servers.values() for node in share}
        own = [node for node in nodes if node.name not in delegated]
        own.sort(key=lambda node: node.is_area_or_standby)
        self._runners = {n.name: self._replaced.get(n.name) or role_runner(n.role) for n in own}
        keepers = [n.name for n in own if n.role == "ledger" and n.name not in self._replaced]
        self._legacies = {
            name: _legacy_of(NodeContext(self._root, config, name)) for name in keepers
        }
        stores = [n.name for n in own if n.role == "store" and n.name not in self._replaced]
        for name, legacy in [*self._legacies.items(), *((name, StoreLegacy()) for name in stores)]:
            keep: Callable[..., Awaitable[None]] = self._runners[name]
            self._runners[name] = partial(keep, legacy=legacy)
        self._roles = {node.name: node.role for node in own}
        self._start_at_s = dict.fromkeys([*self._fork_servers, *self._roles], 0.0)
        self._running: dict[int, str] = {}
        self._companion_status: int | None = None
        self._restarts_companion = False
        self._untold: deque[str] = deque(maxlen=MOST_UNTOLD)

    def run(
        self,
        duration_s: float = math.inf,
        companion: Runner | None = None,
        *,
        only_shows: bool = False,
    ) -> int:
        """Returns an exit status after SIGINT, SIGTERM, the duration or the companion's end.

        The companion is a process that acts as the operator, and keeps our standard output.
        One that `only_shows` is restarted as a node is, unless its reader has left.
        """
        self._restarts_companion = only_shows
        signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        linux.adopt_orphans()
        os.umask(0o077)  # grid measurements are sensitive
        area = next((name for name, role in self._roles.items() if role == "area"), None)
        prepare_to_fork(NodeContext(self._root, self._config, area) if area else None)
        try:
            if companion:
                self._runners[COMPANION] = companion
                self._fork(COMPANION)
            self._supervise(time.monotonic() + duration_s)
            return self._companion_status or 0
        finally:
            self._stop(n for n in self._running.values() if self._roles.get(n) not in STOPPED_LAST)
            self._stop(self._running.values())
            with suppress(ChildProcessError):
                while True:
                    os.wait()  # an etcd whose keeper was killed

    def _supervise(self, until_s: float) -> None:
        trim_at_s = 0.0
        while self._companion_status is None and (now_s := time.monotonic()) < until_s:
            self._start_due(now_s)
            self._tell()
            if now_s >= trim_at_s:
                trim_at_s = now_s + TRIM_LOGS_S
                for name in self._roles:
                    logs.trim(logs.log_path(self._root, name))
            if _wait_for_signal(min(until_s, trim_at_s, *self._start_at_s.values())):
                return
            for name, status in self._reap():
                self._note_death(name, status)

    def _start_due(self, now_s: float) -> None:
        for name in [name for name, at_s in self._start_at_s.items() if at_s <= now_s][
            :FORKS_PER_TURN
        ]:
            try:
                self._fork(name)
                del self._start_at_s[name]
            except OSError as error:
                self._untold.append(f"cannot start {name}: {error.strerror}")
                self._start_at_s[name] = now_s + RESTART_S

    def _note_death(self, name: str, status: int) -> None:
        if name == COMPANION and (status == READER_LEFT or not self._restarts_companion):
            self._companion_status = status if status >= 0 else 128 - status
            return
        if name in self._legacies:
            self._legacies[name].note_death()
        path = logs.log_path(self._root, name)
        cause = signal.strsignal(-status) if status < 0 else "it was told to stop"
        if status > 0:
            cause = "it failed" if name == COMPANION else f"{logs.last_line(path)} ({path})"
        who = "the display" if name == COMPANION else name
        self._untold.append(f"{who} ended, and restarts in {RESTART_S:g} s: {cause}")
        self._start_at_s[name] = time.monotonic() + RESTART_S

    def _tell(self) -> None:
        """Only as fast as the output takes it: a terminal that is held must stop no restart."""
        output = select.poll()
        output.register(2, select.POLLOUT)
        while self._untold and output.poll(0):
            log.warning("%s", self._untold.popleft())

    def _reap(self) -> list[tuple[str, int]]:
        ended = []
        with suppress(ChildProcessError):
            while child := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                name = self._running.pop(child.si_pid, None)
                if name:
                    with suppress(ProcessLookupError):  # whatever it started goes with it
                        os.killpg(child.si_pid, signal.SIGKILL)
                status = os.waitstatus_to_exitcode(os.waitpid(child.si_pid, 0)[1])
                ended += [(name, status)] if name else []
        return ended

    def _stop(self, names: Iterable[str]) -> None:
        """Asks first. A second Ctrl-C ends the wait."""
        wanted = set(names)
        pids = {pid for pid, name in self._running.items() if name in wanted}
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
            os.kill(pid, signal.SIGCONT)
        until_s = time.monotonic() + STOP_GRACE_S
        while pids & self._running.keys():
            if time.monotonic() >= until_s or _wait_for_signal(until_s):
                for pid in pids & self._running.keys():
                    os.kill(pid, signal.SIGKILL)
                until_s = time.monotonic() + STOP_GRACE_S
            self._reap()

    def _fork(self, name: str) -> None:
        sys.stdout.flush()
        parent_pid = os.getpid()
        if pid := os.fork():
            self._running[pid] = name
        elif name in self._fork_servers:
            self._be_fork_server(parent_pid, name)
        else:
            _be_child(parent_pid, NodeContext(self._root, self._config, name), self._runners[name])

    def _be_fork_server(self, parent_pid: int, name: str) -> NoReturn:
        try:
            linux.die_with(parent_pid)
            os.setpgid(0, 0)  # Ctrl-C is for the supervisor, which passes it on
            areas = self._fork_servers[name]
            if areas[0].name not in self._replaced:
                _start_afresh(self._root, Orders(name, self._config, {a.name for a in areas}))
            linux.name_process(name)
            Supervisor(self._root, self._config, areas, self._replaced, delegates=False).run()
        except Exception:
            log.exception("%s failed", name)
        finally:
            os._exit(0)


def _share_out(nodes: Sequence[Node], replaced: Container[str]) -> dict[str, list[Node]]:
    """Each fork server's areas. Those whose `run` is replaced need what this process has loaded."""
    shares: list[list[Node]] = []
    for is_replaced in (False, True):
        areas = [n for n in nodes if n.is_area_or_standby and (n.name in replaced) == is_replaced]
        if len(areas) >= FEWEST_FOR_A_FORK_SERVER:
            count = math.ceil(len(areas) / AREAS_PER_FORK_SERVER)
            shares += [areas[first::count] for first in range(count)]
    return {f"areas-{number}": share for number, share in enumerate(shares, 1)}


def _start_afresh(root: Path, orders: Orders) -> NoReturn:
    """The blocked signals and the tie to our parent both last through `exec`."""
    with open(linux.memory_file("orders"), "r+b", closefd=False) as file:
        file.write(msgspec.msgpack.encode(orders))
        file.seek(0)
        arguments = ["-P", "-m", "swingwatch.cluster.fork_server", str(file.fileno()), str(root)]
    same_modules = {"PYTHONPATH": os.pathsep.join(sys.path)}
    os.execve(sys.executable, [sys.executable, *arguments], os.environ | same_modules)


def _wait_for_signal(until_s: float) -> bool:
    """True if we were told to stop."""
    arrived = signal.sigtimedwait(SIGNALS, max(0.0, until_s - time.monotonic()))
    return arrived is not None and arrived.si_signo in STOP_SIGNALS


def _be_child(parent_pid: int, context: NodeContext, runner: Runner) -> NoReturn:
    status = 1
    try:
        linux.die_with(parent_pid)
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # the supervisor stops us, in order
        if context.name != COMPANION:
            _become_node(context)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, SIGNALS)
        uvloop.run(run_until_told(context, runner))
        status = 0
    except BrokenPipeError:
        status = READER_LEFT
    except UserError as error:
        log.error("%s", error)
    except BaseException:
        log.exception("%s failed", context.name)
    finally:
        logging.shutdown()
        os._exit(status)  # never back into the supervisor's own code


def _become_node(context: NodeContext) -> None:
    os.setpgid(0, 0)
    linux.name_process(context.name)
    logs.redirect_output(logs.log_path(context.root, context.name))
    logs.write_aside()
    if not claim(context.root, context.name):
        raise UserError(f"{context.name} is already running")
    if context.node.is_area_or_standby:
        linux.keep_freed_memory()


async def run_until_told(context: NodeContext, runner: Runner) -> None:
    work = asyncio.ensure_future(runner(context))
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, work.cancel)
    with suppress(asyncio.CancelledError):
        await work
