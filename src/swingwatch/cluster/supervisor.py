"""Forks nodes from one preloaded process, restarts those that die, and outlives none.

When the configuration changes, it starts, stops and restarts the nodes that need it, and tells the
others to read the new one.
"""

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
from signal import SIGCONT, SIGKILL, SIGTERM
from typing import TYPE_CHECKING, NoReturn

import msgspec
import uvloop

from swingwatch.archive.store.legacy import Legacy as StoreLegacy
from swingwatch.cluster import logs
from swingwatch.cluster.changes import must_restart
from swingwatch.cluster.presence import claim
from swingwatch.cluster.sharing import prepare_to_fork
from swingwatch.config import ClusterConfig, Node, NodeContext, load_config, saved_config
from swingwatch.errors import UserError
from swingwatch.net.links import close_unwelcome_links
from swingwatch.net.tls import reload_certificates
from swingwatch.nodes import Runner
from swingwatch.system import linux
from swingwatch.system.locker import Locker

if TYPE_CHECKING:
    from swingwatch.ledger.legacy import Legacy

log = logging.getLogger(__name__)

Choice = Callable[[ClusterConfig], Sequence[Node]]
RESTART_S = 2.0
TRIM_LOGS_S = 5.0
STOP_GRACE_S = 4.0
STOP_SIGNALS = {signal.SIGINT, signal.SIGTERM}
SIGNALS = STOP_SIGNALS | {signal.SIGCHLD}
NEW_SETTINGS = signal.SIGUSR1  # blocked until a node can handle it
LOOK_EVERY_S = 0.5  # for new settings
STOPPED_LAST = {"ledger", "store", "gateway"}  # the others may have something to hand to these
AREAS_PER_FORK_SERVER = 250  # a fork takes up to 10 ms, so several processes share them out
FEWEST_FOR_A_FORK_SERVER = 32  # with fewer areas, it takes more memory than it saves
FORKS_PER_TURN = 20  # between looks at signals
COMPANION = "operator"
# The exit status once nobody reads the output, as in `up | head`.
READER_LEFT = 128 + signal.SIGPIPE
MOST_UNTOLD = 1000


class Orders(msgspec.Struct):
    """For a fork server that starts afresh."""

    name: str
    config: ClusterConfig
    areas: set[str]
    bundle: str


def named(names: Container[str]) -> Choice:
    return lambda config: [node for node in config.nodes if node.name in names]


def role_runner(role: str) -> Runner:
    runner: Runner = import_module(f"swingwatch.nodes.{role}").run
    return runner


def _legacy_of(context: NodeContext) -> "Legacy":
    """Loaded only where a keeper runs, as the roles are."""
    legacy: Legacy = import_module("swingwatch.ledger.legacy").Legacy(context)
    return legacy


