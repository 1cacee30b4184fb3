"""Which of a capture's senders make one stream, and whose configuration decodes its frames."""

import marshal
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import groupby

from swingwatch.phasor.codec.framing import Kind, body_of, idcode_of, kind_of

Arrivals = Iterable[tuple[str, list[bytes]]]
Device = tuple[str, int]  # an address and an IDCODE


def by_stream(arrivals: Arrivals) -> Arrivals:
    """A port that sends both a configuration and data is a stream of its own.

    A device may also send its configuration by TCP and its data by UDP. So data from the other
    ports of an address borrows a configuration, if all that might lend one agree. Only the whole
    capture shows which is which, so the frames wait in a temporary file.
    """
    with_data: dict[Device, set[str]] = defaultdict(set)
    configured: dict[Device, dict[str, dict[int, bytes]]] = defaultdict(dict)
    count = 0
    with tempfile.TemporaryFile() as spool:
        for sender, device, kind, frames in _runs(arrivals):
            if kind == Kind.DATA:
                with_data[device].add(sender)
            else:
                configured[device].setdefault(sender, {}).setdefault(kind, body_of(frames[0]))
            marshal.dump((sender, device, kind, frames), spool)
            count += 1
        lenders = {device: _lenders(configured[device], own) for device, own in with_data.items()}
        spool.seek(0)
        for sender, device, kind, frames in (marshal.load(spool) for _ in range(count)):
            if sender in configured[device] and sender in with_data[device]:
                yield sender, frames
            elif kind == Kind.DATA:
                yield device[0], frames
            if kind != Kind.DATA and sender in lenders.get(device, ()):
                yield device[0], frames


def _runs(arrivals: Arrivals) -> Iterator[tuple[str, Device, int, list[bytes]]]:
    for sender, frames in arrivals:
        for (idcode, kind), own in groupby(frames, lambda f: (idcode_of(f), int(kind_of(f)))):
            if kind in (Kind.DATA, Kind.CFG2, Kind.CFG3):
                yield sender, (sender.partition(":")[0], idcode), kind, list(own)


def _lenders(configured: dict[str, dict[int, bytes]], with_data: set[str]) -> set[str]:
    lenders = (configured.keys() - with_data) or set(configured)
    forms = {form for sender in lenders for form in configured[sender].items()}
    is_agreed = len(forms) == len({kind for kind, _ in forms})
    return lenders if is_agreed and with_data - configured.keys() else set()
