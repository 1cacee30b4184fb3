"""A steady tone keeps its kind and size as it starts, and while a ringdown passes over it."""

import numpy as np
import pytest
from support.tones import ringdown_mhz, settling_mhz, tone_mhz, words

from swingwatch.estimator.model import GROWING, OSCILLATING, SUSTAINED


@pytest.mark.parametrize("seed", [0, 2, 3])
def test_je41_a_tone_that_a_healthy_mode_takes_up_is_sustained_and_not_growing(seed):
    assert max(own["kind"] for _, own in words(settling_mhz(0.5, 6), seed)) == SUSTAINED


@pytest.mark.parametrize(
    "size_mhz", [lambda age_s: 0.8 * age_s, lambda age_s: 6 * np.exp(0.04 * age_s)]
)
def test_a_tone_that_starts_and_keeps_rising_is_growing_within_16_s(size_mhz):
    assert any(own["kind"] == GROWING for end, own in words(tone_mhz(size_mhz)) if end <= 56)


def test_je24_a_ringdown_is_not_counted_into_a_tones_warning_but_is_listed_beside_it():
    said = [own for _, own in words(tone_mhz(lambda _: 12, 0) + ringdown_mhz(0.49, 8))]
    assert max(own["mhz"] for own in said if own["kind"] != OSCILLATING) < 20
    assert max(own["mhz"] for own in said if own["kind"] == OSCILLATING) > 40


def test_a_tone_that_is_turned_up_warns_at_its_new_size_within_10_s():
    said = words(tone_mhz(lambda _: 12, 0) + tone_mhz(lambda _: 30))
    ends = {end for end, own in said if own["kind"] and own["mhz"] > 35}
    assert ends >= set(range(50, 80, 2))
