"""The ledger's rules admit its members, its clients and the operator, and nobody else."""

import os
import re
import shutil
import socket
import subprocess
import sys

import pytest

from tests.cli.test_init import EXAMPLE, init, root  # noqa: F401

needs_nft = pytest.mark.skipif(os.geteuid() or not shutil.which("nft"), reason="needs root and nft")
NAMED = re.sub(r'"192\.0\.2\.(\d+)"', r'"m\1.example"', EXAMPLE)

# It runs in a network of its own, which stands for the machine `north`, and makes a second one.
# There it runs its first argument, and then prints which of north's ports each dialler reaches.
REACH = """
import os, socket, subprocess, sys
from swingwatch.net.addresses import dialling_from
from swingwatch.system.linux import system_call

def ip(*lines):
    subprocess.run(["ip", "-batch", "-"], input="\\n".join(lines), text=True, check=True)

def own(device, *numbers):
    ip("link set lo up", f"link set {device} up")
    for number in numbers:
        ip(f"address add 192.0.2.{number}/24 dev {device}")
        ip(f"address add 2001:db8::{number}/64 dev {device} nodad")

north, far_rules, *diallers = sys.argv[1:]
near = os.open("/proc/self/ns/net", os.O_RDONLY)
system_call("unshare", 0x40000000)  # CLONE_NEWNET
far = os.open("/proc/self/ns/net", os.O_RDONLY)
ip(f"link add far type veth peer name near netns /proc/{os.getpid()}/fd/{near}")
own("far", 77, 2, 9)
if far_rules:
    subprocess.run(["nft", "-f", far_rules], check=True)
system_call("setns", near, 0)
own("near", 1)
for _ in range(2):
    subprocess.run(["nft", "-f", north], check=True)
options = {"family": socket.AF_INET6, "dualstack_ipv6": True}
listeners = [socket.create_server(("::", port), **options) for port in range(7411, 7415)]
system_call("setns", far, 0)
for dialler in diallers:
    how, _, source = dialler.partition("=")
    for port in range(7411, 7415):
        info = socket.getaddrinfo("2001:db8::1" if ":" in source else "192.0.2.1", port)[0]
        with dialling_from(source)(info) if how == "node" else socket.socket(*info[:3]) as link:
            if how == "bound":
                link.bind((source, 0))
            print(end="n" if link.connect_ex(info[4]) else "y")
    print()
"""


def reach(root, *diallers, far_rules=""):  # noqa: F811
    words = [sys.executable, "-c", REACH, root / "firewalls/north.nft", far_rules, *diallers]
    done = subprocess.run(["unshare", "-n", *words], capture_output=True, text=True, timeout=120)
    assert not done.returncode, done.stderr
    return done.stdout.split()


@pytest.fixture
def names(monkeypatch):
    """Each name has an address of both kinds, unless the test gives it others."""

    def look_up(host, *rest, real=socket.getaddrinfo, **options):
        host = host.decode() if isinstance(host, bytes) else host
        if not (name := re.fullmatch(r"m(\d+)\.example", host)):
            return real(host, *rest, **options)
        addresses = given.get(host, [f"2001:db8::{name[1]}", f"192.0.2.{name[1]}"])
        if not addresses:
            raise socket.gaierror(socket.EAI_NONAME, "unknown")
        return [info for address in addresses for info in real(address, *rest, **options)]

    given = {}
    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    return given


@pytest.mark.slow
@needs_nft
def test_only_the_services_and_the_operator_reach_the_ledgers_ports(init, root):  # noqa: F811
    init(EXAMPLE.replace("198.51.100.1", "192.0.2.77"))  # a machine that has only areas
    diallers = "bound=192.0.2.2", "bound=192.0.2.9", "bound=192.0.2.77", "bound=2001:db8::2"
    assert reach(root, *diallers) == ["yyyy", "yyyy", "ynnn", "ynnn"]


@pytest.mark.slow
@needs_nft
def test_every_address_of_a_name_is_admitted_with_no_dns(init, root, names):  # noqa: F811
    init(NAMED)
    diallers = "bound=192.0.2.2", "bound=2001:db8::2", "bound=2001:db8::9", "bound=2001:db8::77"
    assert reach(root, *diallers) == ["yyyy", "yyyy", "yyyy", "ynnn"]


@pytest.mark.slow
@needs_nft
def test_a_host_that_is_its_machines_second_address_is_admitted(init, root):  # noqa: F811
    init(EXAMPLE)
    assert reach(root, "plain", "node=192.0.2.2") == ["ynnn", "yyyy"]
    assert reach(root, "plain", far_rules=root / "firewalls/south.nft") == ["yyyy"]  # as etcd dials


@pytest.mark.parametrize("addresses", [[], ["127.0.1.1"]], ids=["unknown", "the machine's own"])
def test_a_name_with_no_known_address_shuts_nobody_out(init, root, names, addresses, capsys):  # noqa: F811
    names["m2.example"] = addresses
    init(NAMED)
    assert "does not know the addresses of m2.example." in capsys.readouterr().out
    assert "chain" not in (root / "firewalls/north.nft").read_text()


@pytest.mark.parametrize("addresses", [[], ["127.0.1.1"]], ids=["unknown", "the machine's own"])
def test_a_failed_look_up_replaces_no_rules(init, root, names, addresses, capsys):  # noqa: F811
    init(NAMED)
    before = (path := root / "firewalls/north.nft").read_text()
    assert "reject" in before and "First load" in capsys.readouterr().out
    names["m2.example"] = addresses
    init(NAMED)
    said = capsys.readouterr().out
    assert path.read_text() == before
    assert "does not know the addresses of m2.example." in said and "First load" not in said
    names["m2.example"] = ["192.0.2.22"]
    init(NAMED)
    assert "saddr 192.0.2.22 accept" in path.read_text()