class Supervisor:
    """Has no event loop and no thread that holds a lock, so that it can always fork safely."""

    def __init__(
        self,
        root: Path,
        config: ClusterConfig,
        nodes: Sequence[Node] | Choice,
        runners: Mapping[str, Runner] | None = None,
        bundle: Path | None = None,
        delegates: bool = True,
    ) -> None:
        """`runners` replaces the `run` of the nodes that it names."""
        self._root, self._config, self._bundle = root.resolve(), config, (bundle or root).resolve()
        self._choose = nodes if callable(nodes) else named({node.name for node in nodes})
        self._replaced, self._delegates = runners or {}, delegates
        # A fork server's orders may be outdated already, so it looks at once.
        self._saved = saved_config(self._bundle) if delegates else b""
        self._fork_servers = _share_out(self._choose(config), self._replaced) if delegates else {}
        self._start_at_s = dict.fromkeys(self._fork_servers, 0.0)
        # The nodes that were asked to stop for a change of settings, and when to kill each.
        self._kill_at_s: dict[str, float] = {}
        self._runners: dict[str, Runner] = {}
        self._legacies: dict[str, Legacy] = {}
        self._roles: dict[str, str] = {}
        self._lockers: dict[str, Locker] = {}
        for node in self._own_nodes():
            self._take_on(node)
        self._running: dict[int, str] = {}
        self._companion_status: int | None = None
        self._restarts_companion = False
        self._untold: deque[str] = deque(maxlen=MOST_UNTOLD)

    def _own_nodes(self) -> list[Node]:
        """The services come first."""
        delegated = {name for share in self._fork_servers.values() for name in share}
        own = (node for node in self._choose(self._config) if node.name not in delegated)
        return sorted(own, key=lambda node: node.is_area_or_standby)

    def _context(self, name: str) -> NodeContext:
        return NodeContext(self._root, self._config, name, self._bundle)

    def _take_on(self, node: Node) -> None:
        name = node.name
        run: Callable[..., Awaitable[None]] = self._replaced.get(name) or role_runner(node.role)
        if node.role == "ledger" and name not in self._replaced:
            self._legacies[name] = _legacy_of(self._context(name))
            run = partial(run, legacy=self._legacies[name])
        elif node.role == "store" and name not in self._replaced:
            run = partial(run, legacy=StoreLegacy())
        elif node.is_area_or_standby or node.role == "splitter":
            self._lockers[name] = Locker()
        self._runners[name], self._roles[name], self._start_at_s[name] = run, node.role, 0.0

    def run(
        self,
        duration_s: float = math.inf,
        companion: Runner | None = None,
        *,
        only_shows: bool = False,
        renew: Callable[[], None] | None = None,
    ) -> int:
        """Returns an exit status after SIGINT, SIGTERM, the duration or the companion's end.

        The companion is a process that acts as the operator, and keeps our standard output.
        One that `only_shows` is restarted as a node is, unless its reader has left.
        `renew` is called before each look at the configuration, and may replace it.
        """
        self._restarts_companion = only_shows
        signal.pthread_sigmask(signal.SIG_BLOCK, {*SIGNALS, NEW_SETTINGS})
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        linux.adopt_orphans()
        os.umask(0o077)  # grid measurements are sensitive
        area = next((name for name, role in self._roles.items() if role == "area"), None)
        prepare_to_fork(self._context(area) if area else None)
        try:
            if companion:
                self._runners[COMPANION] = companion
                self._fork(COMPANION)
            self._supervise(time.monotonic() + duration_s, renew)
            return self._companion_status or 0
        finally:
            self._stop(n for n in self._running.values() if self._roles.get(n) == "splitter")
            self._stop(n for n in self._running.values() if self._roles.get(n) not in STOPPED_LAST)
            self._stop(self._running.values())
            with suppress(ChildProcessError):
                while True:
                    os.wait()  # an etcd whose keeper was killed

    def _supervise(self, until_s: float, renew: Callable[[], None] | None) -> None:
        trim_at_s = look_at_s = 0.0
        while self._companion_status is None and (now_s := time.monotonic()) < until_s:
            if now_s >= look_at_s:
                look_at_s = now_s + LOOK_EVERY_S
                if renew:
                    renew()
                if self._saved != (saved := saved_config(self._bundle)):
                    self._saved = saved
                    self._follow_settings()
                self._signal({n for n, at_s in self._kill_at_s.items() if at_s < now_s}, SIGKILL)
            self._start_due(now_s)
            self._tell()
            if now_s >= trim_at_s:
                trim_at_s = now_s + TRIM_LOGS_S
                for name in self._roles:
                    logs.trim(logs.log_path(self._root, name))
            if _wait_for_signal(min(until_s, look_at_s, *self._start_at_s.values())):
                return
            for name, status in self._reap():
                self._note_death(name, status)

    def _follow_settings(self) -> None:
        try:
            before, self._config = self._config, load_config(self._bundle)
        except (UserError, OSError) as error:
            self._untold.append(f"the settings stay as they are: {error}")
            return
        if self._config == before:
            return
        own = {node.name: node for node in self._own_nodes()}
        added, removed = own.keys() - self._roles.keys(), self._roles.keys() - own.keys()
        restarted = must_restart(before, self._config) & own.keys() - added
        for name in removed:
            del self._roles[name]
            if locker := self._lockers.pop(name, None):
                locker.close()
            self._start_at_s.pop(name, None)
        for name in added:
            self._take_on(own[name])
        stopped = (removed | restarted).intersection(self._running.values())
        self._kill_at_s |= dict.fromkeys(stopped, time.monotonic() + STOP_GRACE_S)
        self._signal(stopped, SIGTERM, SIGCONT)
        self._signal(own.keys() - self._kill_at_s.keys(), NEW_SETTINGS)
        steps = {"starting": added, "stopping": removed, "restarting": restarted}
        told = [f"{step} {', '.join(sorted(names))}" for step, names in steps.items() if names]
        if told or self._delegates:
            self._untold.append("; ".join([f"version {self._config.version} is in force", *told]))

    def _signal(self, names: Container[str], *signals: int) -> None:
        for pid, name in self._running.items():
            for number in signals if name in names else ():
                os.kill(pid, number)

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
        if self._kill_at_s.pop(name, None):
            if name in self._roles:
                self._start_at_s[name] = 0.0
            return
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
        self._signal(wanted, SIGTERM, SIGCONT)
        until_s = time.monotonic() + STOP_GRACE_S
        while not wanted.isdisjoint(self._running.values()):
            if time.monotonic() >= until_s or _wait_for_signal(until_s):
                self._signal(wanted, SIGKILL)
                until_s = time.monotonic() + STOP_GRACE_S
            self._reap()

    def _fork(self, name: str) -> None:
        sys.stdout.flush()
        parent_pid = os.getpid()
        if pid := os.fork():
            self._running[pid] = name
            return
        context = self._context(name)
        context.locker = self._lockers.pop(name, None)
        for locker in self._lockers.values():
            locker.close()
        if name in self._fork_servers:
            self._be_fork_server(parent_pid, name)
        _be_child(parent_pid, context, self._runners[name])

    def _be_fork_server(self, parent_pid: int, name: str) -> NoReturn:
        try:
            linux.die_with(parent_pid)
            os.setpgid(0, 0)  # Ctrl-C is for the supervisor, which passes it on
            orders = Orders(name, self._config, self._fork_servers[name], str(self._bundle))
            if orders.areas.isdisjoint(self._replaced):
                _start_afresh(self._root, orders)
            serve_forks(self._root, orders, self._replaced)
        except Exception:
            log.exception("%s failed", name)
        finally:
            os._exit(0)


