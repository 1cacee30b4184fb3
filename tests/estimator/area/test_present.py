"""Samples that have stopped or frozen show only the past, so they give no vote and no `quiet`."""

from types import SimpleNamespace

import numpy as np
import pytest
from support.swings import assert_finds, between, swings, tone

import swingwatch
from bench.detection.signals import ambient_mhz
from swingwatch.arrays import RATE_HZ
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.model import LocalFit
from swingwatch.nodes.area_samples import AreaSamples
from swingwatch.protocol.messages import Subject
from swingwatch.signals.resampling import resample


def stopped(samples, from_s):
    return np.where(between(from_s, 20), np.nan, samples)


def frozen(samples, from_s):
    is_over = between(from_s, 20)
    return np.where(is_over, samples[:, is_over.argmax(), None], samples)


@pytest.mark.parametrize("end", [stopped, frozen])
@pytest.mark.parametrize("from_s", [11, 14, 17.5])
def test_a_ringdown_whose_samples_have_ended_gets_no_vote_but_is_still_reported(end, from_s):
    fit = Monitor().observe(28, end(swings({-4: 120}), from_s), None)
    assert len(fit.swings) and not len(fit.modes) and fit.state != "quiet"


@pytest.mark.parametrize("end", [stopped, frozen])
@pytest.mark.parametrize("from_s", [-8, -7, 5, 11, 17.5])
def test_an_area_whose_samples_have_ended_has_not_seen_a_quiet_grid(end, from_s):
    assert Monitor().observe(28, swings({}), None).state == "quiet"
    assert Monitor().observe(28, end(swings({}), from_s), None) is None


@pytest.mark.parametrize("end", [stopped, frozen])
def test_a_fit_ends_where_the_samples_do(end):
    assert_finds(fit_window(end(swings({2: 120}, ambient_mhz=0.1), 18.5)), within_pct=0.3)


def test_a_few_samples_after_a_long_gap_are_not_the_present():
    assert fit_window(np.where(between(13, 19.5), np.nan, swings())) is None


def test_a_live_sensor_is_used_although_one_that_stopped_has_more_samples():
    samples = swings({-4: 120}, sensors=2)
    samples[0, between(17, 20)] = samples[1, between(6, 11)] = np.nan
    assert_finds(fit_window(samples))


def test_a_freeze_is_found_after_resampling():
    deviations = np.random.default_rng(0).normal(0, 5e-4, (3, 28 * 50)) + 0.0123
    deviations[:, -5 * 50 :] = deviations[:, -5 * 50, None]
    assert Monitor().observe(28, 60 + resample(deviations, 50), None) is None


@pytest.mark.parametrize("noise_mhz", [0, 0.15, 0.5])
def test_a_coarse_sensor_is_not_taken_for_a_frozen_one(noise_mhz):
    for seed in range(20):
        samples = swings({}, sensors=1, seed=seed, noise_mhz=noise_mhz) + tone(0.02, 2)
        assert Monitor().observe(28, samples.round(3), None).unwatched == 0
    assert_finds(fit_window(swings(sensors=3, noise_mhz=noise_mhz).round(3)))


@pytest.mark.parametrize("rows", [10, 15, 30])
def test_a_slow_source_whose_values_are_repeated_gets_no_vote(rows):
    fit = Monitor().observe(28, swings({-1: 100})[:, ::rows].repeat(rows, 1), None)
    assert len(fit.swings) and not len(fit.modes)


@pytest.mark.parametrize("end", [stopped, frozen])
@pytest.mark.parametrize(("from_s", "votes"), [(19, True), (12, True), (9, False), (-8, False)])
def test_a_live_area_casts_no_ambient_vote_once_its_samples_have_ended(end, from_s, votes):
    area, samples = AreaSamples.__new__(AreaSamples), end(swings({}), from_s)
    area._buffer, area._respondent = SimpleNamespace(samples=lambda *_: samples), lambda fit: fit
    area._newest_look = 0, None
    area.ambient = SimpleNamespace(fit=lambda _: (LocalFit("too_uncertain"), 600), traces=())
    area.shipper, area._collected_at_s = SimpleNamespace(mark_ambient=lambda *_: None), 28
    area._windows_on_duty = np.inf
    assert bool(area.fit(Subject("ambient", 28), 28, float)) == votes


@pytest.mark.slow
def test_a_recording_gives_no_ambient_mode_after_its_samples_have_ended(tmp_path):
    hz = 60 + ambient_mhz(660, np.random.default_rng(0))[:1] / 1000
    hz[:, 645 * RATE_HZ :] = hz[:, 645 * RATE_HZ, None]
    np.savez(tmp_path / "calm.npz", freq_hz=hz, area_of_sensor=[0], rate=RATE_HZ)
    records = swingwatch.analyze(tmp_path / "calm.npz").records
    ambient = {record.window.end: record for record in records if record.series == "ambient"}
    assert ambient[640].modes or ambient[640].withheld
    for late in (ambient[656], ambient[660]):
        assert (late.reason, late.modes, late.withheld) == ("too_few_areas", [], [])
