"""Sites whose packets pass through a benchmark's own router, which can delay and drop them."""

import fcntl
import os
import struct
import subprocess

from drill import sandbox

_TUNSETIFF, _TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def open_tunnel(site: int, is_apart: bool = True) -> int:
    """Site N has the address N + 1. It is in the namespace `machine-N` if it `is_apart`."""
    tunnel, name = os.open("/dev/net/tun", os.O_RDWR), f"site{site}"
    fcntl.ioctl(tunnel, _TUNSETIFF, struct.pack("16sH", name.encode(), _TUN_WITHOUT_HEADER))
    inside = []
    if is_apart:
        _ip([], f"netns add machine-{site}", f"link set {name} netns machine-{site}")
        inside = ["-netns", f"machine-{site}"]
    address = f"address add {sandbox.SUBNET}.{site + 1}/24 dev {name}"
    _ip(inside, "link set lo up", address, f"link set {name} txqueuelen 20000 up")
    return tunnel


def _ip(options: list[str], *commands: str) -> None:
    subprocess.run(["ip", *options, "-batch", "-"], input="\n".join(commands).encode(), check=True)
