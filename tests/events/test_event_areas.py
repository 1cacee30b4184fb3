from support.records import notice, record

from swingwatch.events.event import Totals
from swingwatch.events.sightings import sightings_in


def test_ly5_an_unconfirmed_event_names_every_area_that_reported_it():
    totals = Totals()
    for end, area, mhz in (100, 0, 40), (102, 19, 60), (104, 0, 40):
        totals.add(sightings_in(record(end, notice(amplitude=mhz, areas=[area], confirmed=False))))
    assert totals.as_event("100-1130", 100, confirmed=False).areas == [19, 0]
