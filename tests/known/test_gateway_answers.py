"""Open bugs in what a gateway makes of its records."""

from support.known import xfail_always
from support.records import mode, notice, record

from swingwatch.events import find_events


@xfail_always(reason="VG7: first notices to either side of a ringdown make two events")
def test_vg7_first_notices_to_either_side_of_a_ringdown_make_one_event():
    def ringing(end, hz, mhz, *fits):
        return record(end, *fits, notice("oscillating", hz, mhz, confirmed_mhz=mhz))

    fit = mode(0.571, 5.8, amplitude=68)
    notices = (0.558, 40), (0.562, 35), (0.565, 20), (0.567, 12), (0.569, 9), (0.573, 6)
    records = [ringing(98, 0.598, 71)]
    records += [ringing(100 + 2 * n, hz, mhz, fit) for n, (hz, mhz) in enumerate(notices)]
    assert len(find_events(records)) == 1
