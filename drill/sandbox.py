"""A private network and private mounts, which vanish with the drill and touch nothing else."""

import os
import shutil
import subprocess
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from swingwatch.system.linux import system_call

SUBNET = "198.18.0"  # reserved for benchmarks
ROUTER = f"{SUBNET}.254"  # the drill itself: its clients reach every machine, whatever is cut
_NEW_MOUNTS, _NEW_USERS, _NEW_NETWORK = 0x20000, 0x10000000, 0x40000000
_NAMESPACES = Path("/run/netns")
_RULES = """
table ip drill {
    set cut { type ipv4_addr . ipv4_addr; }
    chain forward { type filter hook forward priority 0; ip saddr . ip daddr @cut drop; }
}
"""


def why_unavailable() -> str | None:
    """Tries in a child, since there is no way back out."""
    if missing := [tool for tool in ("ip", "nft", "mount") if not _find(tool)]:
        return f"{' and '.join(missing)} not installed"
    reading, writing = os.pipe()
    if not (pid := os.fork()):
        try:
            enter()
            connect({"trial": f"{SUBNET}.1"})
        except OSError as error:
            os.write(writing, str(error).encode())
        finally:
            os._exit(0)
    os.close(writing)
    with os.fdopen(reading) as failure:
        reason = failure.read()
    os.waitpid(pid, 0)
    return f"namespaces are not permitted here ({reason})" if reason else None


def enter() -> None:
    """Moves this process in. It must not have started a thread."""
    user, group = os.geteuid(), os.getegid()
    system_call("unshare", _NEW_MOUNTS | _NEW_NETWORK | (_NEW_USERS if user else 0))
    if user:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group} 1")
    _run("mount", "--make-rprivate", "/")
    _run("mount", "-t", "tmpfs", "drill", str(_NAMESPACES.parent))


def connect(hosts: Mapping[str, str]) -> None:
    """Gives each machine a network stack of its own, wired to a router that can drop packets."""
    wiring = ["link set lo up", f"address add {ROUTER}/32 dev lo"]
    for number, (machine, host) in enumerate(hosts.items()):
        wiring += [
            f"netns add {machine}",
            f"link add wire{number} type veth peer name wire netns {machine}",
            f"link set wire{number} up",
            f"route add {host}/32 dev wire{number} src {ROUTER}",
        ]
    _run("ip", "-batch", "-", script=wiring)
    for machine, host in hosts.items():
        inside = [
            "link set lo up",
            f"address add {host} peer {ROUTER} dev wire",
            "link set wire up",
            f"route add default via {ROUTER}",
        ]
        _run("ip", "-netns", machine, "-batch", "-", script=inside)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    _run("nft", "-f", "-", script=[_RULES])


def move_to(machine: str) -> None:
    with (_NAMESPACES / machine).open() as namespace:
        system_call("setns", namespace.fileno(), _NEW_NETWORK)


def cut(routes: Iterable[tuple[str, str]]) -> None:
    """Silently drops packets along each (from, to), and along no others."""
    additions = [f"add element ip drill cut {{ {source} . {target} }}" for source, target in routes]
    _run("nft", "-f", "-", script=["flush set ip drill cut", *additions])


class SmallDisk:
    """A file system in memory that can be filled without harm to anything else."""

    _ROOMY, _SLACK_BYTES = "25%", 64 << 20

    def __init__(self, folder: Path) -> None:
        self._folder, self._ballast = folder, folder / "ballast"
        folder.mkdir(parents=True, exist_ok=True)
        _run("mount", "-t", "tmpfs", "-o", f"size={self._ROOMY}", "drill", str(folder))

    def fill(self) -> None:
        self._resize(str(shutil.disk_usage(self._folder).used + self._SLACK_BYTES))
        with suppress(OSError), self._ballast.open("wb", buffering=0) as ballast:
            while True:
                ballast.write(bytes(1 << 16))

    def free(self) -> None:
        self._ballast.unlink(missing_ok=True)
        self._resize(self._ROOMY)

    def remove(self) -> None:
        _run("umount", "--lazy", str(self._folder))

    def _resize(self, size: str) -> None:
        _run("mount", "-t", "tmpfs", "-o", f"remount,size={size}", "drill", str(self._folder))


def _find(tool: str) -> str | None:
    return shutil.which(tool) or shutil.which(tool, path="/usr/sbin:/sbin")


def _run(tool: str, *arguments: str, script: Iterable[str] = ()) -> None:
    command = [_find(tool) or tool, *arguments]
    done = subprocess.run(command, input="\n".join(script) + "\n", capture_output=True, text=True)
    if done.returncode:
        raise OSError(f"{tool}: {' '.join(done.stderr.split())}")
