"""Has an old release write a folder, and checks that this one serves the same from it.

`write` runs the old `up` on the `forced` scenario, notes what its gateway serves, and packs the
folder without its keys. `check` unpacks it, and runs this release's ledger, stores and gateway.
From 0.9.0, an operator also works at the desk, and `--study` packs a study of the same samples.
"""

import argparse
import fcntl
import hashlib
import json
import math
import os
import subprocess
import tarfile
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from drill import SWINGWATCH
from swingwatch.arrays import WINDOW_S
from swingwatch.cluster.certificates import certify_all
from swingwatch.config import CONFIG_FILE, load_config, save_config
from swingwatch.errors import UserError
from swingwatch.net.addresses import free_port
from swingwatch.signals.swing import same_swing

SERVED_FILE = "served.json"
LEFT_OUT = ("authority", "certificates", "logs", "run")
FOR_EVER_S = 10**9  # so that the samples are still there whenever the folder is opened
PATIENCE_S = 60
DESK_AT_S = 100  # while the forced swing's alarm is up
TERMINAL = {"area": 0, "terminal": "SIM 0.0/I1 TO 1"}
DESK_SETTINGS = {
    "guides": [TERMINAL | {"text": "Cut the line's flow.", "contact": "Ext. 2211"}],
    "limits": [TERMINAL | {"from_hz": 0.2, "to_hz": 2.0, "alert": 1.0}],
}
SHIFT_PARTS = ("deeds", "shelved_bands", "false_share")
STUDY_VIEWS = ("--windows", "--events", "--alarms")
CREATE = (
    "import pathlib, sys; from swingwatch.cluster.local import create_local; "
    "create_local(pathlib.Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]))"
)
PRINT_SCENARIO = (
    "from importlib.resources import files; "
    "print(files('swingwatch.simulator').joinpath('scenarios/forced.toml').read_text())"
)


class Served(msgspec.Struct):
    span: str  # of the records, as a query
    records: list[str]  # the SHA-256 of each
    frames: dict[str, str]  # the SHA-256 of each acknowledged span, by the request for it
    events: list[dict[str, Any]]
    alarms: list[dict[str, Any]]
    tone: str = "forced"  # the kind of the forced swing, which needs travelling phases from 0.8.0
    shift: dict[str, Any] = {}  # its SHIFT_PARTS


class _Page(msgspec.Struct):
    records: list[msgspec.Raw]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("action", choices=["write", "check"])
    add("archive", type=Path, help="a .tar.xz file")
    add("--old", metavar="PYTHON", help="to write: the old installation's bin/python")
    add("--backup", type=Path, help="to write: also pack the old release's backup in this file")
    add("--study", type=Path, help="to write: also pack the old release's study in this file")
    add("--areas", type=int, default=4)
    add("--sensors", type=int, default=2, help="in each area, on average")
    add("--seconds", type=float, default=160, help="the forced swing lasts from 40 to 130 s")
    add("--port", type=int, default=free_port())


def run(options: argparse.Namespace) -> int:
    with tempfile.TemporaryDirectory(prefix="swingwatch-") as scratch:
        if options.action == "write":
            served, faults = _write(Path(scratch), options), []
        else:
            served = unpack(options.archive, Path(scratch), options.port)
            with serving(Path(scratch)) as url:
                faults = list(differences(served, url))
    print(
        f"{len(served.records)} records, {len(served.frames)} spans of frames, "
        f"{len(served.events)} events and {len(served.alarms)} changes of alarms",
        *faults,
        sep="\n",
    )
    return bool(faults)


