from itertools import product

import msgspec

from bench.notices.cluster import fit_of
from swingwatch.estimator.model import SUSTAINED
from swingwatch.estimator.report import MAX_REPORT_BYTES, LocalEstimates, encode_report
from swingwatch.nodes.coordinator import LIMITS_BY_ROLE
from swingwatch.phasor import delivery
from swingwatch.protocol import messages
from swingwatch.protocol.messages import FromArea, Health, WindowClosed
from swingwatch.protocol.owed import MAX_OWED, Owed


def test_an_honest_areas_largest_message_does_not_get_it_dropped():
    """A stream catches up after 10 s while several tones swing, and names are not in ASCII."""
    report, name = bytes(MAX_REPORT_BYTES), "電"
    health = Health(
        problems=[name * messages.MAX_PROBLEM_CHARS] * messages.MAX_PROBLEMS,
        ailing=[(name * messages.MAX_NAME_CHARS, "spiking")] * messages.MAX_AILING,
        streams=[delivery.Delivery(name * delivery.MAX_NAME_CHARS, 9000, 50.0)]
        * messages.MAX_STREAMS,
    )
    late = [(1_800_000_000, report)] * messages.MAX_LATE_REPORTS
    said = WindowClosed(1_800_000_012, report, 1.0, 1.0, (1.0, 2.0), health, late)
    sent = msgspec.msgpack.encode(said)
    assert msgspec.msgpack.decode(sent, type=FromArea) == said
    assert len(sent) <= LIMITS_BY_ROLE["area"].message_bytes


def test_an_area_that_owes_all_it_can_keep_offers_it_in_turn_within_its_links_allowance():
    owed, ends = Owed(), range(1_800_000_000, 1_800_000_000 + MAX_OWED, 2)
    for end, is_first in product(ends, (True, False)):
        owed.add(end, is_first, encode_report(fit_of([(19, 30, SUSTAINED)] * 4)))
    offers = [owed.offer(ends[-1] + 10) for _ in range(21)]
    reports = {(end, is_first): report for each in offers for end, is_first, report in each.reports}
    assert len(reports) == MAX_OWED and owed.offer(ends[-1] + 10) == offers[0]
    assert LocalEstimates.read([0], {0: reports[ends[0], True]}).swings["hz"].sum() == 4 * 19
    assert len(msgspec.msgpack.encode(offers[0])) <= LIMITS_BY_ROLE["area"].bytes_per_s / 2
