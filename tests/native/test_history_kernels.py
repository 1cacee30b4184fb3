"""The kernels that describe and judge one swing give what plain numpy does."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from swingwatch.estimator import learned
from swingwatch.native import history, network


@pytest.fixture(params=range(8))
def rng(request):
    return np.random.default_rng(request.param)


def noise(rng, *shape):
    return rng.normal(size=shape) + 1j * rng.normal(size=shape)


def test_a_signal_is_resampled_by_its_means_and_is_level_beyond_its_ends(rng):
    changes, step, lag = rng.standard_normal(100, np.float32), rng.uniform(0.3, 9), rng.random()
    values = np.r_[0, changes.cumsum(dtype=float), changes.sum(dtype=float)]
    sums = np.interp(100 + lag + np.arange(-60, 1) * step, np.arange(102), values.cumsum())
    history.by_cycle(changes, step, lag, 3, means := np.empty(60))
    assert_allclose(means, 3 * np.diff(sums) / step, atol=1e-9)


def test_a_filter_that_begins_beyond_the_reach_reads_the_far_values(rng):
    near, far, spans = rng.normal(size=30), rng.normal(size=50), np.array([[20, 7], [21, 21]])
    taps = [rng.standard_normal((2, length), np.float32) for length in spans[:, 1]]
    found, sizes = np.empty(2, complex), np.empty(2)
    history.readings(near, far, 20, np.concatenate(taps, None), spans, 0.1, found, sizes)
    wanted = np.array([taps[0] @ near[-20:-13], taps[1] @ far[-21:]]) @ [1, 1j]
    assert_allclose(found, wanted)
    assert_allclose(sizes, np.log(abs(wanted) + 0.1))
    history.moving_sizes(far, taps[0], 4, sizes := np.empty(11))
    assert_allclose(sizes, [np.hypot(*taps[0] @ far[at : at + 7]) for at in range(0, 44, 4)])


def test_slips_and_decays(rng):
    readings, runs, radians = noise(rng, 20), np.array([[0, 6], [6, 14]]), np.array([3.0, 6.0])
    history.slips(readings, runs, 4, slips := np.empty(20))
    history.decays(readings, runs, radians, 0.06, decays := np.empty((3, 2)))
    for n, (own, at) in enumerate([(readings[:6], slice(2, 7)), (readings[6:], slice(7, 20))]):
        turns, power = own[:-1] * own[1:].conj(), (abs(own[1:]) ** 2).sum()
        assert_allclose(slips[n], np.angle(turns[:4].sum()))
        assert_allclose(slips[at], np.arcsinh(5 * np.angle(turns / turns[:4].sum())))
        gain = abs(turns.sum()) / power
        left = (abs(own[:-1]) ** 2).sum() / power - gain**2 + 1e-5
        lead = len(turns) * ((gain - np.exp(-0.06 * radians[n])) ** 2 - (gain - 1) ** 2) / left
        pct = -100 * np.log(gain) / radians[n]
        assert_allclose(decays[:, n], [np.arcsinh(pct / 3), np.log(left), np.arcsinh(lead)], 1e-4)


def surest_stretch(smooth, ambient, faint, share, least, lag):
    ago = np.flatnonzero(abs(smooth) > 0)
    ago = ago[np.logical_and.accumulate(abs(smooth[ago]) >= faint)]
    for last in range(least, len(ago)):
        times, own = ago[: last + 1], smooth[ago[: last + 1]]
        errors = np.sqrt((ambient / abs(own)) ** 2 / 2 + (share / 4) ** 2)
        line = np.polyfit(times, np.log(abs(own)), 1, w=1 / errors)
        fitted = np.exp(np.polyval(line, times))
        if (abs(abs(own) - fitted) <= faint + share * fitted).all():
            steps = np.convolve(np.log(own[:-1] / own[1:]), np.ones(lag), "valid")
            hops = times[lag:] - times[:-lag]
            scatter = (abs(steps) ** 2 / hops).sum() - abs(steps.sum()) ** 2 / hops.sum()
            variance = scatter / (2 * len(steps)) * last / ((last - lag) * times[-1])
            yield (
                variance,
                [-line[0], steps.sum().imag / hops.sum() / 2 / np.pi, variance, times[-1]],
            )


@pytest.mark.parametrize("smoothing", [[1.0], [0.25, 0.5, 0.25]])
def test_the_surest_stretch_of_an_envelope_that_is_one_exponential(rng, smoothing):
    phasors = 20 * np.exp((rng.normal(0, 0.05) + 0.3j) * np.arange(50)) + 0.3 * noise(rng, 50)
    phasors[rng.integers(20, 60) :] *= 2
    phasors[rng.integers(50)] = np.nan
    limits, best = (1, 2, 0.12, 6, 2), np.empty(4)
    assert history.exponential(phasors, np.array(smoothing), *limits, best)
    assert_allclose(best, min(surest_stretch(np.convolve(phasors, smoothing, "valid"), *limits))[1])
    assert not history.exponential(phasors / 1000, np.array(smoothing), *limits, best)


@pytest.mark.parametrize("name", learned.versions())
def test_a_network_gives_the_same_bits_as_numpy(name):
    net, rng = learned.network(name), np.random.default_rng(0)
    rows = net.mean + net.spread * rng.normal(size=(9, len(net.inputs)))
    rows[0, 0] = np.nan
    scaled = (np.clip(rows, net.least, net.most) - net.mean) / net.spread
    values = np.rint(np.nan_to_num(scaled) * learned.UNIT)
    for number, (weights, scales, offsets) in enumerate(net.layers[:-1]):
        new = np.rint(np.maximum(values @ weights * scales + offsets * learned.UNIT, 0))
        values = values + new if learned.adds(number, *weights.shape[1:]) else new
    weights, scales, offsets = net.layers[-1]
    members = values @ weights * scales / learned.UNIT + offsets
    assert_array_equal(net(rows), sum(members) / len(members))


REAL, PHASORS, TAPS = np.ones(9), np.ones(9, complex), np.ones((2, 5), np.float32)


@pytest.mark.parametrize(
    ("kernel", "arguments"),
    [
        (history.by_cycle, (TAPS, np.nan, 0, 1, REAL)),
        (history.readings, (REAL, REAL, 9, TAPS, np.array([[10, 5]]), 0, PHASORS[:1], REAL)),
        (history.readings, (REAL, REAL, 9, TAPS, np.array([[9, 6]]), 0, PHASORS[:1], REAL)),
        (history.slips, (PHASORS, np.array([[1, 9]]), 4, REAL)),
        (history.slips, (PHASORS, np.array([[0, 9]]), 4, REAL[1:])),
        (history.decays, (PHASORS, np.array([[1, 9]]), REAL[:1], 0, REAL)),
        (history.moving_sizes, (REAL, TAPS, 1, REAL[:6])),
        (history.exponential, (PHASORS, REAL[:1], 1, 1, 1, 2, 2, REAL[:4])),
        (network.layer, (REAL, np.ones((8, 9), np.int16), REAL, REAL, 1, 1, 0, REAL)),
    ],
)
def test_sizes_that_do_not_fit_are_refused(kernel, arguments):
    with pytest.raises(ValueError, match="wrong size"):
        kernel(*arguments)
