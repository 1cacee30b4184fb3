"""Who did what: one JSON object a line, in a file for each day, and to syslog if that is set."""

import getpass
import json
import logging
import os
import socket
import time
from collections import Counter, deque
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from swingwatch.config import ClusterConfig, NodeContext
from swingwatch.config.control_room import host_and_port
from swingwatch.system.files import give_to_owner, open_private
from swingwatch.system.side_threads import side_thread

log = logging.getLogger(__name__)

FOLDER = Path("logs", "security")
KEPT_FILES = 400  # NERC's CIP-007 asks for 90 days
MOST_A_MINUTE, MOST_FROM_STRANGERS = 1200, 60  # of one person's action. The rest are only counted
MOST_WAITING, LONGEST_DETAIL = 10_000, 300
SYSLOG_HEAD = "<86>swingwatch: "  # the facility authpriv, and the severity info
SYSLOG_S = RETRY_S = 2.0
REFUSED_WITHIN_S = 0.05
TLS_ALERT = b"\x15"


def _line(node: str, action: str, person: str | None, **details: object) -> str:
    """JSON escapes whatever in a name could pass for another line, or steer a terminal."""
    time_utc = datetime.now(UTC).isoformat(timespec="milliseconds")
    details = {k: v[:LONGEST_DETAIL] if isinstance(v, str) else v for k, v in details.items()}
    return json.dumps(
        {"time": time_utc, "node": node, "action": action, "person": person} | details
    )


def _to_file(context: NodeContext, line: str) -> None:
    (folder := context.root / FOLDER).mkdir(parents=True, exist_ok=True)
    if not (path := folder / f"{context.name}.{datetime.now(UTC):%F}.jsonl").exists():
        for old in sorted(folder.glob(f"{context.name}.*"))[:-KEPT_FILES]:
            old.unlink()
    with open(path, "ab", buffering=0, opener=open_private) as file:
        if (written := file.write(entry := f"{line}\n".encode())) < len(entry):
            file.truncate(file.tell() - written)
            raise OSError("there is no room for a whole entry")
        os.fsync(file)


def _to_syslog(context: NodeContext, line: str) -> None:
    """Python's own handler would neither time out nor say that it has failed."""
    if not (target := context.config.gateway.syslog):
        return
    scheme, _, address = target.partition("://")
    kind = socket.SOCK_STREAM if scheme == "tcp" else socket.SOCK_DGRAM
    found = socket.getaddrinfo(*host_and_port(address))[0] if address else None
    with socket.socket(found[0] if found else socket.AF_UNIX, kind) as connection:
        connection.settimeout(SYSLOG_S)
        connection.connect(found[-1] if found else target)
        connection.sendall(f"{SYSLOG_HEAD}{line}\n".encode())
        # Only a read tells of a refusal. Syslog itself never answers.
        connection.settimeout(REFUSED_WITHIN_S)
        with suppress(TimeoutError):
            if found and connection.recv(1) == TLS_ALERT:
                raise OSError("that port wants TLS")


WRITERS = {"its file": _to_file, "syslog": _to_syslog}


def note_command(root: Path, config: ClusterConfig, action: str, **details: object) -> None:
    """For a command that has changed the settings or the tokens. It goes by the login name."""
    try:
        login = os.environ.get("SUDO_USER") or getpass.getuser()
    except (KeyError, OSError):
        login = f"user {os.getuid()}"
    line = _line("command", action, f"{login}@{socket.gethostname()}", **details)
    for place, write in WRITERS.items():
        try:
            write(NodeContext(root, config, "command"), line)
        except (OSError, ValueError) as error:
            log.warning("the security log cannot be written to %s: %s", place, error)
    give_to_owner(root, [root / FOLDER.parent])


class SecurityLog:
    """A gateway's. Each place has a thread, so neither a disk nor syslog can hold up the other."""

    def __init__(self, context: NodeContext) -> None:
        self._context, self._minute, self._counts = context, 0, Counter[tuple[str, str | None]]()
        self._waiting = {place: deque[str]() for place in WRITERS}
        self._hand_over = {place: side_thread() for place in WRITERS}
        self.problems: dict[str, str] = dict.fromkeys(WRITERS, "")

    def note(self, action: str, person: str | None, **details: object) -> None:
        self.count_the_rest()
        self._counts[action, person] += 1
        if self._counts[action, person] <= _most(person):
            self._put(_line(self._context.name, action, person, **details))

    def count_the_rest(self) -> None:
        """Once a minute is over, says how many of its entries were left out."""
        if self._minute != (minute := int(time.monotonic() // 60)):
            for (action, person), count in self._counts.items():
                if (more := count - _most(person)) > 0:
                    self._put(_line(self._context.name, action, person, left_out=more))
            self._minute, self._counts = minute, Counter()

    def _put(self, line: str) -> None:
        for place, waiting in self._waiting.items():
            if len(waiting) < MOST_WAITING:  # or it has long been failing, and `problems` says so
                waiting.append(line)
                self._hand_over[place](partial(self._write_oldest, place))

    def _write_oldest(self, place: str) -> None:
        try:
            WRITERS[place](self._context, self._waiting[place][0])
        except (OSError, ValueError) as error:
            self.problems[place] = f"The security log cannot be written to {place}: {error}."
            time.sleep(RETRY_S)
            self._hand_over[place](partial(self._write_oldest, place))
        else:
            self._waiting[place].popleft()
            self.problems[place] = ""


def _most(person: str | None) -> int:
    return MOST_A_MINUTE if person else MOST_FROM_STRANGERS
