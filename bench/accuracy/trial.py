"""Runs one case's windows through the estimator, once without attack and once for each attack."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial

from bench.accuracy.cases import FIRST_END_S, NO_ATTACK, OVER_BUDGET, Case
from bench.accuracy.peers import CENTRAL_PEERS, central_record
from bench.scoring import judge, judge_ranges_against_honest, moves_pct
from bench.textbook import TextbookSolve
from drill.scoring import Score, judge_against_honest
from swingwatch.arrays import LEAD_S, STEP_S, WINDOW_S, Floats
from swingwatch.config import default_hostile_budget
from swingwatch.estimator.area.monitor import Monitor
from swingwatch.estimator.certify.verdict import Verdict
from swingwatch.estimator.consensus.participant import Participant, Respondent
from swingwatch.estimator.in_process import solve_in_process
from swingwatch.estimator.model import LocalFit
from swingwatch.estimator.turns import Turns
from swingwatch.record import Window
from swingwatch.simulator.grid import Grid
from swingwatch.simulator.liars import make_liar
from swingwatch.simulator.truth import WindowTruth
from swingwatch.simulator.world import SAMPLE_WAIT_S, World

OURS, PLAIN_ADMM = "swingwatch", "plain ADMM"
NAMED_WITHIN = (1, 5)  # windows with an estimate
PEER_EVERY = 4  # the peers are slow, so they get one window in this many
CACHE_MIB = 32


@dataclass
class Run:
    """One attack, or none, over a case's windows."""

    case: Case
    attack: str
    score: Score = field(default_factory=Score)
    beside: dict[str, Score] = field(default_factory=lambda: defaultdict(Score))
    first_right_s: float | None = None


class SimulatedCluster:
    """The estimator with its memory, facing one world."""

    def __init__(self, case: Case, attack: str, grid: Grid | None = None) -> None:
        self.world = World(case.scenario(attack), case.areas, case.seed, grid, CACHE_MIB)
        self.run = Run(case, attack)
        self.roster = list(range(case.areas))
        self._liars = {
            liar.area: make_liar(liar.attack, liar.strength, liar.area, liar.colluders, case.seed)
            for liar in self.world.liars
        }
        self._monitors: dict[int, Monitor] = defaultdict(lambda: Monitor(areas=case.areas))
        self._turns = {area: Turns(area, case.areas) for area in self.roster}
        self._reputation = b""
        self._named: set[int] = set()

    def samples(self, area: int, end_s: int) -> Floats:
        return self.world.samples(area, end_s - WINDOW_S - LEAD_S, end_s, end_s + SAMPLE_WAIT_S)

    def observe(self, areas: Iterable[int], end_s: int) -> dict[int, LocalFit | None]:
        """From frequency alone, as currents change no damping."""
        return {area: self._observe(area, end_s) for area in areas}

    def _observe(self, area: int, end_s: int) -> LocalFit | None:
        samples = self.samples(area, end_s)
        in_turn = partial(self._turns[area].fit, end_s, samples)
        return self._monitors[area].observe(end_s, samples, None, in_turn)

    def solve(self, end_s: int, honest: Mapping[int, LocalFit | None]) -> Verdict:
        self._fits = {**honest, **self.observe(self.world.forgers, end_s)}
        verdict = solve_in_process(
            "window", self.roster, self._budget, self._respondents(), self._reputation
        )
        self._reputation = verdict.reputation
        return verdict

    def solve_plainly(self) -> Verdict:
        """The window that `solve` had last."""
        respondents = self._respondents()
        return solve_in_process(
            "window", self.roster, self._budget, respondents, b"", TextbookSolve
        )

    def note(self, end_s: int, verdict: Verdict, score: Score) -> None:
        run, hostile = self.run, self.world.hostile
        excluded = {exclusion.area for exclusion in verdict.excluded}
        self._named |= hostile & (excluded | set(verdict.silent))
        if verdict.modes:
            score.counts["honest"] += len(self.roster) - len(hostile)
            score.counts["honest excluded"] += len(excluded - hostile)
            for each in verdict.excluded:
                if each.area not in hostile:
                    score.failures.append(f"honest excluded: area {each.area}, {each.reason}")
            estimates = run.score.counts["estimates"] + 1
            if estimates in NAMED_WITHIN:
                score.counts[f"hostile {estimates}"] = len(hostile)
                score.counts[f"named {estimates}"] = len(self._named)
        if score.counts["right"] and run.first_right_s is None:
            run.first_right_s = end_s - run.case.onset_s
        score.failures = [f"{run.case} {run.attack} end {end_s}: {line}" for line in score.failures]
        run.score.add(score)

    @property
    def _budget(self) -> int:
        return default_hostile_budget(self.world.areas)

    def _respondents(self) -> dict[int, Respondent]:
        fits = ((area, self._fits[area]) for area in self.roster)
        return {area: self._liars.get(area, Participant)(fit) for area, fit in fits if fit}


def run_case(case: Case, with_peers: bool) -> list[Run]:
    clean = SimulatedCluster(case, NO_ATTACK)
    attacked = [SimulatedCluster(case, attack, clean.world.grid) for attack in case.attacks]
    within_budget = [cluster for cluster in attacked if cluster.run.attack != OVER_BUDGET]
    honest_only = SimulatedCluster(case, NO_ATTACK, clean.world.grid)
    if within_budget:
        honest_only.roster = sorted(set(clean.roster) - within_budget[0].world.hostile)
    clusters = [clean, *attacked]
    for end_s in range(WINDOW_S + LEAD_S, case.last_end_s + 1, STEP_S):
        window = Window(end_s - WINDOW_S, end_s)
        fits = clean.observe(clean.roster, end_s)
        reference = honest_only.solve(end_s, fits)
        ours = [cluster.solve(end_s, fits) for cluster in clusters]
        if end_s < FIRST_END_S:  # these show the grid as it was before the event
            continue
        peers_turn = with_peers and (end_s // STEP_S + case.seed) % PEER_EVERY == 0
        peers_turn = peers_turn and bool(clean.world.answerable(end_s))
        plain = [cluster.solve_plainly() for cluster in clusters if peers_turn]
        for number, cluster in enumerate(clusters):
            truth = cluster.world.truth(end_s)
            score = _score(ours, number, window, truth)
            if cluster in within_budget:
                score.add(judge_against_honest(ours[number].modes, reference))
                score.add(judge_ranges_against_honest(ours[number].withheld, reference))
            if peers_turn:
                cluster.run.beside[OURS].add(score)
                cluster.run.beside[PLAIN_ADMM].add(_score(plain, number, window, truth))
                _run_central_peers(cluster, window, truth)
            cluster.note(end_s, ours[number], score)
    return [cluster.run for cluster in clusters]


def _score(verdicts: list[Verdict], number: int, window: Window, truth: WindowTruth) -> Score:
    """Verdict 0 is the one without attack."""
    score = judge(verdicts[number].as_record(window), truth)
    if number:
        score.moves_pct = moves_pct(verdicts[number].modes, verdicts[0].modes)
    return score


def _run_central_peers(cluster: SimulatedCluster, window: Window, truth: WindowTruth) -> None:
    if cluster.world.liars:  # a central estimator has no area processes to lie to it
        return
    samples = [cluster.samples(area, window.end) for area in cluster.roster]
    for name, peer in CENTRAL_PEERS.items():
        record = central_record(peer, samples, window, truth.free_s, len(truth.modes))
        cluster.run.beside[name].add(judge(record, truth))
