"""Inter-area oscillation modes by resilient distributed Prony analysis."""

import os
from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from swingwatch.client import Cluster, connect
    from swingwatch.errors import UserError
    from swingwatch.offline.analyzer import Analysis, analyze
    from swingwatch.study.making import make_study
    from swingwatch.study.saved import SavedStudy, open_study

__all__ = [
    "Analysis",
    "Cluster",
    "SavedStudy",
    "UserError",
    "analyze",
    "connect",
    "make_study",
    "open_study",
]
_HOMES = {"SavedStudy": "study.saved", "make_study": "study.making", "open_study": "study.saved"}
_HOMES |= {"Cluster": "client", "connect": "client"}

# The matrices are tiny and the processes many, so BLAS threads only fight each other.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


def __getattr__(name: str) -> Any:
    """Every cluster node imports this package, and none needs what `analyze` does."""
    if name not in __all__:
        raise AttributeError(f"module 'swingwatch' has no attribute {name!r}")
    return getattr(import_module(f"swingwatch.{_HOMES.get(name, 'offline.analyzer')}"), name)
