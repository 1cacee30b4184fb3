"""Searches for lies that hide a swing or invent a danger, in the records or in the alarms."""

import argparse
import logging
import os
import re
from collections import Counter, defaultdict

from bench.accuracy.report import table
from bench.commands.accuracy import in_parallel
from bench.notices import edges
from bench.notices.search import WINDOWS, Search

Found = dict[str, list[str]]  # each sort of violation, and where it was found


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--areas", type=int, default=40, help="a tenth of them lie")
    add("--stories", type=int, default=60, help=f"of {WINDOWS} windows, or {edges.WINDOWS}")
    add("--trials", type=int, default=12, help="strategies tried on each story")
    add("--seed", type=int, default=0, help="of the first story")
    # It finds the faults of 0.5.0 that the usual search missed. It is off as it is another search.
    # Use both after a change to the alarms: journal/switches.md.
    add("--edges", action="store_true", help="short, late and rough swings, and bands beside them")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)))


def run(options: argparse.Namespace) -> int:
    """Exits with 1 if it finds any."""
    seeds = range(options.seed, options.seed + options.stories)
    windows = edges.WINDOWS if options.edges else WINDOWS
    work = [(seed, options.areas, options.trials, windows, options.edges) for seed in seeds]
    results = in_parallel(_search, work, options.jobs)
    counts = sum((counts for _, counts, _ in results), Counter[str]())
    found: Found = defaultdict(list)
    for own, _, _ in results:
        for sort, places in own.items():
            found[sort] += places
    print(f"{options.stories * options.trials * windows} windows of {options.areas} areas")
    print(*(f"{count} {name}" for name, count in counts.items()), sep=", ")
    print(f"At most {max(most for _, _, most in results)} alarms about swings were up at once.\n")
    rows = [[sort, str(len(places)), places[0]] for sort, places in sorted(found.items())]
    print(table(["Violation", "Trials", "First"], rows) if rows else "No violation was found.")
    return int(bool(found))


def _search(
    seed: int, areas: int, trials: int, windows: int, at_edges: bool
) -> tuple[Found, Counter[str], int]:
    failures = _Failures(logging.ERROR)
    logging.getLogger().handlers = [failures]
    search, found = Search(seed, areas, windows, at_edges), defaultdict(list)
    tried = search.run(trials)
    for number, trial in enumerate(tried):
        for sort in {_sort_of(*violation) for violation in trial.violations}:
            found[sort].append(f"seed {seed}, trial {number}")
    for failure in failures.seen:
        found[f"logged: {failure}"].append(f"seed {seed}")
    counts = {
        "alarms in the honest-only runs": sum(e.event == "raised" for e in search.honest_events),
        "trials that lost a level which rests on votes alone": sum(t.lost_to_votes for t in tried),
        "revisions": sum(record.version > 1 for trial in tried for record in trial.outcome.records),
    }
    return found, Counter(counts), max(trial.most_alarms for trial in tried)


def _sort_of(promise: str, what: str) -> str:
    """Without its figures."""
    what = re.sub(r"\('window'.*?\)|alarm \S+: .*| (at|of) [\d.]+( m?Hz)?|area \d+'s", "", what)
    return f"{promise}: {' '.join(what.strip(': ').split())}"


class _Failures(logging.Handler):
    """A failure that the coordinator survives is a finding too."""

    def __init__(self, level: int) -> None:
        super().__init__(level)
        self.seen: set[str] = set()

    def emit(self, record: logging.LogRecord) -> None:
        self.seen.add(repr(record.exc_info[1]) if record.exc_info else record.getMessage())
