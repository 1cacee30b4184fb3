"""Runs a plan in a process of its own, and shrinks one that breaks a promise."""

import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct

from bench.simulation.plan import Plan

CHECKOUT = Path(__file__).resolve().parents[2]
PLAN_FILE, OUTCOME_FILE = "plan.json", "outcome.json"
LOG_FILE, HISTORY_FILE = "nodes.log", "history.jsonl"


class Breach(NamedTuple):
    promise: str  # or `crash`, `recovery`, `lead`, or `error` if the run itself or its story failed
    what: str

    @property
    def sort(self) -> str:
        """What stays the same when the same bug shows at another time, or on another node."""
        words = re.findall("[a-z]{2,}", self.what.rpartition("\n")[2].partition(": ")[0])
        return " ".join([self.promise, *words[:8] * (self.promise != "recovery")])


class Outcome(Struct):
    plan: Plan
    breaches: list[Breach]
    faults: int = 0
    simulated_s: float = 0.0
    counts: dict[str, int] = {}  # of what was checked
    digests: dict[str, str] = {}  # of the ledger, the alarms' log, and all that the clients saw


def simulate(
    plan: Plan, story: Callable[..., Any] | None = None, keep: Path | None = None
) -> Outcome:
    """`story` is an async function at the top of its module, which takes a `Trial`.

    The nodes' files, their log and the history stay in `keep`, which must not exist yet.
    """
    with nullcontext(keep) if keep else tempfile.TemporaryDirectory() as folder:
        (root := Path(folder).resolve()).mkdir(parents=True, exist_ok=not keep)
        (root / PLAN_FILE).write_bytes(msgspec.json.encode(plan))
        named = [story.__code__.co_filename, story.__name__] if story else []
        done = subprocess.run(
            [sys.executable, "-m", __package__, root, *named],
            env=os.environ | {"PYTHONHASHSEED": "0", "PYTHONPATH": _search_path()},
            cwd=CHECKOUT,
            capture_output=True,
            text=True,
        )
        if done.returncode:
            return Outcome(plan, [Breach("error", done.stderr.strip())])
        return msgspec.json.decode((root / OUTCOME_FILE).read_bytes(), type=Outcome)


def _search_path() -> str:
    return os.pathsep.join(str(CHECKOUT / folder) for folder in ("src", "tests"))


def shrink(outcome: Outcome, run: Callable[[Plan], Outcome] = simulate, jobs: int = 1) -> Outcome:
    """Leaves faults out while its first breach still shows, until no single one can go.

    An episode that has lost its faults stays as a wait for the next window.
    """
    wanted, plans = outcome.breaches[0].sort, outcome.plan.smaller()
    with ThreadPoolExecutor(jobs) as pool:
        while tried := list(pool.map(run, islice(plans, jobs))):
            showing = [each for each in tried if wanted in {b.sort for b in each.breaches}]
            if showing:
                outcome = min(showing, key=lambda each: sum(map(len, each.plan.episodes)))
                outcome.breaches.sort(key=lambda breach: breach.sort != wanted)
                plans = outcome.plan.smaller()
    return outcome
