from types import SimpleNamespace

from swingwatch.phasor.delivery import DeliveryMeter
from swingwatch.phasor.streams import StreamReader


def test_a_new_address_gets_a_moment_to_connect_before_it_counts_as_lost():
    meter = DeliveryMeter("second")
    assert [meter.is_connecting(now_s) for now_s in (100, 102, 104)] == [True, True, False]


def test_a_copy_that_was_just_added_is_not_listed_as_dead_until_it_has_had_time():
    reader = SimpleNamespace(_streams=[], meters={"one": DeliveryMeter("one")})
    StreamReader.deliveries(reader, 50)
    reader.meters["two"] = DeliveryMeter("two")
    listed = [StreamReader.deliveries(reader, now_s, ["one", "two"]) for now_s in (100, 104)]
    assert [[each.name for each in own] for own in listed] == [["one"], ["one", "two"]]
