"""One scripted day: its events, its alarms and its report must all tell what happened."""

from typing import NamedTuple

import pytest
from support.records import mode, notice

from swingwatch.events.words import moment
from tests.events.test_one_event_each import forcing
from tests.gateway.history.test_survey import report_rows, surveyed  # noqa: F401


class Truth(NamedTuple):
    kind: str
    hz: float
    mhz: float
    pct: float | None = None
    source: int | None = None
    level: str | None = None

    def windows(self):
        if self.source is not None:
            return [forcing(self.source, self.hz, self.mhz)] * 30
        kind = "oscillating" if self.kind == "ringdown" else self.kind
        fit = mode(self.hz, self.pct, 0.1, self.mhz)
        return [[fit, notice(kind, self.hz, self.mhz * 0.9**n)] for n in range(12)]


def play(rig, truth):
    """Returns it with the ends of its first and last window."""
    start = rig.end + 2
    for entries in truth.windows():
        rig.publish(*entries)
    end = rig.end
    rig.publish(count=60)
    return truth, start, end


@pytest.mark.slow
async def test_the_events_the_alarms_and_the_report_agree_with_the_truth(surveyed):  # noqa: F811
    rig = surveyed
    day = [
        play(rig, Truth("ringdown", 0.41, 12, pct=7)),
        play(rig, Truth("forced", 0.72, 30, source=2, level="emergency")),
        play(rig, Truth("poorly_damped", 0.41, 40, pct=2.5, level="emergency")),
        play(rig, Truth("ringdown", 0.41, 15, pct=7)),
    ]
    stop = rig.end + 2, rig.end + 7202
    rig.end += 7200
    rig.publish(reason="missed_deadline", missed_from=stop[0])
    rig.publish(count=60)
    day.append(play(rig, Truth("forced", 1.3, 8, source=1, level="alert")))
    rows = await report_rows(rig)

    answer = (await rig.get("/v1/events")).json
    assert answer["lacking"] == [[*stop]]
    assert f"Nothing is known from {moment(stop[0])} to {moment(stop[1])}" in rows
    assert "0.41 Hz | ringdowns | 0.410 | 7.0 | 2.5" in rows
    events = sorted(answer["events"], key=lambda each: each["start"])
    events = [each for each in events if each["start"] >= day[0][1]]
    entries = (await rig.get("/v1/alarms/log")).json["events"]
    for event, (truth, start, end) in zip(events, day, strict=True):
        sources = [truth.source] * (truth.source is not None)
        fields = "kind", "frequency_hz", "peak_mhz", "damping_pct", "source_areas", "start", "end"
        assert [event[name] for name in fields] == [*truth[:4], sources, start, end]
        damping = f"{truth.pct:.1f}%" if truth.pct else f"not measured | area {truth.source}"
        row = rows.partition(f"{moment(start)} | {end - start} s | ")[2].partition(" at ")[2]
        assert row.startswith(f"{truth.hz:.2f} Hz | {truth.mhz:.1f} mHz | {damping}")
        own = [each for each in entries if each["alarm"].get("event") == event["id"]]
        raised = [each["alarm"] for each in own if each["event"] == "raised"]
        assert [each["level"] for each in raised] == [truth.level] * bool(truth.level)
        for alarm in raised:
            assert (alarm["frequency_hz"], alarm["damping_pct"]) == (truth.hz, truth.pct)
            assert alarm["source_areas"] == sources and alarm["amplitude_mhz"] <= truth.mhz
            *_, last = (each for each in entries if each["alarm"]["id"] == alarm["id"])
            assert start <= alarm["raised_at"] <= end < last["alarm"]["ended_at"]
            assert moment(alarm["raised_at"]) in rows
