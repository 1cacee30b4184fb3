"""Reports cross between releases while a cluster is upgraded."""

from dataclasses import replace

import numpy as np
import pytest

from swingwatch.estimator.certify.watched import describe_watch
from swingwatch.estimator.flows import Flow, SwingFlows, decode_flows, encode_flows
from swingwatch.estimator.model import SUSTAINED, SWING, LocalFit, Watch
from swingwatch.estimator.report import (
    REPORT,
    LocalEstimates,
    encode_report,
    flows_of,
    has_swing,
    shortened,
)
from swingwatch.record import Watched

OLD_SIZE = 335
FLOWS = [SwingFlows(0.7, (Flow("line", 3.0, False),))]
SWINGS = [(hz, 0.25, 8, 30, 20, 9, 0, np.nan, SUSTAINED, 1.5, 60 - hz) for hz in (0.75, 19)]
FIT = LocalFit("quiet", swings=np.array(SWINGS, SWING), flows=FLOWS, unwatched=7)


def test_a_fast_swing_keeps_its_figures_in_the_layout_of_the_last_release():
    report = encode_report(FIT)
    assert LocalEstimates.read([0], {0: report}).swings[0, :2].tobytes() == FIT.swings.tobytes()
    assert np.frombuffer(report, REPORT, 1)["swings"]["hz"].tolist() == [[0.75, 5.5, 0, 0]]
    assert report[OLD_SIZE : OLD_SIZE + 3] == b"\xc1\x07\x00"
    assert decode_flows(flows_of(report)) == FLOWS


def test_a_shortened_report_keeps_its_swings():
    report = shortened(encode_report(FIT))
    read = LocalEstimates.read([0], {0: report})
    assert len(report) < REPORT.itemsize and read.valid[0] and has_swing(report)
    assert read.swings[0, :2].tobytes() == FIT.swings.tobytes()
    assert np.isnan(read.watches).all() and read.unwatched[0] == 7


@pytest.mark.parametrize("count", [b"", b"\xc1\x07\x00"])
@pytest.mark.parametrize("flows", [[], FLOWS, FLOWS * 9])
def test_a_report_without_its_marks_is_malformed(count, flows):
    report = encode_report(FIT)[:OLD_SIZE] + count + encode_flows(flows)
    read = LocalEstimates.read([0], {0: report})
    assert read.malformed[0] and not read.swings["hz"].any() and flows_of(report) == b""


def test_what_is_watched_holds_of_every_area_that_is_not_named():
    usual = Watch(0.02, 29, 2, 2, np.nan)
    watches = [usual] * 5 + [
        usual._replace(mhz=3, voltage_pct=0.2),
        usual._replace(up_to_hz=4.8),
        usual._replace(mw=np.nan),
        usual._replace(from_hz=0.1),
    ]
    reports = {area: encode_report(replace(FIT, watch=own)) for area, own in enumerate(watches)}
    assert describe_watch(LocalEstimates.read(range(10), reports), range(10)) == Watched(
        from_hz=0.02, up_to_hz=29, least_mhz=3, least_mw=2, except_areas=[6, 7, 8]
    )
