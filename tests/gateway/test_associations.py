"""What a mode's damping goes with: the ranking, and a gateway that keeps and shows it."""

import numpy as np
import pandas as pd
import pytest
from support.records import mode

from bench.histories import EPOCH, GENERATORS, meshed
from swingwatch.gateway.associations import service, signals, terminals
from swingwatch.gateway.associations.regression import Damping, Noise
from swingwatch.gateway.history.baselines import DAY_S
from swingwatch.gateway.history.digest import PERIOD_S, READING, start_of
from swingwatch.gateway.history.rows import insert
from tests.gateway.console.test_screens import CHROMIUM, page  # noqa: F401
from tests.gateway.history.test_survey import NOON, surveyed  # noqa: F401


def history(has_cause=True, days=30, seed=1, generator=meshed):
    return generator(np.random.default_rng(seed), days, 18, has_cause)


def test_the_noise_is_whitened_exactly_across_gaps():
    hours, periods = np.array([0, 1, 2, 5, 6, 9, 10, 11]), np.array([6.0, 6, 2, 6, 1, 6, 3, 6])
    apart, own = np.abs(hours - hours[:, None]), np.sqrt(6 / periods)
    errors = np.diag(own) + 0.3 * (apart == 1) * np.sqrt(np.outer(own, own))
    noise = Noise(Damping(hours, 0 * periods, periods), [np.log(4), np.log(2), 0.3])
    whitening = noise.whitened(np.eye(8))
    covariance = 2 * np.exp(-apart / 4) + errors
    assert whitening @ covariance @ whitening.T == pytest.approx(np.eye(8), abs=1e-9)


@pytest.mark.parametrize("generator", GENERATORS.values())
def test_the_planted_cause_is_first_with_its_slope(generator):
    found = (made := history(generator=generator)).ranked()
    first = found.associations[0]
    assert (found.finding, first.signal) == ("associated", f"T{made.cause}")
    assert first.interval[0] < made.points_per_100_mw < first.interval[1]
    assert "association, and may not be the cause" in found.text


@pytest.mark.parametrize("generator", GENERATORS.values())
def test_a_shared_daily_cycle_and_slow_wander_name_nothing(generator):
    found = history(has_cause=False, generator=generator).ranked()
    assert (found.finding, found.signals, found.associations) == ("none_found", 18, [])


@pytest.mark.parametrize(("days", "has_cause"), [(0.125, True), (3, False)])
def test_a_short_history_names_nothing_and_clears_nothing(days, has_cause):
    assert history(has_cause, days).ranked().finding == "not_enough_history"


def test_dead_and_new_terminals_are_not_named_and_hide_nothing():
    made = history()
    others = [row for row in range(18) if row != made.cause]
    made.mw[others[0]], made.mw[others[1], :-20], made.mw[made.cause, :1000] = 0, np.nan, np.nan
    found = made.ranked()
    assert (found.associations[0].signal, found.signals) == (f"T{made.cause}", 17)
    assert found.associations[0].hours < found.hours - 150


def test_a_cause_that_no_pmu_meters_is_found_in_a_table_of_scada(tmp_path):
    made, folder = history(), tmp_path / "scada"
    times = pd.date_range(pd.Timestamp(EPOCH, unit="s", tz="UTC"), periods=4320, freq="10min")
    table = pd.DataFrame({"Dam": made.mw[made.cause], "State": "on"}, times.tz_convert("CET"))
    folder.mkdir()
    table[:2000].to_csv(folder / "1.csv")
    table[2000:].set_axis(EPOCH + 600 * np.arange(2000, 4320)).to_csv(folder / "2.csv")
    made.mw[made.cause] = 0
    first = made.ranked(tmp_path).associations[0]
    assert (first.area, first.signal) == (None, "Dam")
    assert first.interval[0] < made.points_per_100_mw < first.interval[1]


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("Time,Dam\n2026-06-01 10:00:00,5\n2026-06-01 10:05:00,6\n", "needs its offset"),
        ("Time,Dam\n46174.5,5\n46174.6,6\n", "Unix seconds"),
        ("Time,Dam\n1780272000,high\n1780272300,low\n", "no column of numbers"),
        ("", "it is empty"),
    ],
)
def test_a_table_that_cannot_be_read_is_named(tmp_path, text, words):
    (tmp_path / "bad.csv").write_text(text)
    (known := signals.Signals(EPOCH, EPOCH + DAY_S, 1)).add_scada(tmp_path)
    [problem] = known.problems
    assert "'bad.csv' was not used" in problem and words in problem


