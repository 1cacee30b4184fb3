"""One short visit to a PMU or concentrator, for its configuration and a second of its frames."""

import socket
import time
from collections.abc import Callable
from contextlib import suppress

from swingwatch.errors import UserError
from swingwatch.phasor.codec.components import leaves_a_choice
from swingwatch.phasor.codec.configuration import has_phasors, is_corrected
from swingwatch.phasor.codec.data import layout_of
from swingwatch.phasor.codec.framing import (
    LAST_FRAGMENT,
    ONLY_FRAGMENT,
    UNREAD_VERSION,
    Command,
    FrameError,
    FrameSplitter,
    Kind,
    encode_command,
    fragment_index,
    idcode_of,
    kind_of,
)
from swingwatch.phasor.codec.proposal import DRAFTED_FRAMES

ANSWER_S, CFG3_ANSWER_S = 10, 2
MAX_KEPT_FRAMES = 64


def probe(host: str, port: int, idcode: int) -> tuple[bytes, bytes]:
    """The configuration that an area would use, and data frames. It speaks only TCP."""
    try:
        with suppress(ConnectionResetError, BrokenPipeError):  # some close at a request for CFG-3
            return _visit(host, port, idcode, may_ask_cfg3=True)
        return _visit(host, port, idcode, may_ask_cfg3=False)
    except (OSError, FrameError, UnicodeError) as error:
        raise UserError(f"{host}:{port}: {getattr(error, 'strerror', None) or error}") from None


def _visit(host: str, port: int, idcode: int, may_ask_cfg3: bool) -> tuple[bytes, bytes]:
    splitter = FrameSplitter()

    def ask(
        command: Command, kind: Kind, is_all: Callable[[list[bytes]], bool], wait_s: float
    ) -> list[bytes]:
        link.sendall(encode_command(idcode, command, int(time.time())))
        found, until_s = list[bytes](), time.monotonic() + wait_s
        with suppress(TimeoutError):
            while not (found and is_all(found)) and (left_s := until_s - time.monotonic()) > 0:
                link.settimeout(left_s)
                if not (received := link.recv(1 << 16)):
                    raise ConnectionResetError(0, "it closed the connection: check its IDCODE")
                found += (frame for frame in splitter.feed(received) if kind_of(frame) == kind)
                if splitter.has_version_3:
                    raise FrameError(UNREAD_VERSION)
                del found[MAX_KEPT_FRAMES:]
        return found

    def is_whole(frames: list[bytes]) -> bool:
        return fragment_index(frames[-1]) in (ONLY_FRAGMENT, LAST_FRAGMENT)

    with socket.create_connection((host, port), ANSWER_S) as link:
        configuration = b"".join(ask(Command.SEND_CFG2, Kind.CFG2, is_whole, ANSWER_S / 2)[:1])
        idcode = idcode_of(configuration) if configuration else idcode
        cfg2 = layout_of(configuration).configuration if configuration else None
        is_plain = cfg2 and not any(leaves_a_choice(own.phasors) for own in cfg2.stations)
        if may_ask_cfg3 and not (cfg2 and is_plain and not has_phasors(cfg2)):
            parts = ask(Command.SEND_CFG3, Kind.CFG3, is_whole, CFG3_ANSWER_S if cfg2 else ANSWER_S)
            if parts and is_whole(parts):
                cfg3 = layout_of(b"".join(parts)).configuration
                if not (cfg2 and is_plain) or is_corrected(cfg2, cfg3):
                    configuration = b"".join(parts)
        if not configuration:
            raise FrameError(f"it sent no configuration for IDCODE {idcode}: give HOST:PORT/IDCODE")
        frames = ask(Command.START, Kind.DATA, lambda own: len(own) >= DRAFTED_FRAMES, ANSWER_S)
        with suppress(OSError):
            link.sendall(encode_command(idcode, Command.STOP, int(time.time())))
    size = layout_of(configuration).frame_bytes
    if not (frames := [frame for frame in frames if len(frame) == size]):
        raise FrameError("it sent its configuration, but no data over TCP: map a capture of it")
    return configuration, b"".join(frames)
