"""What a drill found, for people and for programs."""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import product

from msgspec import Struct

from drill.history import DEADLINE_S, of_kind
from drill.judge import Grade, Judgement
from drill.observations import Fault, Replayed, Streamed
from swingwatch.arrays import STEP_S, WINDOW_S

PROMISES = ("P1", "P2", "P3", "P4", "P5")
SWING_PROMISES = ("P6", "P7")  # they need the honest areas' own reports
CALM = "(none noted)"
LEAST_USEFUL_SHARE = 0.5  # refusing everything would keep every promise
SHOWN = 5
Paired = dict[int, set[str]]  # for each honest pair, its machines and all the nodes on them
# The cluster's own doing, as against a judgement on the samples.
OUTAGE_REASONS = {"missed_deadline", "too_few_areas", "overloaded", "solver_failed"}


class Tally(Struct):
    """The first versions of the windows that one kind of fault could have touched."""

    several_machines: bool = False
    faults: int = 0
    mid_solve: int = 0
    resumed: int = 0  # solves that another coordinator finished from a checkpoint
    windows: int = 0
    worst_delay_s: float = 0.0
    late_events: int = 0
    answerable_windows: int = 0
    refused: dict[str, int] = {}  # of those, by reason
    answerable_modes: int = 0
    answered_modes: int = 0


class DrillReport(Struct):
    passed: bool
    broken: dict[str, list[str]]
    failures: list[str]  # other than of a promise
    kinds: dict[str, Tally]
    records: int
    modes_checked: int
    modes_tipped: int
    replays: int
    acknowledged_share: float
    swing_counts: dict[str, int] = {}


def summarize(judgement: Judgement, areas: int, paired: Paired | None = None) -> DrillReport:
    seen, faults = judgement.seen, of_kind(judgement.seen.history, Fault)
    kinds = _tally(judgement, faults)
    share = _acknowledged_share(judgement, areas)
    failures = [f"after {f.kind}, not recovered: {f.unrecovered}" for f in faults if f.unrecovered]
    ordinary = [tally for tally in kinds.values() if not tally.several_machines]
    answerable = sum(tally.answerable_modes for tally in ordinary)
    if (answered := sum(t.answered_modes for t in ordinary)) < LEAST_USEFUL_SHARE * answerable:
        failures.append(f"only {answered} of {answerable} answerable modes were answered")
    if share < LEAST_USEFUL_SHARE:
        failures.append(f"only {share:.0%} of the samples were acknowledged")
    if len(ordinary) == len(kinds):
        failures += _breaks_in_continuity(judgement, paired or {})
    swings = judgement.swings
    promises = [
        *PROMISES,
        *SWING_PROMISES * bool(swings),
        *(v.promise for v in judgement.violations),
    ]
    return DrillReport(
        passed=not (failures or judgement.violations),
        broken={p: [v.what for v in judgement.violations if v.promise == p] for p in promises},
        failures=failures,
        kinds=kinds,
        records=len(seen.first),
        modes_checked=sum(len(grade.record.modes) for grade in judgement.grades),
        modes_tipped=sum(grade.counts["tipped"] for grade in judgement.grades),
        replays=len(of_kind(seen.history, Replayed)),
        acknowledged_share=share,
        swing_counts=swings.counts if swings else {},
    )


def _breaks_in_continuity(judgement: Judgement, paired: Paired) -> Iterator[str]:
    """With one machine failed at most, honest pairs lose no sample, and no vote to that fault."""
    for area in (area for area in paired if len(judgement.held.get(area, ())) != 1):
        yield f"area {area} has a standby, but acknowledged {judgement.held.get(area)}"
    firsts = [grade.record for grade in judgement.grades if grade.record.version == 1]
    for fault, record in product(of_kind(judgement.seen.history, Fault), firsts):
        hit = [a for a in record.silent if fault.target.partition(" ")[0] in paired.get(a, ())]
        if hit and fault.from_s - STEP_S < record.window.end <= fault.to_s:
            yield f"areas {hit} have standbys, but are silent in window {record.window.end}"


