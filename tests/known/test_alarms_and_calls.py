"""Open bugs in what alarms say, and in how they call."""

import numpy as np
import pytest
from support.alarms import Shift
from support.archives import HOUR, table
from support.known import xfail_always
from support.records import mode, notice, withheld

import swingwatch
from swingwatch.alarms.alarm import alarm_event
from swingwatch.estimator.certify.notices import list_notices
from swingwatch.estimator.model import OSCILLATING, SUSTAINED, SWING, LocalFit
from swingwatch.estimator.report import LocalEstimates, encode_report
from swingwatch.gateway.alarms.receivers import Alertmanager, Post
from tests.alarms.test_sure_alarms import ROSTER
from tests.gateway.alarms.test_limits import farm  # noqa: F401


def labels_of(damping, route="desk"):
    shift = Shift()
    shift.windows(5, mode(damping=damping))
    post = Post([alarm_event("raised", shift.end, *shift.book.active())], 0)
    receiver = Alertmanager("http://127.0.0.1:9", None, route, lambda _: "", lambda _: None)
    return receiver.body_of(post, shift.end + 55)[0]["labels"]


@xfail_always(reason="NP6: all alerts have one name, so they wait in one group")
def test_np6_an_emergency_is_not_grouped_with_a_lower_alarm():
    assert labels_of(1)["alertname"] != labels_of(4)["alertname"]


@xfail_always(reason="NP8: a pair of Alertmanagers needs two routes, whose alerts differ")
def test_np8_both_members_of_a_pair_get_the_same_alert():
    assert labels_of(1, "first member") == labels_of(1, "second member")


@xfail_always(reason="NJ9: an alarm does not follow a swing whose frequency jumps")
def test_nj9_a_swing_that_is_read_a_little_higher_keeps_its_alarm():
    shift = Shift()
    shift.windows(20, notice("sustained", 0.43, 30))
    shift.acknowledge()
    said = shift.windows(40, notice("sustained", 0.47, 30))
    assert not [each for each in said if each.startswith(("cleared", "raised"))]


@xfail_always(reason="NJ28: a harmonic is told by its frequency alone")
def test_nj28_a_ringing_mode_is_no_harmonic_of_a_tone():
    shift, tone = Shift(), notice("sustained", 0.405, 30)
    shift.windows(30, tone)
    for mhz in 4 * 0.9 ** np.arange(8):
        shift.windows(1, tone, withheld(0.8, float(mhz), (1, 4)))
    assert not [alarm.text for alarm in shift.book.active() if alarm.harmonics_hz]


@xfail_always(reason="NJ46: areas that only call a swing `oscillating` give a new alarm its size")
def test_nj46_a_new_alarm_has_a_size_that_some_area_gives_at_its_kind():
    def report(kind, mhz, log_odds):
        row = (0.6, 0.05, mhz, np.nan, np.nan, 20, log_odds, 0, kind, np.nan, np.nan)
        return encode_report(LocalFit("quiet", swings=np.array([row], SWING)))

    reports = [report(SUSTAINED, 8, 5)] * 2 + [report(OSCILLATING, 24, np.nan)] * 2
    notices = list_notices(LocalEstimates.read(ROSTER, dict(enumerate(reports))), ROSTER, 1)
    (shift := Shift()).windows(1, *notices, hostile_budget=1)
    [alarm] = shift.book.active()
    assert alarm.amplitude_mhz < 9


@xfail_always(reason="NJ30: a terminal's alarm is raised only through the ledger")
async def test_nj30_a_terminals_limit_is_judged_without_the_ledger(farm):  # noqa: F811
    await farm.start(0)
    await farm.swing(1, 1)
    await farm.settled()
    farm.links[0].cut = True
    await farm.swing(20, 25)
    assert [each for each in farm.gateways[0].alarms.listed() if each.terminal]


@pytest.mark.slow
@xfail_always(reason="NW1: a swing is dated by its window's end, and not by its last sample")
def test_nw1_a_swing_is_not_dated_after_its_samples_have_stopped(tmp_path):
    rows = table(0, 90, swing_s=(20, 90))
    rows.iloc[60 * 30 : 88 * 30, 1:] = np.nan
    rows.to_parquet(path := tmp_path / "a.parquet")
    records = swingwatch.analyze(path).records
    assert not [r.window.end for r in records if r.notices and HOUR + 66 < r.window.end < HOUR + 88]