def serve_forks(root: Path, orders: Orders, runners: Mapping[str, Runner] | None = None) -> None:
    linux.name_process(orders.name)
    areas, bundle = named(orders.areas), Path(orders.bundle)
    bundles = {node.bundle for node in areas(orders.config)}

    def still_here(config: ClusterConfig) -> list[Node]:
        return [node for node in areas(config) if node.bundle in bundles]

    Supervisor(root, orders.config, still_here, runners, bundle, delegates=False).run()


def _share_out(nodes: Sequence[Node], replaced: Container[str]) -> dict[str, set[str]]:
    """Each fork server's areas. Those whose `run` is replaced need what this process has loaded."""
    shares: list[set[str]] = []
    names = [node.name for node in nodes if node.is_area_or_standby]
    for is_replaced in (False, True):
        areas = [name for name in names if (name in replaced) == is_replaced]
        if len(areas) >= FEWEST_FOR_A_FORK_SERVER:
            count = math.ceil(len(areas) / AREAS_PER_FORK_SERVER)
            shares += [set(areas[first::count]) for first in range(count)]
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
    asyncio.get_running_loop().add_signal_handler(NEW_SETTINGS, _adopt, context, work)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, {NEW_SETTINGS})
    with suppress(asyncio.CancelledError):
        await work


def _adopt(context: NodeContext, work: asyncio.Future[None]) -> None:
    try:
        reload_certificates()
        context.adopt(load_config(context.bundle))
        close_unwelcome_links()
    except Exception:
        log.exception("restarting, since the new settings could not be taken up")
        work.cancel()