def _write(scratch: Path, options: argparse.Namespace) -> Served:
    if not options.old:
        raise UserError("`write` needs --old")
    root, scenario = scratch / "cluster", scratch / "forced.toml"
    forced = _printed([options.old, "-c", PRINT_SCENARIO])
    scenario.write_text(forced.replace("[grid]", f"[grid]\nsensors_per_area = {options.sensors}"))
    root.mkdir()
    subprocess.run(
        [options.old, "-c", CREATE, root, str(options.areas), str(options.port)], check=True
    )
    config = json.loads((root / CONFIG_FILE).read_text())
    config["archive"]["retention_s"] = FOR_EVER_S
    if has_desk := "guides" in config["gateway"]:
        config["gateway"] |= DESK_SETTINGS
    (root / CONFIG_FILE).write_text(json.dumps(config))
    program, url = [options.old, "-m", "swingwatch"], f"http://127.0.0.1:{options.port}"
    old = partial(_printed, program)
    with _running([*program, "up", f"--dir={root}", f"--scenario={scenario}"]):
        time.sleep(min(DESK_AT_S, options.seconds))
        if has_desk:
            _work_at_the_desk(old, root, url)
        time.sleep(max(0, options.seconds - DESK_AT_S))
        served = _note(url, options.areas)
        if options.backup:
            old("backup", f"--dir={root}", f"--to={scratch / 'backup'}")
            _pack(scratch / "backup", served, options.backup)
        if options.study:
            (recordings := scratch / "recordings").mkdir()
            for number, request in enumerate(served.frames):
                (recordings / f"{number}.c37").write_bytes(_get(url + request))
    _pack(root, served, options.archive)
    if options.study:
        old("analyze", str(recordings), f"--out={scratch / 'study'}")
        _pack(scratch / "study", _views(old, scratch / "study"), options.study)
    return served


def _work_at_the_desk(old: Callable[..., str], root: Path, url: str) -> None:
    token = old("token", "add", "desk-1", "--role=operator", f"--dir={root}").strip()
    desk = partial(old, "desk", SWINGWATCH_TOKEN=token)
    alarms = json.loads(_get(f"{url}/v1/alarms"))["alarms"]
    seen = next(each for each in alarms if each["kind"] in ("forced", "sustained"))
    alarm, takes_count = seen["id"], "--escalations" in desk("acknowledge", "--help")
    count = [f"--escalations={seen['escalations']}"] * takes_count
    event = _listed(url, f"events?from=0&to={int(time.time())}")[0]["id"]
    for deed in (
        ["acknowledge", alarm, "--reason=Phoned the plant", *count],
        ["note", alarm, "Unit 4 is off", "--verdict=real", "--cause=A governor"],
        ["note", event, "A line tripped"],
        ["shelve", "--band", "3.1", "3.2", "--reason=Under repair"],
    ):
        desk(*deed, f"--url={url}")


def _views(swingwatch: Callable[..., str], study: Path) -> dict[str, list[Any]]:
    printed = {view: swingwatch("analyze", str(study), view, "--json") for view in STUDY_VIEWS}
    return {view: list(map(json.loads, lines.splitlines())) for view, lines in printed.items()}


def study_differences(study: Path, views: dict[str, list[Any]]) -> list[str]:
    """The views that this release does not print as the old one did. New fields are no matter."""
    now = _views(partial(_printed, list(SWINGWATCH)), study)
    return [view for view in views if not _is_within(views[view], now[view])]


def _pack(folder: Path, served: object, target: Path) -> None:
    (folder / SERVED_FILE).write_bytes(msgspec.json.encode(served))
    with tarfile.open(target, "w:xz", preset=9) as archive:
        # Like files go together, so that the three copies of each take the room of one.
        for path in sorted(folder.rglob("*"), key=lambda path: path.name):
            inside = path.relative_to(folder)
            if path.is_file() and set(LEFT_OUT).isdisjoint(inside.parts) and path.suffix != ".tmp":
                archive.add(path, inside)


def _note(url: str, areas: int) -> Served:
    span = f"from=0&to={int(time.time()) - 4}"
    requests = [
        f"/v1/areas/{area}/samples?from={from_s}&to={to_s}&format=c37"
        for area in range(areas)
        for from_s, to_s in json.loads(_get(f"{url}/v1/areas/{area}/acknowledged"))["ranges"]
    ]
    routes = json.loads(_get(f"{url}/openapi.json"))["paths"]
    events = _listed(url, f"events?{span}") if "/v1/events" in routes else []
    kinds = {event["kind"] for event in events}
    return Served(
        span,
        _records(url, span),
        {request: _digest(_get(url + request)) for request in requests},
        events,
        _listed(url, "alarms/log"),
        "sustained" if "sustained" in kinds and "forced" not in kinds else "forced",
        _shift(url, span) if "/v1/shift" in routes else {},
    )


def unpack(archive: Path, root: Path, port: int) -> Served:
    served = extract(archive, root)
    make_runnable(root, port)
    return served


