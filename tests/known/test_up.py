"""Open bugs of `up`, which runs a cluster on one server."""

import os
import resource
import socket
import time
from pathlib import Path
from signal import SIGKILL

import pytest
from support.known import xfail_live
from support.site import backdated, within

from swingwatch.cluster.presence import holder
from swingwatch.estimator.area.ambient.history import History
from swingwatch.estimator.area.ambient.trace import newest_piece
from swingwatch.phasor.codec.framing import Command, encode_command

pytestmark = pytest.mark.slow

RECORDING = Path(__file__).parents[2] / "examples" / "ringdown.csv.gz"
AREA = '[[areas]]\nid = 0\nstreams = [{ host = "127.0.0.1", port = 9, idcode = 1 }]\n'
CTRL_S, CTRL_Q = b"\x13", b"\x11"


@xfail_live(reason="OP27: the ambient history of another grid is kept")
def test_op27_a_recording_gets_no_ambient_history_from_the_grid_that_ran_before(site):
    def pieces():
        path, newest = site.root / "data/area-0/ambient.trace", newest_piece(time.time())
        history = History(1200, path.read_bytes() if path.exists() else b"")
        return {number for number in history.numbers(newest) if number in history}

    site.up("--areas", 12)
    assert within(90, lambda: len(pieces()) >= 3)
    site.stop("up")
    of_the_other_grid = pieces()
    site.up("--play", RECORDING)
    assert within(60, lambda: pieces() - of_the_other_grid)
    assert min(of_the_other_grid) + 1 not in pieces()


@xfail_live(reason="OP24: the original cluster answers for a restored folder")
def test_op24_commands_on_a_restored_folder_fail_while_none_of_its_nodes_runs(site):
    backup, copy, out = (site.folder / name for name in ("backup", "copy", "a.c37"))
    site.up("--areas", 4)
    assert within(60, site.latest)
    site.must("status", "--dir", site.root, "--wait", 60)
    site.must("backup", "--dir", site.root, "--to", backup, "--held-only")
    site.must("restore", backup, "--dir", copy, "--accept-loss")
    replay = ["replay", "--area", 0, "--from", 0, "--to", time.time(), "--out", out]
    commands = ["status", "--wait", 5], ["audit"], replay
    assert [words[0] for words in commands if site.command(*words, "--dir", copy)[0] == 0] == []


@xfail_live(reason="SS5: a held terminal stops the restarts")
def test_ss5_a_dead_node_is_restarted_while_the_terminal_is_held(site):
    keyboard, terminal = os.openpty()
    try:
        site.up("--areas", 4, stdin=terminal, stdout=terminal, stderr=terminal)
        assert within(60, site.latest)
        os.write(keyboard, CTRL_S)
        time.sleep(1)
        os.kill(killed := holder(site.root, "coordinator-0"), SIGKILL)
        assert within(15, lambda: holder(site.root, "coordinator-0") not in (None, killed))
    finally:
        os.write(keyboard, CTRL_Q)
        site.stop("up")
        os.close(terminal)
        os.close(keyboard)


@xfail_live(reason="SS5: output that cannot be written stops the monitor")
def test_ss5_the_monitor_goes_on_when_the_disk_for_its_output_is_full(site):
    with Path("/dev/full").open("w") as full:
        site.up("--areas", 4, stdout=full)
    within(90, lambda: site.ended() or (site.latest() or {}).get("modes"))
    assert not within(5, site.ended), site.printed("up")[-300:]


def works_or_stops(site):
    """A refusal that ends `up` is right too."""
    return within(30, lambda: site.latest() or site.ended())


@xfail_live(reason="SS6: the certificates of up expire without a word")
def test_ss6_a_folder_that_is_two_years_old_works_or_says_why_not(site):
    options = "--dir", site.root, "--port", site.port, "--areas", 4, "--duration", 0
    site.must("up", *options, program=backdated(731))
    site.up()
    works_or_stops(site)
    assert site.latest() or "expired" in site.printed("up"), site.printed("up")[-300:]


@xfail_live(reason="SS11: some characters in the path stop etcd silently")
@pytest.mark.parametrize("name", ["Portland, OR", "100%full"], ids=["comma", "percent"])
def test_ss11_any_folder_works_or_is_refused(site, name):
    site.root = site.folder / name / "cluster"
    site.up("--areas", 4)
    assert works_or_stops(site), site.printed("up")[-300:]


@xfail_live(reason="SS11: a # in the path makes etcd write to another file")
def test_ss11_nothing_is_written_outside_the_folder(site):
    (other := site.folder / "site").write_text("another program's file\n")
    site.root = site.folder / "site#2"
    site.up("--areas", 4)
    assert works_or_stops(site)
    time.sleep(1)
    assert other.stat().st_size == len("another program's file\n")


@xfail_live(reason="SS11: a cap on the address space stops etcd silently")
def test_ss11_a_cap_of_8_gib_on_the_address_space_works_or_is_refused(site):
    site.up("--areas", 4, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, [8 << 30] * 2))
    assert works_or_stops(site), site.printed("up")[-300:]


@xfail_live(reason="SS12: a setting of inf leaves a folder that no command opens")
def test_ss12_a_setting_can_be_taken_back(site):
    streams = site.folder / "site.toml"
    up = "up", "--streams", streams, "--dir", site.root, "--port", site.port, "--duration", 0
    streams.write_text(f"{AREA}[gateway]\nlarge_swing_mw = inf\n")
    site.command(*up)  # it may refuse
    streams.write_text(AREA)
    status, said = site.command(*up)
    assert status == 0, said


@xfail_live(reason="CL12: on one server, the C37.118 output listens only on loopback")
def test_cl12_a_receiver_that_is_allowed_gets_frames_or_the_setting_is_refused(ip, site):
    ip("address add 10.8.0.1/32 dev lo")
    streams = site.folder / "site.toml"
    streams.write_text(f'{AREA}[gateway.c37]\nport = 4712\nallow = ["10.8.0.0/24"]\n')
    site.up("--streams", streams)
    assert works_or_stops(site)
    if not site.ended():
        with socket.socket() as link:
            link.settimeout(5)
            assert link.connect_ex(("10.8.0.1", 4712)) == 0
            link.sendall(encode_command(1, Command.START))
            assert link.recv(4096)
