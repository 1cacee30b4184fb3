"""The kernels for samples and frames against their contracts in plain numpy."""

from binascii import crc_hqx

import numpy as np
import pytest

from swingwatch.estimator.area.kernels import (
    bends,
    tapered_sums,
)
from swingwatch.native.signals import checksum, intact_frames


def test_arguments_of_a_wrong_number_or_type_are_refused():
    for given in (), (b"one", b"too many"), (np.ones(3),):
        with pytest.raises(ValueError, match="wrong size or type"):
            checksum(*given)


def test_bends_are_second_differences():
    signals = np.random.default_rng(1).normal(size=(5, 101))[:, ::-1]
    signals[2, 10:20] = 1
    sizes, sums, largest, zeros = bends(signals)
    assert (sizes == abs(np.diff(signals, 2))).all() and (largest == sizes.max(1)).all()
    assert np.allclose(sums, sizes.sum(1)) and zeros.tolist() == [0, 0, 8, 0, 0]


def test_tapered_sums_are_their_sums():
    signals = np.random.default_rng(1).normal(size=(3, 839))
    lengths, turns = np.array([839, 839, 200.3, 200.7, 1, 2000]), np.linspace(0, 0.2, 6)
    ages = np.arange(839, 0, -1)[:, None] - 0.5
    waves = np.sin(np.pi * np.minimum(ages / lengths, 1)) * np.exp(2j * np.pi * turns * ages)
    assert np.allclose(tapered_sums(signals, lengths, turns), signals @ waves)


def test_intact_frames_end_at_another_head_a_wrong_checksum_or_a_part():
    def frame(head):
        return (body := head + b"body") + crc_hqx(body, 0xFFFF).to_bytes(2)

    own, other = frame(b"ab"), frame(b"ac")
    for rest in b"", other + own, own[:-1] + b"?" + own, own[:-1]:
        assert intact_frames(3 * own + rest, len(own), b"ab") == 3


def test_the_checksum_is_the_standard_librarys():
    content = np.random.default_rng(1).bytes(3000)
    for size in [*range(40), 3000]:
        assert checksum(content[:size]) == crc_hqx(content[:size], 0xFFFF)
