"""The tables of `bench phases`. A time is the median over the answered windows, in ms."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from itertools import pairwise
from typing import SupportsFloat

import numpy as np

from bench.phases.marks import AreaMarks, LeaderMarks, Used
from bench.phases.run import Run, Window
from bench.scoring import judge_records

SHARES = (0.5, 0.9, 1.0)
SLOWEST_SHARE = 0.1
STRETCHES = {  # by the step that begins each
    "first report": "Until all but f have reported",
    "enough reports": "From then until it asks or decides",
    "verdict": "Until the ledger has the record",
}


def describe(run: Run) -> str:
    answered = [w for w in run.windows if w.record and w.record.modes and w.leader and w.areas]
    if not any(window.record for window in run.windows):
        return f"No client got a record.\n\n{_machines(run)}"
    parts = [_answers(run), _machines(run)]
    if answered:
        answered.sort(key=lambda window: max(window.clients_s))
        slowest = answered[int(len(answered) * (1 - SLOWEST_SHARE)) :]
        parts.append(_delays(answered))
        for title, windows in (("All answered windows", answered), ("The slowest tenth", slowest)):
            parts += [f"## {title}", _phases(run, windows), _areas(windows), _leader(windows)]
        parts.append(_last_machines(run, answered))
    return "\n\n".join(parts)


def _table(heading: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in (heading, ["---"] * len(heading), *rows))


def _ms(seconds: Iterable[SupportsFloat], digits: int = 0) -> list[str]:
    return [f"{1e3 * float(each):.{digits}f}" for each in seconds]


def _answers(run: Run) -> str:
    records = [window.record for window in run.windows if window.record]
    counts = judge_records(run.simulation, records).counts
    alike = sum(len(w.clients_s) == run.clients and len(w.bodies) == 1 for w in run.windows)
    sizes = [len(min(window.bodies)) for window in run.windows if window.bodies]
    trips_ms = _ms(np.quantile([clock.round_trip_s for clock in run.clocks.values()], [0, 1]), 2)
    return (
        f"{len(run.windows)} windows, of which {alike} reached all {run.clients} clients alike; "
        f"refusals {dict(Counter(record.reason for record in records if record.reason))}\n"
        f"answered {counts['answered']} of {counts['answerable']} answerable modes; "
        f"{counts['misleading']} of {counts['published']} published modes misleading\n"
        f"{sum(w.versions > 1 for w in run.windows)} windows were revised, "
        f"{sum(w.versions - 1 for w in run.windows)} times in all\n"
        f"{np.mean([len(record.silent) for record in records]):.1f} areas silent; a record has "
        f"{np.median(sizes):.0f} bytes, and at most {max(sizes)}; "
        f"round trips from the clients take {' to '.join(trips_ms)} ms"
    )


def _machines(run: Run) -> str:
    rows = []
    for name, (first, *_, last) in (each for each in run.readings.items() if len(each[1]) > 1):
        span_s = last.at_s - first.at_s
        spent_s = (
            getattr(last, k) - getattr(first, k) for k in ("busy_s", "stolen_s", "disk_wait_s")
        )
        moved = last.sent_bytes - first.sent_bytes, last.written_bytes - first.written_bytes
        cores = {role: (s - first.cpu_s.get(role, 0)) / span_s for role, s in last.cpu_s.items()}
        rows.append(
            [
                name,
                *(f"{100 * each / span_s / last.cores:.1f}" for each in spent_s),
                *(f"{each / span_s / 1e6:.1f}" for each in moved),
                ", ".join(f"{role} {used:.2f}" for role, used in cores.items() if used >= 0.005),
            ]
        )
    heading = "Machine", "Busy, %", "Stolen, %", "On disk, %", "Sent, MB/s", "Written, MB/s"
    return _table([*heading, "Cores"], rows)


def _delays(windows: list[Window]) -> str:
    delays_s = {
        "To one client": [at_s for window in windows for at_s in window.clients_s],
        "To the slowest client": [max(window.clients_s) for window in windows],
    }
    rows = ([name, *_ms(np.quantile(own, [0.5, 0.99, 1]))] for name, own in delays_s.items())
    return _table([f"Delay of {len(windows)} answered windows", "Typical", "p99", "Worst"], rows)


def _phases(run: Run, windows: list[Window]) -> str:
    finished_s: dict[str, list[Sequence[float]]] = defaultdict(list)
    for window in windows:
        assert window.leader
        phases = {
            "Areas have reported": [marks.sent_s for marks in window.areas],
            "Machines have reported": list(_reported_s(run, window).values()),
            "The leader has read the reports": [at_s for _, at_s in window.leader.reports],
            "Clients have the record": window.clients_s,
        } | {f"The leader: {name}": [used.wall] for name, used in window.leader.steps.items()}
        for number, at_s, _ in (reply for marks in window.areas for reply in marks.replies):
            phases.setdefault(f"Areas have answered round {number}", []).append(at_s)
        for name, times_s in phases.items():
            finished_s[name].append(np.quantile(times_s, SHARES).tolist())
    medians_s = {name: np.median(own, axis=0) for name, own in finished_s.items()}
    rows = (
        [name, *_ms(own), str(len(finished_s[name]))]
        for name, own in sorted(medians_s.items(), key=lambda each: each[1][0])
    )
    return _table(["From the window's end", "Half", "90%", "The last", "Windows"], rows)


def _reported_s(run: Run, window: Window) -> dict[str, float]:
    in_order = sorted(window.areas, key=lambda marks: marks.sent_s)
    return {run.machine_of[marks.area]: marks.sent_s for marks in in_order}


def _areas(windows: list[Window]) -> str:
    """Means, so that they add up."""
    parts: dict[str, Callable[[AreaMarks], float]] = {
        "Computing": lambda m: m.closing.computing - m.closing.sending,
        "Sending": lambda m: m.closing.sending,
        "Waiting for a core": lambda m: m.woken_late_s + m.closing.queued,
        "Waiting for samples": lambda m: m.asleep_s,
        "Blocked, as on disk": lambda m: m.closing.wall - m.closing.computing - m.closing.queued,
        "Computing later, in the rounds": lambda m: sum(cpu_s for _, _, cpu_s in m.replies),
    }
    groups: dict[str, list[AreaMarks]] = defaultdict(list)
    for window in windows:
        in_order = sorted(window.areas, key=lambda marks: marks.sent_s)
        cut = int(len(in_order) * (1 - SLOWEST_SHARE))
        groups["The first 90%"] += in_order[:cut]
        groups["The last 10%"] += in_order[cut:]
        groups["The last one"] += in_order[-1:]
    rows = (
        [
            name,
            *_ms((np.mean([part(marks) for marks in group]) for part in parts.values()), 1),
            f"{np.mean([marks.sensors for marks in group]):.0f}",
        ]
        for name, group in groups.items()
    )
    return _table(["Until an area reports", *parts, "Sensors"], rows)


def _leader(windows: list[Window]) -> str:
    spent: dict[str, list[Used]] = defaultdict(list)
    for leader in (window.leader for window in windows if window.leader):
        for name, used in _stretches(leader).items():
            spent[name].append(used)
    rows = []
    for name, own in spent.items():
        total = sum(own, Used())
        waiting_s = total.wall - total.computing - total.queued
        parts_s = (
            total.wall,
            total.computing - total.sending,
            total.sending,
            total.queued,
            waiting_s,
        )
        rows.append([name, *_ms((each / len(own) for each in parts_s), 1)])
    heading = "Mean", "Computing", "Sending", "Waiting for a core", "Waiting for others"
    return _table(["The leader", *heading], rows)


def _stretches(leader: LeaderMarks) -> dict[str, Used]:
    stretches: dict[str, Used] = defaultdict(Used)
    for (name, began), (_, ended) in pairwise(leader.steps.items()):
        label = STRETCHES.get(name, "In the rounds")
        stretches[label] += ended - began
    return stretches


def _last_machines(run: Run, windows: list[Window]) -> str:
    last = Counter(max((at := _reported_s(run, w)), key=at.__getitem__) for w in windows)
    own: dict[str, list[AreaMarks]] = defaultdict(list)
    for marks in (marks for window in windows for marks in window.areas):
        own[run.machine_of[marks.area]].append(marks)
    rows = (
        [
            name,
            str(last[name]),
            *_ms([np.median([_reported_s(run, window).get(name, np.inf) for window in windows])]),
            f"{len(marks) / len(windows):.0f}",
            f"{sum(each.sensors for each in marks) / len(windows):.0f}",
            *_ms([np.mean([each.closing.computing for each in marks])], 1),
        ]
        for name, marks in sorted(own.items())
    )
    heading = "Windows in which it was last", "Done at", "Areas", "Sensors", "An area computes for"
    return _table(["Machine", *heading], rows)
