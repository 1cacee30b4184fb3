import pytest

from drill.centres import place
from swingwatch.cluster.description import Simulated, configure
from swingwatch.cluster.local import describe_local
from swingwatch.cluster.site_needs import site_needs


def needs(sites, *, standbys=(), layout="lose-main", pmus=(1000, 200)):
    description = describe_local(Simulated(areas=2, standbys=bool(standbys)), "127.0.9", 1)
    place(description, layout)
    config = configure(description, None)
    for node, site, count in zip(config.with_role("area"), sites, pmus, strict=True):
        node.site, node.pmus = site, count
    for node, site in zip(config.with_role("standby"), standbys, strict=True):
        node.site = site
    return list(site_needs(config))[1:]


@pytest.mark.parametrize(
    ("standbys", "flows"), [((), ("35.0", "7.0")), (("backup", "main"), ("42.0", "42.0"))]
)
def test_a_centre_needs_one_copy_of_what_the_other_may_have_to_send(standbys, flows):
    """With standbys, a store also has room for both halves of the largest pair."""
    disk = f"for samples, and {'1,600' if standbys else '873'} GB for its stores."
    assert needs(["main", "backup"], standbys=standbys) == [
        "The site backup needs {} Mbit/s in and {} Mbit/s out ".format(*flows) + disk,
        "The site main needs {1} Mbit/s in and {0} Mbit/s out ".format(*flows) + disk,
    ]


def test_an_area_that_is_far_from_all_stores_sends_two_copies():
    field = "The site field needs 0.0 Mbit/s in and 84.0 Mbit/s out for samples."
    assert field in needs(["field"] * 2) and field in needs(["field"] * 2, layout="kill")


def test_areas_of_unknown_size_get_the_figure_for_one_pmu():
    assert needs(["main", "backup"], pmus=(0, 0))[0].startswith("2 areas give no `pmus`. Allow")
    assert not needs([""] * 2, layout="kill")
