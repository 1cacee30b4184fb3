"""`up` outlasts its surroundings, and its folder speaks only for itself."""

import os
import shutil
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from signal import SIGKILL

import psutil
import pytest
from support.site import backdated, patiently, within
from support.waiting import PROGRAM_PATIENCE_S

from swingwatch.cluster.presence import holder
from swingwatch.estimator.area.ambient.history import History
from swingwatch.estimator.area.ambient.trace import newest_piece
from swingwatch.net.addresses import free_port
from swingwatch.net.certificates import first_expiry
from swingwatch.phasor.codec.framing import Command, encode_command

pytestmark = pytest.mark.slow

RECORDING = Path(__file__).parents[2] / "examples" / "ringdown.csv.gz"
AREA = '[[areas]]\nid = 0\nstreams = [{ host = "127.0.0.1", port = 9, idcode = 1 }]\n'
_AS_0_5_0 = """
import pathlib, sys
from swingwatch.config import load_config
certificates.certify_all(root := pathlib.Path(sys.argv[1]), load_config(root), renew=True)
"""
CTRL_S, CTRL_Q = b"\x13", b"\x11"


def test_op24_commands_on_a_restored_folder_fail_while_none_of_its_nodes_runs(site):
    backup, copy, out = (site.folder / name for name in ("backup", "copy", "a.c37"))
    site.up("--areas", 4)
    assert patiently(site.latest)
    site.must("status", "--dir", site.root, "--wait", PROGRAM_PATIENCE_S)
    site.must("backup", "--dir", site.root, "--to", backup, "--held-only")
    site.must("restore", backup, "--dir", copy, "--accept-loss")
    replay = ["replay", "--area", 0, "--from", 0, "--to", time.time(), "--out", out]
    commands = ["status", "--wait", 5], ["audit"], replay
    assert [words[0] for words in commands if site.command(*words, "--dir", copy)[0] == 0] == []
    (log := site.folder / "copy.out").touch()
    site.spawn("copy", "up", "--dir", copy, "--port", free_port())
    assert patiently(lambda: holder(copy, "coordinator-0")), log.read_text()
    site.must("status", "--dir", copy, "--wait", PROGRAM_PATIENCE_S)


def test_op24_a_plain_copy_of_a_running_folder_is_not_answered_for(site):
    site.up("--areas", 4)
    assert patiently(site.latest)
    shutil.copytree(site.root, copy := site.folder / "copy", ignore=shutil.ignore_patterns("data"))
    status, said = site.command("audit", "--dir", copy)
    assert status and "a copy of it" in said


def test_ss5_a_dead_node_is_restarted_while_the_terminal_is_held(site):
    keyboard, terminal = os.openpty()
    try:
        site.up("--areas", 4, stdin=terminal, stdout=terminal, stderr=terminal)
        assert patiently(site.latest)
        os.write(keyboard, CTRL_S)
        time.sleep(1)
        os.kill(killed := holder(site.root, "coordinator-0"), SIGKILL)
        assert patiently(lambda: holder(site.root, "coordinator-0") not in (None, killed))
    finally:
        os.write(keyboard, CTRL_Q)
        site.stop("up")
        os.close(terminal)
        os.close(keyboard)


def test_ss5_the_monitor_goes_on_when_the_disk_for_its_output_is_full(site):
    with Path("/dev/full").open("w") as full:
        site.up("--areas", 4, stdout=full)
    assert patiently(lambda: site.ended() or (site.latest() or {}).get("modes"))
    assert not within(5, site.ended), site.printed("up")[-300:]


def test_ss6_a_folder_that_is_two_years_old_works(site):
    options = "--dir", site.root, "--port", site.port, "--areas", 4, "--duration", 0
    site.must("up", *options, program=backdated(731))
    as_before = backdated(731)[2].split("from swingwatch.cli")[0] + _AS_0_5_0
    subprocess.run([sys.executable, "-c", as_before, site.root], check=True)
    assert first_expiry(site.root).timestamp() < time.time()
    site.up()
    assert patiently(site.latest), site.printed("up")[-300:]
    assert first_expiry(site.root).timestamp() > time.time() + 15 * 365 * 86400


def test_cl12_a_receiver_that_is_allowed_gets_frames(ip, site):
    ip("address add 10.8.0.1/32 dev lo")
    streams = site.folder / "site.toml"
    streams.write_text(f'{AREA}[gateway.c37]\nport = 4712\nallow = ["10.8.0.0/24"]\n')
    site.up("--streams", streams)

    def gets_frames():
        with suppress(OSError), socket.create_connection(("10.8.0.1", 4712), 2) as link:
            link.sendall(encode_command(1, Command.START))
            return link.recv(4096)

    assert patiently(gets_frames)
    assert patiently(lambda: all("0.0.0.0" in site.log(site.root, f"gateway-{n}") for n in "01"))
    other = "--dir", site.folder / "other", "--port", free_port(), "--duration", 0
    assert "another cluster serves" in site.command("up", "--streams", streams, *other)[1]


def test_ss5_the_monitor_outlasts_the_process_that_prints(site):
    site.up("--areas", 4)
    assert patiently(site.latest)
    children = psutil.Process(site.running["up"].pid).children()
    (display,) = [each for each in children if os.getpgid(each.pid) == os.getpgid(0)]
    display.kill()
    assert patiently(lambda: "the display ended" in site.printed("up"))
    shown = len(site.printed("up"))
    assert patiently(lambda: len(site.printed("up")) > shown) and not site.ended()


def test_op27_a_recording_gets_no_ambient_history_from_the_grid_that_ran_before(site):
    def pieces():
        path, newest = site.root / "data/area-0/ambient.trace", newest_piece(time.time())
        history = History(1200, path.read_bytes() if path.exists() else b"")
        return {number for number in history.numbers(newest) if number in history}

    site.up("--areas", 12)
    assert patiently(lambda: len(pieces()) >= 3)
    site.stop("up")
    of_the_other_grid = pieces()
    site.up("--play", RECORDING)
    assert patiently(lambda: pieces() - of_the_other_grid)
    assert min(of_the_other_grid) + 1 not in pieces()


def test_op35_a_busy_c37_port_is_named(ip, site):
    ip("address add 10.8.0.1/32 dev lo")
    (streams := site.folder / "site.toml").write_text(
        f'{AREA}[gateway.c37]\nallow = ["10.8.0.9"]\n'
    )
    with socket.create_server(("10.8.0.1", 4712)):
        status, said = site.command("up", "--streams", streams, "--dir", site.root, "--duration", 0)
    assert status and "port 4712: Address already in use" in said
