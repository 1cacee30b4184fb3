"""A small deployment on loopback, run only with the product's commands, as the manual says.

Each machine is a `swingwatch node` in a folder of its own, which stands for /var/lib/swingwatch.
"""

import json
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from contextlib import suppress

import psutil
from support.waiting import PROGRAM_PATIENCE_S, is_gone

from swingwatch.cluster.local import private_loopback_subnet
from swingwatch.net.addresses import free_port

SWINGWATCH = [sys.executable, "-m", "swingwatch"]
FIRST_PORT, API_PORT = 23410, 23640
ALL_ROLES = ["coordinator", "ledger", "store", "gateway", "simulated-areas"]
_DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
_BACKDATED = """
from datetime import datetime, timedelta
from swingwatch.cluster import certificates
class Then(datetime):
    @classmethod
    def now(cls, zone=None):
        return datetime.now(zone) - timedelta(days={days})
certificates.datetime = Then
from swingwatch.cli.main import main
main()
"""


def backdated(days):
    """The program, with its certificates issued that long ago."""
    return [sys.executable, "-c", _BACKDATED.format(days=days)]


def within(seconds, condition):
    """The first true value of `condition()`, or else its last."""
    give_up_s = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < give_up_s:
        time.sleep(0.1)
    return result


def patiently(condition):
    """As `within`, where the time that it takes is not the test's subject."""
    return within(PROGRAM_PATIENCE_S, condition)


def fetch(url):
    """The JSON that is there, or None."""
    with suppress(OSError), _DIRECT.open(url, timeout=6) as answer:
        return json.load(answer)


class Site:
    def __init__(self, folder):
        self.folder, self.subnet = folder, private_loopback_subnet()
        self.root, self.operator = folder / "my-cluster", folder / "operator"
        self.machines = {
            "a": ALL_ROLES,
            "b": ALL_ROLES,
            "c": ["ledger", "store", "simulated-areas"],
            "grid": ["sensors"],
        }
        self.numbers = {}  # the last part of each machine's address
        self.areas, self.scenario = 4, "default"
        self.placed = {}  # further areas: the machine of each id
        self.running, self.port = {}, free_port()

    def host(self, machine):
        number = self.numbers.setdefault(machine, max(self.numbers.values(), default=0) + 1)
        return f"{self.subnet}.{number}"

    def describe(self):
        lines = [
            f"first_port = {FIRST_PORT}\napi_port = {API_PORT}",
            f'simulation = {{ areas = {self.areas}, scenario = "{self.scenario}" }}',
        ]
        if self.placed:
            lines.append(f'trusted_sources = ["{self.host("grid")}"]')
        for name, roles in self.machines.items():
            lines.append(f'machines.{name} = {{ host = "{self.host(name)}", roles = {roles} }}')
        for area, machine in self.placed.items():
            stream = f'host = "{self.host("grid")}", port = {FIRST_PORT + 5}, idcode = {area}'
            lines += [
                "[[areas]]",
                f'id = {area}\nmachine = "{machine}"',
                f"streams = [{{ {stream} }}]",
            ]
        (self.folder / "cluster.toml").write_text("\n".join(lines) + "\n")
        return self.folder / "cluster.toml"

    def command(self, *arguments, program=SWINGWATCH):
        """The exit status, and all that it printed."""
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        words = [*program, *map(str, arguments)]
        done = subprocess.run(words, timeout=2 * PROGRAM_PATIENCE_S, **pipes)
        return done.returncode, done.stdout.strip()

    def must(self, *arguments, **options):
        status, text = self.command(*arguments, **options)
        if status:
            raise RuntimeError(f"`{arguments[0]}` failed: {text}")
        return text

    def ledger(self, *arguments):
        return self.command("ledger", *arguments, "--dir", self.operator)

    def init(self, *options, program=SWINGWATCH):
        self.must("init", self.describe(), "--dir", self.root, *options, program=program)

    def install(self, *machines):
        """As the manual's `rsync -a`, which deletes nothing. By default, every bundle."""
        for name in self.bundles(*machines or [*self.machines, "operator"]):
            shutil.copytree(self.root / "bundles" / name, self.folder / name, dirs_exist_ok=True)

    def bundles(self, *machines):
        """Each machine's own, and that of its areas if they run apart."""
        apart = (f"{machine}+areas" for machine in machines)
        return [*machines, *(name for name in apart if (self.root / "bundles" / name).exists())]

    def spawn(self, name, *arguments, **options):
        with (self.folder / f"{name}.out").open("ab") as output:
            options = {"stdout": output, "stderr": output} | options
            self.running[name] = subprocess.Popen([*SWINGWATCH, *map(str, arguments)], **options)

    def start(self, *machines):
        for name in self.bundles(*machines):
            self.spawn(name, "node", "--dir", self.folder / name)

    def up(self, *arguments, **options):
        """One server in place of the machines, in `root`."""
        self.spawn("up", "up", "--dir", self.root, "--port", self.port, *arguments, **options)

    def latest(self):
        """Of `up`."""
        return fetch(f"http://127.0.0.1:{self.port}/v1/windows/latest")

    def ended(self):
        return [name for name, process in self.running.items() if process.poll() is not None]

    def printed(self, name):
        return (self.folder / f"{name}.out").read_text(errors="replace")

    def stop(self, *names, how=signal.SIGTERM):
        processes = [
            self.running.pop(name) for name in self.bundles(*names) if name in self.running
        ]
        nodes = []
        for process in (each for each in processes if each.poll() is None):
            nodes += psutil.Process(process.pid).children(recursive=True)
            process.send_signal(how)
        for process in processes:
            with suppress(subprocess.TimeoutExpired):
                process.wait(20)
            process.kill()
            process.wait()
        for node in nodes:
            with suppress(psutil.NoSuchProcess):
                node.kill()
        within(5, lambda: all(map(is_gone, nodes)))

    def restart(self, machine):
        """Copies the machine's bundle, and restarts its service."""
        self.install(machine)
        self.stop(machine)
        self.start(machine)

    def launch(self):
        self.init()
        self.install()
        self.start(*self.machines)
        self.must("status", "--dir", self.operator, "--wait", PROGRAM_PATIENCE_S)

    def wait(self, seconds=PROGRAM_PATIENCE_S, *options):
        """What `status --wait` complains of, or None if it passes."""
        status, text = self.command("status", "--dir", self.operator, "--wait", seconds, *options)
        return text[-300:] if status else None

    def roll(self, *machines, seconds=PROGRAM_PATIENCE_S):
        """The manual's loop. Returns what broke it, or None."""
        for machine in machines:
            self.restart(machine)
            if complaint := self.wait(seconds):
                return f"after {machine}: {complaint}"
        return None

    def records(self, machine="a"):
        """The first 500 records of the window series, by their end and version."""
        path = f"/v1/windows?from=0&to={int(time.time()) + 100}&limit=500"
        page = patiently(lambda: fetch(f"http://{self.host(machine)}:{API_PORT}{path}"))
        return {(each["window"]["end"], each["version"]): each for each in page["records"]}

    def log(self, folder, node):
        path = self.folder / folder / "logs" / f"{node}.log"
        return path.read_text(errors="replace") if path.exists() else ""