def test_an_area_that_invents_terminals_fills_only_its_own_share(monkeypatch):
    monkeypatch.setattr(signals, "MOST_SIGNALS", 10)
    means = terminals.PeriodMeans()
    means.add(0, {f"invented {n}": 1.0 for n in range(99)})
    means.add(1, {"Ash/I1": 5.0})
    known = signals.Signals(EPOCH, EPOCH + DAY_S, 2)
    known.add_terminals([(EPOCH, terminals.unpacked(means.packed()))])
    assert known.listed[5:] == [(1, "Ash/I1")]
    assert known.problems == ["Only 5 signals of area 0 were tested."]


@pytest.mark.slow
async def test_a_gateway_keeps_each_terminals_mw(surveyed):  # noqa: F811
    await (gateway := surveyed.gateways[0]).survey.catch_up()
    known = signals.Signals(NOON, NOON + 3600, 4)
    known.add_terminals(terminals.saved(gateway.context.data_dir / terminals.FOLDER, 0, NOON + 1))
    row = known.listed.index((2, "PMU 1/I1"))  # on no path
    assert known._sums[row, 3] / known._counts[row, 3] == pytest.approx(300, abs=0.1)


async def test_baselines_reach_back_a_year(rig):
    rig.publish(mode(0.25, 7))
    await rig.start(0)
    await rig.settled()
    start = start_of(rig.end - 300 * DAY_S)
    old = np.array([(start, 0, 0.25, 4, 1)], READING).tobytes()
    await rig.gateways[0].database.run(insert, "flows", [(start, 1, old, b"\x80")])
    for days, medians in (365, [4, 7]), (30, [7]):
        [found] = (await rig.get(f"/v1/baselines?days={days}")).json["modes"]
        assert found["series"]["window"]["damping_pct"]["median"] == medians


@pytest.mark.slow
@pytest.mark.skipif(not CHROMIUM, reason="needs chromium on PATH")
async def test_the_console_names_it_in_baselines_and_on_the_alarm(rig, page, monkeypatch):  # noqa: F811
    monkeypatch.setattr(service, "WAIT_S", 0.1)  # so the console must ask again
    await rig.start(0)
    gateway, made = rig.gateways[0], history(days=14)
    epoch = start_of(rig.end) - 14 * DAY_S - PERIOD_S
    rows = [(int(each["start"]), each.tobytes()) for each in made.readings(epoch)]
    await gateway.database.run(insert, "periods", rows)
    (folder := gateway.context.data_dir / terminals.FOLDER).mkdir(exist_ok=True)
    for at, mw in enumerate(made.mw.T):
        (means := terminals.PeriodMeans()).add(2, {"<b>Dam</b>": mw[made.cause], "Tie": mw[-1]})
        (folder / f"{epoch + at * PERIOD_S}.zst").write_bytes(means.packed())
    (folder / f"{epoch}.zst").write_bytes(b"damaged")
    rig.publish(mode(damping=4.0), count=3)
    await page.goto(rig.urls[0] + "/#baselines")
    await page.locator("#associations td", has_text="<b>Dam</b>").wait_for()
    await page.get_by_role("button", name="What to do").click()
    await page.locator("#advice", has_text="for each 100 MW more at <b>Dam</b>").wait_for()