def _tally(judgement: Judgement, faults: Sequence[Fault]) -> dict[str, Tally]:
    kinds = {CALM: Tally()}
    for fault in sorted(faults, key=lambda fault: fault.kind):
        tally = kinds.setdefault(fault.kind, Tally(fault.several_machines))
        tally.faults += 1
        tally.mid_solve += fault.mid_solve
    full_from_s = sorted(spans[0][0] + WINDOW_S for spans in judgement.held.values() if spans)
    seen = judgement.seen
    late = Counter(
        seen.records[s.body].window.end for s in of_kind(seen.history, Streamed) if s.is_late
    )
    for grade in (grade for grade in judgement.grades if grade.record.version == 1):
        end = grade.record.window.end
        arrived_s = judgement.seen.first["window", end, 1].at_s
        blamed = [fault for fault in faults if fault.from_s <= arrived_s and end <= fault.to_s]
        tally = kinds[
            max(reversed(blamed), key=lambda f: f.several_machines).kind if blamed else CALM
        ]
        tally.late_events += late[end]
        has_samples = not full_from_s or end >= full_from_s[len(full_from_s) // 2]
        _count(tally, grade, arrived_s - end, has_samples)
    return kinds


def _count(tally: Tally, grade: Grade, delay_s: float, has_samples: bool) -> None:
    record = grade.record
    tally.windows += 1
    tally.worst_delay_s = max(tally.worst_delay_s, delay_s)
    tally.resumed += bool(record.solver and record.solver.resumed_from_round is not None)
    if grade.counts["answerable"] and has_samples:
        tally.answerable_windows += 1
        tally.answerable_modes += grade.counts["answerable"]
        tally.answered_modes += grade.counts["answered"] if delay_s <= DEADLINE_S else 0
        if record.reason:
            tally.refused[record.reason] = tally.refused.get(record.reason, 0) + 1


def _acknowledged_share(judgement: Judgement, areas: int) -> float:
    ends = judgement.seen.watched_ends
    if len(ends) < 2:
        return 0.0
    spans = (span for spans in judgement.held.values() for span in spans)
    covered_s = sum(max(0, min(to_s, ends[-1]) - max(from_s, ends[0])) for from_s, to_s in spans)
    return covered_s / (areas * (ends[-1] - ends[0]))


def describe(report: DrillReport) -> Iterator[str]:
    yield f"{'fault':26}times mid-solve resumed  worst delay   answered  answerable windows refused"
    for name, tally in report.kinds.items():
        refused = ", ".join(f"{n} {reason}" for reason, n in Counter(tally.refused).most_common())
        yield (
            f"{name + ' *' * tally.several_machines:26}{tally.faults:5}{tally.mid_solve:10}"
            f"{tally.resumed:8}{tally.worst_delay_s:11.2f} s"
            f"{f'{tally.answered_modes}/{tally.answerable_modes}':>11}  {refused or '0'}"
        )
    single = [tally for tally in report.kinds.values() if not tally.several_machines]
    lost = sum(n for t in single for reason, n in t.refused.items() if reason in OUTAGE_REASONS)
    if len(single) < len(report.kinds):
        yield "* several machines at once"
    yield (
        f"With one machine failed at most: worst delay {max(t.worst_delay_s for t in single):.2f} s"
        f"; {lost} of {sum(t.answerable_windows for t in single)} answerable windows lost."
    )
    evidence = {
        "P1": f"{report.records} records",
        "P3": f"{sum(tally.late_events for tally in report.kinds.values())} late events",
        "P4": f"{report.modes_checked} modes, {report.modes_tipped} against the honest median",
        "P5": f"{report.replays} replays, {report.acknowledged_share:.1%} of samples acknowledged",
    }
    if counts := report.swing_counts:
        evidence["P6"] = f"{counts['reported']} reported swings, {counts['owed']} alarms owed"
        evidence["P7"] = f"{counts['notices']} confirmed notices, {counts['alarms']} alarms"
    for promise, breaches in report.broken.items():
        state = f"BROKEN {len(breaches)} times" if breaches else "kept"
        yield f"{promise} {state}" + (f" ({evidence[promise]})" if promise in evidence else "")
        yield from (f"  {what}" for what in breaches[:SHOWN])
    if not report.swing_counts:
        yield "P6 and P7 were not checked: only a drill's own areas write down what they report"
    yield from report.failures
    yield "passed" if report.passed else "FAILED"
