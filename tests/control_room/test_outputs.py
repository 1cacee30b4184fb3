import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager

import pytest
from support.masters import AGE_S, EACH_MODE, FIRST_NAMED, HEARTBEAT, dnp3_master, iec104_master
from support.waiting import wait_until

from swingwatch.config.control_room import host_and_port

pytestmark = pytest.mark.slow


def ports(cluster):
    settings = cluster.context.config.gateway
    return [host_and_port(own.listen["gateway-0"])[1] for own in (settings.dnp3, settings.iec104)]


@contextmanager
def masters(cluster):
    dnp3, iec104 = ports(cluster)
    with dnp3_master(dnp3) as one, iec104_master(iec104, FIRST_NAMED + EACH_MODE) as other:
        for master in one, other:
            beats = set()
            wait_until(lambda m=master, b=beats: b.add(m.points()[HEARTBEAT]) or len(b) > 3)
        yield one, other


def test_stopping_the_coordinators_makes_every_point_invalid_in_time(cluster):
    pids = [cluster.pid(node.name) for node in cluster.context.config.with_role("coordinator")]
    with masters(cluster) as both:
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            unrecorded_end = (time.time() // 2 + 1) * 2
            wait_until(lambda: all(set(master.points()) == {None} for master in both))
            print(f"all were invalid {time.time() - unrecorded_end:.2f} s after the window's end")
            assert time.time() < unrecorded_end + 4
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        wait_until(lambda: all(master.points()[AGE_S] for master in both))


@pytest.mark.skipif(os.getuid() or not shutil.which("tshark"), reason="it needs root and TShark")
def test_tshark_decodes_the_traffic(cluster, tmp_path):
    dnp3, iec104 = ports(cluster)
    path, wanted = tmp_path / "ems.pcap", f"host 127.0.0.1 and (port {dnp3} or port {iec104})"
    with subprocess.Popen(["tshark", "-q", "-i", "lo", "-f", wanted, "-w", path]) as capture:
        try:
            wait_until(path.exists)
            with masters(cluster) as (master, _):
                master.read_class(1)
                time.sleep(1)  # for the capture to catch up
        finally:
            capture.terminate()
    named = "-d", f"tcp.port=={dnp3},dnp3", "-d", f"tcp.port=={iec104},iec60870_104"
    report = subprocess.check_output(["tshark", "-V", "-r", path, *named], text=True)
    assert "Malformed" not in report and "Status: Bad" not in report
    for words in ("32-Bit Analog Input", "Quality: Online", "Comm Fail", "M_ME_TF_1", "M_ME_NC_1"):
        assert words in report
    assert "32-Bit Analog Change Event with Time" in report
    assert "IV: Invalid" in report and "IV: Valid" in report
