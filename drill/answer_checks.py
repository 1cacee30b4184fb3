"""Checks that a gateway answers in time, and never passes off a part of the truth as the whole.

The numbers are those of tests/drill/PROMISES.md.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from drill.history import Seen, Span, Violation, merged, of_kind
from drill.observations import Asked, Listening, Observation

LONGEST_WAIT_S = 20.0  # of a request, which may ask the ledger several times
LONGEST_DOWNLOAD_S = 150.0  # which outlasts any one episode of narrow links
BEHIND_S = 10.0  # a gateway that lacks a record for this long can tell that it is behind


def answers(history: Sequence[Observation], path: str) -> Iterator[tuple[Asked, Any]]:
    """Those with the status 200, to the paths that match, with their JSON."""
    for asked in of_kind(history, Asked):
        if asked.status == 200 and re.fullmatch(path, asked.path):
            yield asked, msgspec.json.decode(asked.body)


def longest_wait_s(path: str) -> float:
    return LONGEST_DOWNLOAD_S if "/samples?" in path else LONGEST_WAIT_S


def check_answers(seen: Seen) -> list[Violation]:
    checks = _in_time, _trend_whole, _metrics_whole, _ranges_whole
    return list(dict.fromkeys(found for check in checks for found in check(seen)))


def _in_time(seen: Seen) -> Iterator[Violation]:
    alive = of_kind(seen.history, Listening)
    for asked in of_kind(seen.history, Asked):
        if asked.at_s - asked.asked_s >= longest_wait_s(asked.path) and any(
            each.source == asked.source and each.from_s < asked.asked_s < asked.at_s < each.to_s
            for each in alive
        ):
            what = f"a living gateway gave no answer: {asked.source}/{asked.path}"
            yield Violation("promise 74", f"{what} at {asked.asked_s:.0f}")


def _trend_whole(seen: Seen) -> Iterator[Violation]:
    for asked, trend in answers(seen.history, r"v1/trend\?seconds=\d+"):
        shown = {row["end"] for row in trend["rows"] if row["series"] == "window"}
        from_s = asked.at_s - int(asked.path.partition("=")[2]) + BEHIND_S
        for (series, end, _), first in seen.first.items():
            is_owed = series == "window" and end > from_s and first.at_s < asked.asked_s - BEHIND_S
            if is_owed and end not in shown and not any(a <= end <= b for a, b in trend["lacking"]):
                what = f"a trend left a window out, and did not say so: {asked.source}"
                yield Violation("promise 153", f"{what} at {asked.asked_s:.0f}")


def _metrics_whole(seen: Seen) -> Iterator[Violation]:
    for asked in of_kind(seen.history, Asked):
        sequence = re.search(rb"^swingwatch_ledger_sequence (\S+)", asked.body, re.MULTILINE)
        if sequence and re.search(rb"^swingwatch_alarms\{.*\} 0", asked.body, re.MULTILINE):
            old = (each for each in seen.streamed if each.at_s < asked.asked_s - BEHIND_S)
            if any((each.record.sequence or 0) > float(sequence[1]) for each in old):
                what = f"a gateway that was behind counted no alarms: {asked.source}"
                yield Violation("promise 153", f"{what} at {asked.asked_s:.0f}")


def _ranges_whole(seen: Seen) -> Iterator[Violation]:
    """It holds for a history that is shorter than the retention."""
    earlier: dict[str, list[tuple[float, dict[str, list[Span]]]]] = defaultdict(list)
    for asked, answer in answers(seen.history, r"v1/areas/\d+/acknowledged"):
        shown = {
            name: merged(map(tuple, answer["ranges"] + own))
            for name, own in (answer.get("streams", {}) | {"": []}).items()
        }
        for before in (own for at_s, own in earlier[asked.path] if at_s < asked.asked_s):
            for name, spans in before.items():
                if merged(spans + (now := shown.get(name, shown[""]))) != now:
                    what = (
                        f"a range was acknowledged, and then left out: {asked.source}/{asked.path}"
                    )
                    yield Violation("promise 91", f"{what} {name} at {asked.asked_s:.0f}")
        earlier[asked.path].append((asked.at_s, shown))
