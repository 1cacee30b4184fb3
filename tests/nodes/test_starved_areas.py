"""Areas that get almost no processor time."""

import time

import pytest
from support.site import fetch, patiently, within
from support.starving import starved

pytestmark = pytest.mark.slow

AREAS = [f"area-{number}" for number in range(4)]
FORCING = 'events = [{ kind = "forced", at_s = 0, size_mhz = 40 }]\n'


def started(site, *options):
    site.up("--areas", len(AREAS), *options)
    assert patiently(lambda: (site.latest() or {}).get("contributing"))


def records(site, from_s=0, to_s=None):
    """In the ledger's order, so a window's highest version comes last."""
    path = f"windows?from={from_s:.0f}&to={to_s or time.time():.0f}&limit=500"
    return patiently(lambda: fetch(f"http://127.0.0.1:{site.port}/v1/{path}"))["records"]


def test_every_window_of_a_swing_has_its_notice_although_the_areas_are_starved(site):
    (site.folder / "forcing.toml").write_text(FORCING)
    started(site, "--scenario", site.folder / "forcing.toml")
    assert patiently(lambda: (site.latest() or {}).get("notices"))
    from_s = time.time()
    with starved(site, *AREAS, rivals=8):
        time.sleep(14)
    to_s = time.time()

    def lacking():
        standing = {each["window"]["end"]: each for each in records(site, from_s, to_s)}
        return [end for end, each in standing.items() if not each["notices"]]

    within(15, lambda: not lacking())  # a revision may still add them
    assert lacking() == []
