from swingwatch.phasor.delivery import DeliveryMeter


def test_a_new_address_gets_a_moment_to_connect_before_it_counts_as_lost():
    meter = DeliveryMeter("second")
    assert [meter.is_connecting(now_s) for now_s in (100, 102, 104)] == [True, True, False]
