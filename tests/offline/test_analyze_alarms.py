import json

import numpy as np
import pytest

import swingwatch
from swingwatch.cli.main import dispatch
from swingwatch.offline.options import alarm_settings


@pytest.fixture
def recording(tmp_path):
    """A steady 8 mHz swing at 0.7 Hz, at three stations."""
    times_s = np.arange(50 * 30) / 30
    noise_mhz = np.random.default_rng(0).normal(0, 0.2, (3, len(times_s)))
    hz = 60 + (8 * np.sin(2 * np.pi * 0.7 * times_s) + noise_mhz) / 1000
    np.savez(tmp_path / "tone.npz", freq_hz=hz, area_of_sensor=np.arange(3), rate=30)
    return tmp_path / "tone.npz"


def test_analyze_prints_alarms_in_the_webhooks_form(recording, capfd):
    assert not dispatch(["analyze", str(recording), "--alarms", "--json", "--jobs", "1"])
    first = json.loads(capfd.readouterr().out.splitlines()[0])
    assert (first["type"], first["event"], first["alarm"]["level"]) == ("alarm", "raised", "alert")
    assert first["alarm"]["frequency_hz"] == pytest.approx(0.7, abs=0.01)


def test_settings_can_be_tried_and_the_summary_lists_the_alarms(recording, tmp_path):
    settings = tmp_path / "description.toml"
    settings.write_text("""
        [[gateway.modes]]
        name = "Tie"
        from_hz = 0.6
        to_hz = 0.8
        large_swing_mhz = 6
    """)
    found = swingwatch.analyze(recording, settings=settings)
    assert found.alarms[-1].alarm.level == "emergency"
    assert "Alarms:" in found.text
    settings.write_text("[gateway]\nlarge_swing = 6")
    with pytest.raises(swingwatch.UserError, match="large_swing"):
        swingwatch.analyze(recording, settings=settings)


def test_limits_that_a_recording_cannot_be_judged_by_are_not_ignored_unsaid(tmp_path, caplog):
    settings = tmp_path / "description.toml"
    settings.write_text('[gateway]\nlimits = [{area=0, terminal="A/I1", from_hz=1, to_hz=5}]')
    alarm_settings(settings)
    assert "only a running cluster judges" in caplog.text
