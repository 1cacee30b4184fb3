"""The runtime and the trainer of the fitted networks, and the weights that ship."""

from dataclasses import replace

import numpy as np
import pytest

from bench.commands.learn import NAMES, recipe
from bench.learn.trainer import Plan, fit, slopes_of
from swingwatch.estimator import learned
from swingwatch.estimator.learned import Layer, Network

ROWS = np.random.default_rng(0).uniform(-1, 1, (4000, 3))
TRUTH = ROWS[:, 0] * ROWS[:, 1] + abs(ROWS[:, 2])


@pytest.fixture(scope="module")
def network():
    slopes = slopes_of(lambda outputs, rows: (outputs[:, 0] - TRUTH[rows]) ** 2)
    plan = Plan(start=[0], hidden=(24, 24), members=2, steps=400, batch=128, bits=8)
    return fit("abc", ROWS, slopes, plan, used=np.arange(3000))


def test_a_fitted_network_predicts_rows_that_it_did_not_see(network):
    assert np.std(network(ROWS[3000:])[:, 0] - TRUTH[3000:]) < 0.1 * np.std(TRUTH)


def test_the_order_of_the_sums_changes_no_bit(network):
    first, *rest = network.layers
    limits = {name: getattr(network, name)[::-1] for name in ("least", "most", "mean", "spread")}
    layers = [first._replace(weights=first.weights[:, ::-1]), *rest]
    hidden = [Layer(*(part[..., ::-1] for part in layer)) for layer in layers[:-1]]
    first, *rest = [*hidden, layers[-1]]
    layers = [first, *(layer._replace(weights=layer.weights[:, ::-1]) for layer in rest)]
    mirrored = replace(network, layers=tuple(layers), **limits)
    assert np.array_equal(mirrored(ROWS[:, ::-1]), network(ROWS))
    assert np.array_equal(network(ROWS[7:8]), network(ROWS)[7:8])


def test_a_network_knows_where_it_was_trained(network):
    rows = np.array([[0, 0, 1.2], [0, 0, 2], [np.nan, 0, 0], [-np.inf, 0, 0]])
    assert network.knows(rows).tolist() == [True, False, False, False]
    assert np.isfinite(network(rows)).all()


def test_a_saved_network_keeps_its_outputs_and_its_version(network, tmp_path):
    network.save(tmp_path / "saved.npz")
    loaded = Network.load(tmp_path / "saved.npz")
    assert np.array_equal(loaded(ROWS), network(ROWS))
    assert (loaded.version, loaded.inputs) == (network.version, ("a", "b", "c"))
    assert replace(network, mean=network.mean + 1e-6).version != network.version


def test_the_weights_take_under_a_megabyte():
    assert sum(path.stat().st_size for path in learned.FOLDER.glob("*.npz")) < 1e6


@pytest.mark.slow
@pytest.mark.parametrize("name", NAMES)
def test_the_weights_were_fitted_to_the_inputs_of_today(name):
    for model, probe in recipe(name).probes().items():
        stale = f"its inputs have changed: run `./run bench learn --only {name}`"
        fitted_to = learned.network(model).probe
        np.testing.assert_allclose(probe, fitted_to, rtol=1e-3, atol=1e-3, err_msg=stale)
