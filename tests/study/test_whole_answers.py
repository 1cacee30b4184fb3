"""A study's answers do not understate, and say what they lack."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest
from msgspec.structs import replace
from support.archives import HOUR
from support.records import mode, notice, record, withheld

from swingwatch import UserError, make_study, open_study
from swingwatch.alarms.judge import alarm_events
from swingwatch.config import GatewaySettings
from swingwatch.offline.eigenvalues import check_records
from swingwatch.study import making
from swingwatch.study.changes import lives_of
from swingwatch.study.pool import Pool
from swingwatch.study.summary import summary
from tests.study.test_console import client, got  # noqa: F401


def alarms_of(swings):
    records = [record(HOUR + 2 * at, each) for at, each in enumerate(swings)]
    return [*alarm_events(records, GatewaySettings(), {})]


def test_nu13_the_lowest_damping_counts_a_fall_that_the_median_hides(study):
    alarms = alarms_of([mode(damping=1.2, describes_until=HOUR)] * 5)
    findings = replace(study.findings, alarms=alarms, readings=[(HOUR, 0, 0.25, 6.2, 1.0)])
    assert "lowest 1.2%" in "".join(summary(study.contents, findings, [], None))


def test_nu9_a_model_is_compared_with_a_mode_that_has_only_a_range(tmp_path):
    (model := tmp_path / "model.csv").write_text("frequency_hz,damping_pct\n0.25,8\n0.62,9\n")
    swings = mode(0.25, 8), withheld(0.62, backed=(2.1, 4.6))
    records = [record(HOUR + 10 * at, *swings, series="ambient") for at in range(20)]
    findings = [each.finding for each in check_records(records, {}, model).matches]
    assert findings == ["inside the interval", "too much damping"]


def test_nw2_an_alarm_that_grew_is_listed_as_it_grew():
    swings = [notice("sustained", 0.43, 25)] * 20 + [notice("growing", 0.43, 175)] * 20
    [life] = lives_of(alarms_of(swings))
    assert (life.gravest.kind, life.gravest.amplitude_mhz) == ("growing", 175)


async def test_nu17_times_outside_the_study_are_lacking(client):  # noqa: F811
    before = await got(client, f"/v1/events?from={HOUR - 900}&to={HOUR - 600}")
    assert before["lacking"] == [[HOUR - 900, HOUR - 60]]
    trend = await got(client, f"/v1/trend?until={HOUR + 3700}")
    assert trend["lacking"] == [[HOUR + 70, HOUR + 3700]]


@pytest.mark.slow
async def test_nu17_a_reports_day_is_that_of_its_zone(client):  # noqa: F811
    assert "2026-05-31 (UTC-10:00)" in await got(client, "/v1/report?timezone=UTC-10:00")


def test_nu17_associations_warn_of_a_file_that_was_not_used(study, tmp_path):
    folder = shutil.copytree(study.store.folder, tmp_path / "study")
    (folder / "scada").mkdir()
    (folder / "scada/june.csv").write_text("no table")
    with pytest.warns(UserWarning, match=r"june\.csv"):
        open_study(folder).associations()


def test_np7_a_worker_that_lacks_a_file_stops_the_study(archive, tmp_path, monkeypatch):
    folder = shutil.copytree(archive, tmp_path / "archive")

    class WithoutTheFile(ThreadPoolExecutor):
        def submit(self, *task):
            (folder / "b.csv").unlink(missing_ok=True)
            return super().submit(*task)

    with WithoutTheFile(1) as worker:
        pool = Pool(worker, lambda: 0, False, lambda: 1)
        monkeypatch.setattr(making, "dask_pool", lambda *_: nullcontext(pool))
        with pytest.raises(UserError, match=r"worker on .* has no file .*b\.csv"):
            make_study(folder, tmp_path / "study", dask="elsewhere")
