"""The pooled fit of chosen signals, and a model's ringdown beside a measured one."""

import numpy as np
import pandas as pd
import pytest

import swingwatch
from swingwatch.cli.main import dispatch
from swingwatch.estimator.model import poles_of

STATIONS = "Ash", "Beech", "Cedar", "Elm"
ACROSS, BETWEEN = (1, 0.7, -0.6, -1), (1, -1, 0.8, -0.7)


def table(path, modes, onset_s=10, noise=0.005, rate=30, with_frequency=False, kv=132):
    elapsed_s = ((times_s := np.arange((onset_s + 40) * rate) / rate) - onset_s).clip(0)
    columns, random = {"time": times_s}, np.random.default_rng(1)
    for at, name in enumerate(STATIONS):
        waves = (shape[at] * np.exp(poles_of(hz, pct) * elapsed_s).imag for hz, pct, shape in modes)
        swing = sum(waves) + random.normal(0, noise, len(times_s))
        columns[f"{name} MW"] = 500 + 40 * swing
        columns[f"{name} Voltage ({'kV' if kv > 1 else 'pu'})"] = kv * (1 + 0.01 * swing)
        if with_frequency:
            columns[f"{name} Frequency (Hz)"] = 60 + 0.02 * swing
    pd.DataFrame(columns).to_csv(path, index=False)
    return path


@pytest.mark.parametrize("with_frequency", [False, True])
@pytest.mark.parametrize(("quantity", "unit", "size"), [("mw", "mw", 40), ("kv", "voltage_pct", 1)])
def test_chosen_flows_or_voltages_are_fitted(tmp_path, quantity, unit, size, with_frequency):
    path = table(tmp_path / "a.csv", [(0.4, 6, ACROSS)], with_frequency=with_frequency)
    options = {"pooled": True, "quantity": quantity, "signals": "ash*,E*", "from_": 10.1}
    (record,) = swingwatch.analyze(path, **options).records
    (mode,) = record.modes
    assert (mode.frequency_hz, mode.damping_pct) == pytest.approx((0.4, 6), rel=0.03)
    assert record.sensors == 2 and "amplitude_mhz" not in mode
    assert mode[f"amplitude_{unit}"] == pytest.approx(size, rel=0.05)


@pytest.mark.parametrize("quantity", ["frequency", "mw", "kv"])
def test_a_model_with_too_much_damping_is_found_out(tmp_path, quantity):
    measured = table(tmp_path / "a.csv", [(0.3, 4, ACROSS), (0.7, 6, BETWEEN)], with_frequency=True)
    modes = [(0.32, 9, ACROSS), (0.7, 6, BETWEEN), (1.3, 3, ACROSS)]
    model = table(tmp_path / "b.csv", modes, 1, noise=0, rate=120, with_frequency=True, kv=1)
    (found,) = swingwatch.analyze(measured, compare=model, quantity=quantity).records
    assert [(pair.finding, pair.likeness) for pair in found.pairs] == [
        ("the model has too much damping", 1),
        ("the intervals overlap", 1),
        ("found only in the model", None),
    ]
    assert found.pairs[0].model.damping_pct == pytest.approx(9, abs=0.3)
    assert found.measured.window.start - found.model.window.start == pytest.approx(9, abs=1)


def test_close_modes_are_paired_by_their_shapes_and_drawn(tmp_path, capfd):
    measured = table(tmp_path / "a.csv", [(0.6, 3, ACROSS), (0.68, 3, BETWEEN)])
    model = table(tmp_path / "b.csv", [(0.68, 3, ACROSS), (0.6, 3, BETWEEN)])
    options = f"--compare={model}", "--quantity=MW", f"--plot={tmp_path}/a.svg"
    dispatch(["analyze", str(measured), "--from=10", "--model-from=10", *options])
    rows = [line.split() for line in capfd.readouterr().out.splitlines()[-2:]]
    assert [(row[0], row[5]) for row in rows] == [("0.600", "0.680"), ("0.680", "0.600")]
    assert "model: " in (tmp_path / "a.svg").read_text()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"pooled": True, "quantity": "mw", "signals": ["Ash*", "Oak"]}, "matches 'Oak'"),
        ({"quantity": "mw"}, "need --pooled"),
        ({"pooled": True}, "another --quantity"),
        ({"pooled": True, "quantity": "amperes"}, "must be one of"),
    ],
)
def test_a_choice_that_cannot_be_met_is_named(tmp_path, options, message):
    with pytest.raises(swingwatch.UserError, match=message):
        swingwatch.analyze(table(tmp_path / "a.csv", [(0.4, 6, ACROSS)]), **options)


def test_a_mode_of_another_shape_is_not_judged_as_the_same(tmp_path):
    measured = table(tmp_path / "a.csv", [(0.6, 3, ACROSS)])
    model = table(tmp_path / "b.csv", [(0.6, 8, BETWEEN)])
    (found,) = swingwatch.analyze(measured, compare=model, quantity="mw").records
    assert [pair.finding for pair in found.pairs] == [
        "not found in the model",
        "found only in the model",
    ]
