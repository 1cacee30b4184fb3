"""An unconfirmed alert for a mode whose damping more than f areas measure as low, while others
contradict them. Either side may be the liars'.

It names no area, so it takes none of the room that an area has for its own claims. It needs an
honest area's vote, and a frequency has one, so liars cannot fill the log with it.
"""

from collections.abc import Iterator

from swingwatch.alarms.alarm import Alarm, Statement
from swingwatch.alarms.book import Book
from swingwatch.alarms.calls import Call, ending
from swingwatch.alarms.cover import is_beside
from swingwatch.alarms.evidence import Evidence
from swingwatch.alarms.rules import ALERT, HOLD_S, RULES, UNCONFIRMED_HOLD_S
from swingwatch.alarms.shelf import Shelf
from swingwatch.events.sightings import Sighting
from swingwatch.events.words import size_words
from swingwatch.signals.swing import same_swing


def calls(evidence: Evidence, book: Book) -> Iterator[Call]:
    active, shelf = book.active(), Shelf(book, evidence)

    def is_confirmed(hz: float | None) -> bool:
        return any(is_beside(each, hz) and not each.earlier_ends for each in active)

    for alarm in (each for each in active if each.is_disputed):
        if shelf.silences(alarm.frequency_hz, alarm.size):
            yield ending(alarm, "shelved")
        elif is_confirmed(alarm.frequency_hz):
            yield ending(alarm, "cleared")
        elif not _windows(alarm.frequency_hz or 0.0, UNCONFIRMED_HOLD_S, evidence):
            yield ending(alarm, "lapsed")
    for seen in evidence.last_added.disputed if evidence.last_added else ():
        hz = seen.frequency_hz
        is_told = is_confirmed(hz) or any(_is_about(alarm, hz) for alarm in active)
        has_lasted = _windows(hz, HOLD_S, evidence) >= RULES["withheld"].windows
        if has_lasted and not is_told and not shelf.silences(hz, seen.size):
            yield Call(None, _statement(seen), ALERT, is_urgent=True)


def _is_about(alarm: Alarm, hz: float) -> bool:
    return alarm.is_disputed and same_swing(alarm.frequency_hz or 0.0, hz)


def _windows(hz: float, within_s: int, evidence: Evidence) -> int:
    looks = evidence.windows(within_s)
    return sum(any(same_swing(each.frequency_hz, hz) for each in look.disputed) for look in looks)


def _statement(seen: Sighting) -> Statement:
    return Statement(
        kind="unconfirmed",
        text=f"Unconfirmed low damping: {seen.frequency_hz:.2f} Hz, {size_words(seen.size)}. More"
        f" areas than may lie measure under {seen.low_votes_pct:.1f}%, but others disagree.",
        seen_at=seen.end,
        frequency_hz=seen.frequency_hz,
        damping_range_pct=seen.damping_range_pct,
        **seen.size.fields(),
    )
