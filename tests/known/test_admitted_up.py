"""Open bugs that a whole cluster shows when it is starved, restarted or restored."""

import json
import shutil
import time
import urllib.request
from contextlib import ExitStack

import pytest
from support.known import xfail_always
from support.site import fetch, patiently, within
from support.starving import paused, starved

from bench.commands.slow_disks import slow_syncs
from swingwatch.arrays import DEADLINE_S

pytestmark = pytest.mark.slow

AREAS = [f"area-{number}" for number in range(4)]


def api(site, path):
    return fetch(f"http://127.0.0.1:{site.port}/v1/{path}")


def started(site, *options):
    site.up("--areas", len(AREAS), *options)
    assert patiently(lambda: (site.latest() or {}).get("contributing"))


def records(site, from_s=0, to_s=None):
    """In the ledger's order, so a window's highest version comes last."""
    path = f"windows?from={from_s:.0f}&to={to_s or time.time():.0f}&limit=500"
    return patiently(lambda: api(site, path))["records"]


@xfail_always(reason="AD5: a starved gateway says overdue after more than 4 s")
def test_ad5_a_starved_gateway_says_overdue_within_4_s(site):
    started(site)
    direct, ages_s = urllib.request.build_opener(urllib.request.ProxyHandler({})), []
    coordinators = (path.stem for path in site.root.glob("run/coordinator-*.lock"))
    with (
        direct.open(f"http://127.0.0.1:{site.port}/v1/stream", timeout=20) as stream,
        paused(site, *coordinators),
        starved(site, "gateway-0", rivals=8),
    ):
        give_up_s = time.monotonic() + 20
        while len(ages_s) < 5 and time.monotonic() < give_up_s:
            try:
                line = stream.readline()
            except TimeoutError:
                raise AssertionError("no word for 20 s") from None
            if b'"not_recorded"' in line:
                ages_s.append(
                    time.time() - json.loads(line.removeprefix(b"data:"))["window"]["end"]
                )
    assert ages_s and max(ages_s) <= DEADLINE_S, ages_s


@pytest.mark.skipif(not shutil.which("strace"), reason="strace makes the disks slow")
@xfail_always(reason="AD6: slow ledger disks miss windows")
def test_ad6_no_window_is_missed_on_slow_disks(site):
    """A sync takes 0.5 s on a disk of 20 IOPS, and here twice that, as other work shares it."""
    started(site)
    with ExitStack() as disks:
        for path in site.root.glob("data/ledger-*.pid"):
            disks.enter_context(slow_syncs(int(path.read_text()), 1.0))
        from_s = time.time()
        time.sleep(20)
    to_s = time.time()
    within(15, lambda: (site.latest() or {}).get("contributing"))
    reasons = [each["reason"] for each in records(site, from_s, to_s) if each["version"] == 1]
    assert reasons and "missed_deadline" not in reasons, reasons


@xfail_always(reason="AD59: frames that come while an area's service restarts are never stored")
def test_ad59_a_restart_of_the_service_leaves_no_gap_in_its_samples(site):
    def ranges_past(time_s):
        ranges = (api(site, "areas/1/acknowledged") or {}).get("ranges")
        return ranges and ranges[-1][1] > time_s and ranges

    started(site)
    before = patiently(lambda: ranges_past(0))
    site.stop("up")
    site.up("--areas", len(AREAS))
    restarted_s = time.time()
    after = patiently(lambda: ranges_past(restarted_s + 8))
    assert len(after) == len(before), after
