"""Finds `bench/` and `drill/`, which are in the source checkout and are not installed."""

import sys
from importlib import import_module
from pathlib import Path
from types import ModuleType

from swingwatch.errors import UserError

CHECKOUT = Path(__file__).resolve().parents[3]


def import_from_checkout(name: str) -> ModuleType:
    """Imports a module of `bench` or `drill`. Each of the two is also a command's name."""
    command = name.partition(".")[0]
    if not ((CHECKOUT / "run").is_file() and (CHECKOUT / command / "__init__.py").is_file()):
        raise UserError(
            f"`{command}` is not installed, and needs the source checkout: "
            f"run `./run {command}` there"
        )
    if str(CHECKOUT) not in sys.path:
        sys.path.insert(0, str(CHECKOUT))
    return import_module(name)
