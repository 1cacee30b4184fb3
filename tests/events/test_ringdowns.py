"""One ringdown is one event, and it only shrinks."""

from support.records import mode, notice, record

from swingwatch.alarms.judge import alarm_events
from swingwatch.config import GatewaySettings
from swingwatch.events import find_events


def ringing(end, hz, mhz, *fits):
    return record(
        end, *fits, notice("oscillating", hz, mhz, confirmed_mhz=mhz, amplitude_mw=4 * mhz)
    )


def test_uw4_a_ringdown_does_not_grow_when_its_notices_end():
    fit = mode(0.86, 4, error=0.1, amplitude=51)
    records = [ringing(100 + 2 * n, 0.86, 32 * 0.65**n, fit) for n in range(6)]
    records += [record(end, fit) for end in range(112, 122, 2)]
    (event,) = find_events(records)
    assert (event.peak_mhz, event.peak_at) == (32, 100)
    sizes = [each.alarm.amplitude_mhz for each in alarm_events(records, GatewaySettings(), {})]
    assert sizes[0] == max(sizes) < 32


def test_vg4_a_faint_first_notice_does_not_stand_for_a_large_ringdown():
    fit = mode(0.86, 15, amplitude=53)
    (event,) = find_events([ringing(100, 0.86, 0.9), record(102, fit), record(104, fit)])
    assert (event.peak_mhz, event.peak_at) == (53, 102)


def test_uw14_a_slow_ringdowns_rough_first_notices_are_no_event_of_their_own():
    fit = mode(0.293, 7, amplitude=35)
    notices = (0.321, 3), (0.314, 22), (0.3026, 19), (0.299, 15), (0.294, 12)
    records = [ringing(98, 0.343, 3)]
    records += [ringing(100 + 2 * n, hz, mhz, fit) for n, (hz, mhz) in enumerate(notices)]
    (event,) = find_events(records)
    assert (event.kind, event.frequency_hz, event.peak_mw) == ("ringdown", 0.293, 88)


def test_uw14_a_neighbour_that_has_its_own_notices_stays_apart():
    fit, beside = mode(0.293, 7, amplitude=35), notice("oscillating", 0.34, 20)
    records = [ringing(end, 0.294, 20, fit, *[beside] * (end < 108)) for end in range(100, 114, 2)]
    assert len(find_events(records)) == 2
