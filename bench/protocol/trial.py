"""One seeded run: faults, then calm, then the history checker."""

from dataclasses import dataclass, field
from functools import cache
from random import Random

from bench.protocol import faults
from bench.protocol.cluster import Cluster
from bench.protocol.ledger import MemoryLedger
from bench.protocol.network import Network
from drill import observations as seen
from drill.history import Violation, check_records, window_ends
from drill.scoring import judge_against_honest
from swingwatch.arrays import DEADLINE_S, LEAD_S, STEP_S, WINDOW_S
from swingwatch.cluster.local import lay_out
from swingwatch.config import ClusterConfig
from swingwatch.estimator.area.local import fit_window
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.consensus.participant import Participant, Respondent
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.gateway.overdue import OVERDUE_AFTER_S, Deadlines, can_be_late, has_deadline
from swingwatch.protocol.timing import latest_end
from swingwatch.record import Record
from swingwatch.simulator.scenario import Scenario, ShortCircuit
from swingwatch.simulator.world import World

AREAS = 10
START_S = 1_800_000_000.0
WARM_UP_S, CALM_S = 5.0, 8.0
SINGLE_FAULT_DELAY_S = 1.5
CONFIG = lay_out(AREAS, "127.0.0", 0)


@dataclass
class Outcome:
    violations: list[Violation]
    failovers: int
    records: list[Record]
    delays_s: dict[int, float] = field(default_factory=dict)  # by window, of its version 1


@cache
def fits() -> list[tuple[dict[int, Respondent], Verdict]]:
    """Three windows of a ringdown, each with its answer when nothing goes wrong."""
    world = World(Scenario(events=[ShortCircuit(at_s=10, size_mhz=150)]), AREAS, seed=1)
    found = []
    for end in (26, 28, 30):
        fits = {a: fit_window(world.samples(a, end - WINDOW_S - LEAD_S, end)) for a in range(AREAS)}
        respondents: dict[int, Respondent] = {a: Participant(fit) for a, fit in fits.items() if fit}
        verdict = solve_in_process("window", range(AREAS), CONFIG.hostile_budget, respondents)
        found.append((respondents, verdict))
    return found


def warmed_up(seed: int, fencing: bool = True, config: ClusterConfig | None = None) -> Cluster:
    network = Network(Random(seed), START_S)
    ledger = MemoryLedger(network, fencing)
    cluster = Cluster(config or CONFIG, [respondents for respondents, _ in fits()], network, ledger)
    for process in (*cluster.coordinators.values(), *cluster.areas.values()):
        cluster.start(process)
    network.run_until(START_S + WARM_UP_S)
    return cluster


def simulate(seed: int, fault_count: int, storm: bool, fencing: bool = True) -> Outcome:
    """In a storm, faults of every kind overlap. Otherwise they hit one machine, one at a time."""
    cluster = warmed_up(seed, fencing)
    network, ledger = cluster.network, cluster.ledger
    first_epoch, calm_at_s = ledger.head.epoch, network.now_s
    for _ in range(fault_count):
        calm_at_s = max(calm_at_s, _strike(cluster, storm))
        network.run_until(network.now_s + network.chance.uniform(0, 2) if storm else calm_at_s + 2)
    network.run_until(calm_at_s + (CALM_S if storm else DEADLINE_S))
    outcome = Outcome([], ledger.head.epoch - first_epoch, [e.record() for _, e in ledger.written])
    for (at_s, _), record in zip(ledger.written, outcome.records, strict=True):
        if (record.series, record.version) == ("window", 1):
            outcome.delays_s[record.window.end] = at_s - record.window.end
    owed = window_ends(START_S + WARM_UP_S, network.now_s - STEP_S)
    outcome.violations += check_records(_history(cluster, outcome, owed), range(AREAS))
    outcome.violations += _unanswered(cluster, outcome, owed[-1:] if storm else owed)
    for record in outcome.records:
        if len(record.silent) <= CONFIG.hostile_budget:
            score = judge_against_honest(
                record.modes, fits()[cluster.window_number(record.window.end)][1]
            )
            outcome.violations += [Violation("P4", failure) for failure in score.failures]
    return outcome


def _strike(cluster: Cluster, storm: bool) -> float:
    """Aims most faults at the leader while it solves. Returns when this one will be over."""
    network, chance = cluster.network, cluster.network.chance
    if chance.random() < 0.7:
        network.run_until(latest_end(network.now_s) + STEP_S + chance.uniform(-0.03, 0.03))
    else:
        network.run_until(network.now_s + chance.uniform(0, STEP_S))
    victim = cluster.leader()
    if victim is None or chance.random() < 0.15:
        victim = chance.choice(list(cluster.coordinators.values()))
    for_s = chance.choice((0.3, 1, 3, 7)) * chance.uniform(0.7, 1.3)
    chance.choice(faults.ANY if storm else faults.ONE_MACHINE)(cluster, victim, for_s)
    return network.now_s + for_s


def _history(cluster: Cluster, outcome: Outcome, owed: range) -> list[seen.Observation]:
    """What a client would have seen, of a gateway that is sent each record as it is written."""
    written, deadlines = cluster.ledger.written, Deadlines()
    history: list[seen.Observation] = [seen.Watched(owed[0], owed[-1])]

    def announce(now_s: float) -> None:
        for end in window_ends(last_s - OVERDUE_AFTER_S, now_s - OVERDUE_AFTER_S):
            for due in deadlines.newly_overdue(end + OVERDUE_AFTER_S, owed[0]):
                history.append(seen.SaidOverdue("gateway", end + OVERDUE_AFTER_S, due))

    last_s = START_S
    for (at_s, entry), record in zip(written, outcome.records, strict=True):
        announce(at_s)
        last_s, end = at_s, record.window.end
        is_late = can_be_late(record) and deadlines.is_late(end, at_s)
        history.append(seen.Streamed("gateway", at_s, entry.body, is_late))
        if has_deadline(record):
            deadlines.recorded(end)
    announce(cluster.network.now_s)
    return [*history, seen.ReadBack("gateway", cluster.network.now_s, [e.body for _, e in written])]


def _unanswered(cluster: Cluster, outcome: Outcome, ends: range) -> list[Violation]:
    """A system that always refuses keeps every promise, so these windows must have estimates."""
    firsts = {r.window.end: r for r in outcome.records if (r.series, r.version) == ("window", 1)}
    found = [
        Violation("P3", f"window {end} was recorded {-delay_s:.2f} s before it closed")
        for end, delay_s in outcome.delays_s.items()
        if delay_s < -0.05
    ]
    for end in ends:
        if end not in firsts or firsts[end].status != "estimate":
            found.append(Violation("answer", f"window {end} got no estimate"))
        elif outcome.delays_s[end] > SINGLE_FAULT_DELAY_S:
            found.append(Violation("delay", f"window {end} took {outcome.delays_s[end]:.2f} s"))
    return found


def without_faults(seed: int, end: int) -> Record:
    """That window's record in a calm run. It has the same history, which `fits` lacks."""
    cluster = warmed_up(seed)
    cluster.network.run_until(end + 1)
    records = (entry.record() for _, entry in cluster.ledger.written)
    return next(each for each in records if (each.series, each.window.end) == ("window", end))
