"""A study keeps its terminals' MW, and sets its modes beside them and beside a model."""

import numpy as np
import pytest
from support.archives import HOUR, table

import swingwatch
from bench.histories import EPOCH, meshed
from swingwatch.cli.main import dispatch
from swingwatch.study import saved


@pytest.mark.slow
def test_each_terminals_mw_is_kept_for_each_ten_minutes(tmp_path):
    (archive := tmp_path / "archive").mkdir()
    rows = table(-60, 60)
    rows["Ash V1 magnitude (kV)"], rows["Ash V1 angle (deg)"] = 100.0, 10.0
    rows["Ash I1 magnitude (A)"] = np.where(rows.Time < HOUR, 1000.0, 2000.0)
    rows["Ash I1 angle (deg)"] = 10.0
    rows.to_csv(archive / "a.csv", index=False, float_format="%.6f")
    study = swingwatch.make_study(archive, tmp_path / "study", jobs=1)
    kept = {start: period[0][1] for start, period in study.store.terminals(0, 2 * HOUR)}
    mw = {start: np.frombuffer(values, "<f4").round().tolist() for start, values in kept.items()}
    assert mw == {HOUR - 600: [300], HOUR: [600]}


@pytest.mark.slow
def test_the_table_and_the_summary_name_the_signal(study, monkeypatch, capfd):
    made, month = (
        meshed(np.random.default_rng(1), 30, 18, True),
        saved.SavedStudy(study.store.folder),
    )
    month.findings.readings = made.readings().tolist()
    month.contents.spans = [(EPOCH, EPOCH + 30 * 86400)]
    month.store.terminals = made.periods
    first = month.associations().iloc[0]
    assert first.signal == f"T{made.cause}"
    assert first.low_per_100_mw < made.points_per_100_mw < first.high_per_100_mw
    assert month.associations(until=EPOCH + 7200).finding.tolist() == ["not_enough_history"]
    monkeypatch.setattr("swingwatch.cli.analyze.SavedStudy", lambda *_, **__: month)
    dispatch(["analyze", str(study.store.folder)])
    assert f"for each 100 MW more at T{made.cause}" in capfd.readouterr().out


@pytest.mark.slow
def test_a_span_with_no_certified_mode_is_not_compared_with_a_model(study, tmp_path):
    (model := tmp_path / "model.csv").write_text("real,imag\n-0.1,2\n")
    with pytest.raises(swingwatch.UserError, match="no mode was certified"):
        dispatch(["analyze", str(study.store.folder), "--compare", str(model), "--to", str(HOUR)])
