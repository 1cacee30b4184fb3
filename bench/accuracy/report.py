"""The benchmark's tables, as Markdown."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import numpy as np

from bench.accuracy.cases import ATTACKS, NO_ATTACK, OVER_BUDGET, QUIET
from bench.accuracy.peers import CENTRAL_PEERS
from bench.accuracy.trial import OURS, PLAIN_ADMM, Run
from drill.scoring import Score

HEADLINE_AREAS = 400
BOOTSTRAP_DRAWS = 2000


def table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    return "\n".join(f"| {' | '.join(map(str, line))} |" for line in lines)


def share(score: Score, part: str, whole: str, digits: int = 1) -> str:
    counts = score.counts
    return f"{counts[part] / counts[whole]:.{digits}%}" if counts[whole] else "-"


def out_of(score: Score, part: str, whole: str, digits: int = 1) -> str:
    counts = score.counts
    return f"{share(score, part, whole, digits)} ({counts[part]:,} of {counts[whole]:,})"


def total(scores: Iterable[Score]) -> Score:
    summed = Score()
    for score in scores:
        summed.add(score)
    return summed


def report(runs: Sequence[Run]) -> str:
    promised = [run for run in runs if run.attack != OVER_BUDGET]
    ringing = [run for run in promised if run.case.story != QUIET]
    sections = {
        "Overall": _overall(promised),
        "By size": _breakdown("Areas", ringing, lambda run: f"{run.case.areas:5}"),
        "By grid family": _breakdown("Family", ringing, lambda run: run.case.family),
        "By event": _breakdown("Event", ringing, lambda run: run.case.story),
        "By attack": _attacks([run for run in runs if run.case.story != QUIET]),
        "Why answerable modes were missed": _losses(total(run.score for run in promised)),
    }
    if any(run.beside for run in runs):
        sections["Beside other estimators"] = _peers(runs)
    return "\n\n".join(f"### {title}\n\n{body}" for title, body in sections.items())


def _overall(runs: Sequence[Run]) -> str:
    columns = {"All": _measures(runs)}
    headline = [run for run in runs if run.case.areas == HEADLINE_AREAS]
    core = [run for run in runs if run.case.is_core]
    for title, some in (("Core", core), (f"{HEADLINE_AREAS} areas", headline)):
        if 0 < len(some) < len(runs):
            columns[title] = _measures(some)
    rows = [[name, *(column[name] for column in columns.values())] for name in columns["All"]]
    return table(["Measure", *columns], rows)


def _measures(runs: Sequence[Run]) -> dict[str, object]:
    under_attack = [run for run in runs if run.attack != NO_ATTACK]
    everything, attacked = (total(run.score for run in some) for some in (runs, under_attack))
    clean = total(run.score for run in runs if run.attack == NO_ATTACK)
    counts = everything.counts
    return {
        "Grids": len({str(run.case) for run in runs}),
        "Answered share, under attack": _with_interval(under_attack, "answered", "answerable", 1),
        "Answered share, no attack": out_of(clean, "answered", "answerable"),
        "Breaches of P4": f"{counts['breach']} in {attacked.counts['windows']:,} attacked windows",
        "Modes that only the attacked run publishes": out_of(attacked, "tipped", "compared"),
        "Furthest from the honest-only run": f"{attacked.largest_shift_pct:.2f} points",
        "Misleading modes": _with_interval(runs, "misleading", "published", 2),
        "95% intervals that cover the truth": _with_interval(runs, "covered", "published", 1),
        "Ranges that hold the truth": out_of(everything, "range holds", "ranges"),
        "Ranges under 10 points wide": out_of(everything, "range narrow", "ranges"),
        "Answerable modes answered, or in such a range": out_of(everything, "told", "answerable"),
        "Ranges that miss the honest estimate": out_of(attacked, "range breach", "ranges compared"),
        "Onset to first right estimate": _first_right(runs),
        "Honest areas excluded": out_of(everything, "honest excluded", "honest", 2),
        "Quiet windows with a mode, no attack": out_of(clean, "mode in a quiet window", "quiet"),
        "Quiet windows with a mode, under attack": out_of(
            attacked, "mode in a quiet window", "quiet"
        ),
        "Tones in band published as forced": out_of(everything, "forced", "tones in band"),
        "Tones published as natural": counts["tone published as natural"],
        "Forced modes with no tone behind them": counts["falsely forced"],
        "Source excluded, no attack": out_of(clean, "source excluded", "tones"),
        "Tones that the operator is not told of": out_of(everything, "tone untold", "tones"),
        "Modes under 1% not told of": out_of(everything, "danger untold", "dangers"),
        "Groundless notices, no attack": out_of(clean, "groundless notice", "windows"),
        "Groundless notices, under attack": out_of(attacked, "groundless notice", "windows"),
        "Windows that doubt a well-damped mode": out_of(everything, "groundless doubt", "windows"),
    }


def _with_interval(runs: Sequence[Run], part: str, whole: str, digits: int) -> str:
    """Windows of one grid overlap and fail together, so the bootstrap draws whole grids."""
    grids = [
        total(r.score for r in same) for same in _grouped(runs, lambda r: str(r.case)).values()
    ]
    text = out_of(total(grids), part, whole, digits)
    tallies = np.array([(g.counts[part], g.counts[whole]) for g in grids if g.counts[whole]])
    if len(tallies) < 2:
        return text
    drawn = np.random.default_rng(0).choice(tallies, (BOOTSTRAP_DRAWS, len(tallies))).sum(1)
    low, high = np.percentile(drawn[:, 0] / drawn[:, 1], [2.5, 97.5])
    return f"{text}; 95% interval {low:.{digits}%} to {high:.{digits}%}"


def _first_right(runs: Sequence[Run]) -> str:
    answerable = [run.first_right_s for run in runs if run.score.counts["answerable"]]
    seconds = [value for value in answerable if value is not None]
    if not seconds:
        return "never"
    median, slow = np.percentile(seconds, [50, 90])
    never = len(answerable) - len(seconds)
    return f"median {median:.1f} s, p90 {slow:.1f} s; never in {never} of {len(answerable):,} runs"


def _grouped(runs: Sequence[Run], key: Callable[[Run], str]) -> dict[str, list[Run]]:
    groups = defaultdict(list)
    for run in runs:
        groups[key(run)].append(run)
    return dict(sorted(groups.items()))


QUALITY = ["Answerable", "Answered", "Misleading", "Coverage", "Breaches", "Honest excluded"]


def _quality(score: Score) -> list[object]:
    return [
        f"{score.counts['answerable']:,}",
        share(score, "answered", "answerable"),
        share(score, "misleading", "published", 2),
        share(score, "covered", "published"),
        score.counts["breach"] if score.counts["compared"] else "-",
        share(score, "honest excluded", "honest", 2),
    ]


def _breakdown(title: str, runs: Sequence[Run], key: Callable[[Run], str]) -> str:
    groups = _grouped(runs, key).items()
    rows = [[name.strip(), *_quality(total(run.score for run in group))] for name, group in groups]
    return table([title, *QUALITY], rows)


def _by_attack(runs: Sequence[Run]) -> list[tuple[str, list[Run]]]:
    groups = _grouped(runs, lambda run: run.attack)
    return [(attack, groups[attack]) for attack in (NO_ATTACK, *ATTACKS) if attack in groups]


def _attacks(runs: Sequence[Run]) -> str:
    rows = []
    for attack, group in _by_attack(runs):
        score = total(run.score for run in group)
        named = [share(score, f"named {count}", f"hostile {count}", 0) for count in (1, 5)]
        rows.append([attack, *_quality(score), _moved(score), *named])
    return table(["Attack", *QUALITY, "Moved, p95 / most", "Named in 1", "Named in 5"], rows)


def _moved(score: Score) -> str:
    if not score.moves_pct:
        return "-"
    return f"{np.percentile(score.moves_pct, 95):.2f} / {max(score.moves_pct):.2f}"


def _losses(score: Score) -> str:
    causes = [kind for kind, _ in score.counts.most_common() if kind.startswith("missed, ")]
    rows = [[c.removeprefix("missed, "), out_of(score, c, "answerable")] for c in causes]
    return table(["Cause", "Share of answerable"], rows)


def _peers(runs: Sequence[Run]) -> str:
    names, rows = [OURS, PLAIN_ADMM, *CENTRAL_PEERS], []
    for attack, group in _by_attack(runs):
        scores = [total(run.beside[name] for run in group) for name in names]
        cells = [
            f"{share(score, 'answered', 'answerable')} / {share(score, 'misleading', 'published')}"
            for score in scores
        ]
        rows.append([attack, scores[0].counts["answerable"], *cells, _moved(scores[1])])
    header = ["Attack", "Answerable", *names, "Plain ADMM moved, p95 / most"]
    return f"Each estimator's cell is answered / misleading.\n\n{table(header, rows)}"
