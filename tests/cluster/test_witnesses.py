"""No PMU is two witnesses, and no unmarked host feeds more areas than may lie."""

import random
from collections import Counter

import msgspec
import pytest

from swingwatch.cluster.description import OneServer
from swingwatch.cluster.local import lay_out_server
from swingwatch.cluster.placement import voice_warning
from swingwatch.errors import UserError


def stream(host, idcode, **more):
    return {"host": host, "port": 4712, "idcode": idcode} | more


def laid_out(*areas, **settings):
    listed = [{"id": number, "streams": own} for number, own in enumerate(areas)]
    return lay_out_server(msgspec.convert({"areas": listed} | settings, OneServer), None, None)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (stream("127.0.0.1", 7), stream("127.0.0.2", 7)),
        (stream("127.0.0.1", 7), stream("127.0.0.1", 7, port=4713)),
        (stream("127.0.0.1", 7), stream("127.0.0.2", 100, stations=[7])),
        (stream("127.0.0.1", 9, stations=["Ash"]), stream("127.0.0.2", 100, stations=["ASH"])),
    ],
)
def test_js16_a_repeated_pmu_must_be_explained(first, second):
    with pytest.raises(UserError, match="both have a PMU"):
        laid_out([first], [second])
    assert laid_out([first], [second | {"distinct": True}])
    assert laid_out([first, second])


def test_ad30_a_concentrator_that_feeds_most_areas_must_be_marked():
    areas = [[stream("127.0.0.1", 1, stations=[f"S{n}"])] for n in range(12)]
    with pytest.raises(UserError, match=r"127\.0\.0\.1 feeds 12 areas, and only 1 may lie"):
        laid_out(*areas)
    assert laid_out(*areas, trusted_sources=["127.0.0.1"]).trusted_sources == ["127.0.0.1"]
    assert laid_out(*areas[:9]).hostile_budget == 0  # which already says that all is trusted
    with pytest.raises(UserError, match="host of no stream"):
        laid_out(*areas, trusted_sources=["127.0.0.9"])


def test_a_second_address_or_another_name_of_a_host_counts_too():
    areas = [[stream(f"127.0.0.{n}", n)] for n in range(1, 5)]
    areas[1][0]["also"] = [{"host": "localhost"}]
    with pytest.raises(UserError, match="feeds 2 areas"):
        laid_out(*areas, hostile_budget=1)


def test_no_accepted_description_has_an_unmarked_source_over_the_budget():
    chance, outcomes = random.Random(0), Counter()
    for _ in range(200):
        hosts = [f"127.0.0.{chance.randint(1, 9)}" for _ in range(10)]
        marked = chance.sample(sorted(set(hosts)), 2)
        large = {host for host, fed in Counter(hosts).items() if fed > 2}
        areas = ([stream(host, n)] for n, host in enumerate(hosts))
        try:
            config = laid_out(*areas, hostile_budget=2, trusted_sources=marked)
        except UserError:
            assert large - set(marked)
            outcomes["refused"] += 1
        else:
            assert set(config.trusted_sources) == large <= set(marked)
            outcomes["accepted"] += 1
    assert min(outcomes["refused"], outcomes["accepted"]) > 20


def test_every_machine_that_runs_more_areas_than_may_lie_is_warned_of():
    config = laid_out(*([stream(f"127.0.1.{n}", n)] for n in range(1, 11)))
    machines = ["north"] * 5 + ["south"] * 4 + ["east"]
    for area, machine in zip(config.with_role("area"), machines, strict=True):
        area.machine = machine
    warning = voice_warning(config)
    assert warning.startswith("north can speak for 5") and warning.endswith("holds for south")


def test_a_machine_that_runs_more_areas_than_may_lie_is_named_as_trusted():
    config = laid_out(*([stream(f"127.0.1.{n}", n)] for n in range(1, 11)))
    areas = config.with_role("area")
    assert config.trusted_hosts() == [areas[0].host]
    assert "can speak for 10 areas" in voice_warning(config)
    for area in areas:
        area.machine = area.host = f"machine{area.number}"
    assert not config.trusted_hosts() and not voice_warning(config)
