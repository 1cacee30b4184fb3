"""Rebuilds the weights of the estimator's networks from seeds.

Each recipe is a module in bench/learn/recipes. Its `build(folder, jobs)` returns networks by name,
and may keep its cases in the folder. Its `probes()` returns, by the same names, the inputs that
today's code gives each network on a small fixed case.
"""

import argparse
import os
from dataclasses import replace
from importlib import import_module
from pathlib import Path
from pkgutil import iter_modules
from types import ModuleType

from bench.learn import recipes
from swingwatch.estimator import learned
from swingwatch.estimator.learned import FOLDER

NAMES = [module.name for module in iter_modules(recipes.__path__)]


def recipe(name: str) -> ModuleType:
    return import_module(f"{recipes.__name__}.{name}")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--only", choices=NAMES, help="one recipe, in place of all")
    parser.add_argument("--folder", type=Path, required=True, help="for the simulated cases")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))


def run(options: argparse.Namespace) -> None:
    FOLDER.mkdir(exist_ok=True)
    for each in [options.only] if options.only else NAMES:
        folder = options.folder / each
        folder.mkdir(parents=True, exist_ok=True)
        networks = recipe(each).build(folder, options.jobs)
        for name, network in networks.items():
            network.save(FOLDER / f"{name}.npz")
        # One network's inputs may come from another, so all are in place before the probes run.
        learned.network.cache_clear()
        for name, probe in recipe(each).probes().items():
            replace(networks[name], probe=probe).save(FOLDER / f"{name}.npz")
            print(name, networks[name].version)
