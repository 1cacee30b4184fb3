"""Open bugs of `up`, which runs a cluster on one server."""

import resource
import time

import pytest
from support.known import xfail_live
from support.site import within

pytestmark = pytest.mark.slow


def works_or_stops(site):
    """A refusal that ends `up` is right too."""
    return within(30, lambda: site.latest() or site.ended())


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
