"""Notices that this virtual machine has been resumed from a snapshot, where Linux shows that.

From Linux 7.0, the device VMClock has a counter that the hypervisor changes before a resumed
machine runs. journal/bugs/ad49-member-resumed-from-a-snapshot.md says what this leaves open.
"""

from contextlib import suppress
from pathlib import Path

DEVICE = Path("/dev/vmclock0")
_COUNTER = slice(104, 112)  # vm_generation_counter, in Linux's vmclock-abi.h


def resume_mark() -> bytes:
    """Changes at each resume. It is empty on a machine that has no such device."""
    with suppress(OSError), DEVICE.open("rb", buffering=0) as device:
        return device.read(_COUNTER.stop)[_COUNTER]
    return b""