def extract(archive: Path, folder: Path) -> Served:
    with tarfile.open(archive) as files:
        files.extractall(folder, filter="data")
    served = msgspec.json.decode((folder / SERVED_FILE).read_bytes(), type=Served)
    (folder / SERVED_FILE).unlink()
    return served


def make_runnable(root: Path, port: int) -> None:
    """Makes the keys that were not packed."""
    config = load_config(root)
    config.with_role("gateway")[0].port = port
    save_config(root, config)
    certify_all(root, config)


@contextmanager
def serving(root: Path) -> Iterator[str]:
    """With no coordinator, which would first record every window since the folder was written."""
    config = load_config(root)
    gateway = config.with_role("gateway")[0]
    with ExitStack() as nodes:
        # etcd's disks name its addresses, so copies of one folder take turns, whatever TMPDIR is.
        lock = Path("/tmp", f"swingwatch-{config.with_role('ledger')[0].host}.lock")
        fcntl.flock(nodes.enter_context(lock.open("a")), fcntl.LOCK_EX)
        for node in (*config.with_role("ledger"), *config.with_role("store"), gateway):
            nodes.enter_context(_running([*SWINGWATCH, "node", f"--dir={root}", node.name]))
        yield f"http://{gateway.host}:{gateway.port}"


def differences(served: Served, url: str) -> Iterator[str]:
    """New fields are no difference, and nor are later records, events and alarms."""
    if lost := set(served.records) - set(_records(url, served.span)):
        yield f"{len(lost)} records are missing or altered"
    for request, digest in served.frames.items():
        if _digest(_get(url + request)) != digest:
            yield f"{request} gives other bytes"
    events = _listed(url, f"events?{served.span}")
    for old in served.events:
        if old["kind"] != "oscillating" and not any(_is_the_same(old, new) for new in events):
            yield f"no event is like {old}"
    if not any(event["kind"] == served.tone for event in events):
        yield "the forced swing is no event"
    alarms = _listed(url, "alarms/log")
    for old in served.alarms:
        if not any(_is_within(old, new) for new in alarms):
            yield f"the alarms' log lacks {old}"
    if served.shift and not _is_within(served.shift, shift := _shift(url, served.span)):
        yield f"the shift log has become {shift}"


def _is_the_same(old: dict[str, Any], new: dict[str, Any]) -> bool:
    """Events are worked out afresh from the records, so their edges may move."""
    lasts_then = new["start"] - WINDOW_S <= old["peak_at"] <= (new["end"] or math.inf) + WINDOW_S
    is_alike = new["kind"] == old["kind"] and same_swing(new["frequency_hz"], old["frequency_hz"])
    return bool(lasts_then and is_alike)


def _is_within(old: object, new: object) -> bool:
    if isinstance(old, dict) and isinstance(new, dict):
        return all(key in new and _is_within(value, new[key]) for key, value in old.items())
    if isinstance(old, list) and isinstance(new, list):
        return len(old) == len(new) and all(map(_is_within, old, new))
    return old == new


def _records(url: str, span: str) -> list[str]:
    pages = (_get(f"{url}/v1/windows?{span}&limit=500&series={s}") for s in ("window", "ambient"))
    bodies = (body for page in pages for body in msgspec.json.decode(page, type=_Page).records)
    return [_digest(bytes(body)) for body in bodies]


def _shift(url: str, span: str) -> dict[str, Any]:
    shift = json.loads(_get(f"{url}/v1/shift?{span}"))
    return {part: shift[part] for part in SHIFT_PARTS}


def _listed(url: str, request: str) -> list[dict[str, Any]]:
    listed: list[dict[str, Any]] = json.loads(_get(f"{url}/v1/{request}"))["events"]
    return listed


def _digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def _get(url: str) -> bytes:
    """Waits for nodes that are still starting."""
    give_up_s = time.monotonic() + PATIENCE_S
    while time.monotonic() < give_up_s:
        with suppress(OSError), urllib.request.urlopen(url, timeout=PATIENCE_S) as response:
            return bytes(response.read())
        time.sleep(0.2)
    raise UserError(f"no answer from {url}")


def _printed(program: list[str], *arguments: str, **variables: str) -> str:
    return subprocess.check_output([*program, *arguments], env=os.environ | variables, text=True)


@contextmanager
def _running(command: list[str]) -> Iterator[None]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()
