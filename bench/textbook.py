"""Textbook consensus ADMM, for comparison: a plain mean, a scalar penalty and 50 full rounds.

It gets the product's local fits and starting point, and publishes its roots unchecked.
"""

from swingwatch.estimator.consensus.admm import Method
from swingwatch.estimator.solve import Solve


class TextbookSolve(Solve):
    method = Method(
        scalar_penalty=1.0,
        relaxation=1.0,
        min_rounds=50,
        max_rounds=50,
        stale_rounds=0,
        resilient=False,
        certified=False,
        waits_for_all=True,
    )
