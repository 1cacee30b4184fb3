"""Which events' samples a gateway asks the stores to keep."""

import pytest

from swingwatch.config import GatewaySettings, NamedMode
from swingwatch.events import Event
from swingwatch.gateway.history.retention import is_worth_holding


def event(**fields):
    return Event(**dict.fromkeys(Event.__struct_fields__) | {"series": "window"} | fields)


def test_ls3_a_poorly_damped_event_of_the_ambient_series_is_held():
    found = event(series="ambient", kind="poorly_damped", frequency_hz=0.3)
    assert is_worth_holding(found, GatewaySettings())


@pytest.mark.parametrize(("hz", "is_held"), [(0.3, True), (0.6, False)])
def test_uw28_a_ringdown_is_held_under_its_named_modes_own_limit(hz, is_held):
    named = NamedMode(name="North", from_hz=0.2, to_hz=0.4, alert_below_pct=10)
    found = event(kind="ringdown", frequency_hz=hz, damping_pct=6.4)
    assert is_worth_holding(found, GatewaySettings(modes=[named])) == is_held


@pytest.mark.parametrize(("most_pct", "is_held"), [(3.9, True), (6.0, False)])
def test_xk5_a_ringdown_that_has_fallen_is_held_by_its_range(most_pct, is_held):
    found = event(kind="ringdown", frequency_hz=0.3, damping_range_pct=(0, most_pct))
    assert is_worth_holding(found, GatewaySettings()) == is_held
