import msgspec
import pytest

from bench.notices.cluster import fit_of
from swingwatch.estimator.model import SUSTAINED
from swingwatch.estimator.report import MAX_REPORT_BYTES, LocalEstimates, encode_report, shortened
from swingwatch.nodes.coordinator import LIMITS_BY_ROLE
from swingwatch.phasor import delivery
from swingwatch.protocol import messages
from swingwatch.protocol.messages import FromArea, Health, WindowClosed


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


@pytest.mark.parametrize(("swings", "fitting"), [(1, 180), (4, 165)])
def test_the_reports_that_an_area_keeps_fit_in_one_message(swings, fitting):
    report = shortened(encode_report(fit_of([(19, 30, SUSTAINED)] * swings)))
    assert LocalEstimates.read([0], {0: report}).swings["hz"].sum() == 19 * swings
    kept = [(1_800_000_000 + n, True, report) for n in range(messages.MAX_KEPT_REPORTS)]
    message = messages.handed_over(kept)
    assert message.reports == kept[-fitting:]
    assert len(msgspec.msgpack.encode(message)) <= LIMITS_BY_ROLE["area"].message_bytes
