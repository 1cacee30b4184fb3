"""What operators write in the shift log, and each alarm's account over a span."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal

from msgspec import Struct

from swingwatch.alarms.alarm import Alarm, AlarmEvent
from swingwatch.alarms.book import Action, Book, Note, Shelved, ShelvedBand, ShelvedTone, Shelving
from swingwatch.alarms.guides import Advice, guides_for
from swingwatch.alarms.rules import LevelName
from swingwatch.config import GatewaySettings
from swingwatch.events.words import Names, area_names

VERDICT_WORDS = {"real": "real", "false": "false", "test": "a test"}


class Deed(Struct, kw_only=True):
    """One thing that an operator did."""

    at: float
    by: str
    what: str
    alarm: str | None = None
    event: str | None = None
    text: str = ""  # the operator's own words


class Account(Struct, kw_only=True):
    """One alarm, with all that has been said of it since."""

    id: str
    level: LevelName  # its highest
    text: str  # as it reached that
    confirmed: bool
    event: str | None
    raised_at: float
    ended_at: float | None
    acknowledged_by: str | None  # since it last escalated
    verdict: Literal["real", "false", "test"] | None  # the newest, on it or on its event
    cause: str
    deeds: list[Deed]
    called: list[str]  # the routes that were called since nobody acknowledged it
    guides: list[Advice]  # as they are now


class Shift(Struct, kw_only=True):
    start: float
    end: float
    alarms: list[Account]
    deeds: list[Deed]
    shelved: list[Shelved]  # these three as they stood at the end
    shelved_bands: list[ShelvedBand]
    shelved_tones: list[ShelvedTone]
    verdicts: dict[str, int]  # of the alarms, with "none" for those that have no verdict
    false_share: float | None  # of those that are real or false
    known_from: float | None = None  # if the log's entries before this time have been dropped


def shift_of(
    span: tuple[float, float],
    changes: Sequence[AlarmEvent],
    acknowledged_late: Sequence[AlarmEvent],
    actions: Sequence[Action],
    event_ids: Mapping[str, str],
    settings: GatewaySettings,
    names: Names,
) -> Shift:
    """`changes` are all those of the alarms that were up in the span, and `actions` all in the log.
    `acknowledged_late` are of alarms that had ended before it, as at a handover.
    `event_ids` has the present id of each event that has had another."""
    (start, end), shelves, lives = span, Book(), dict[str, list[AlarmEvent]]()
    for change in changes:
        lives.setdefault(change.alarm.id, []).append(change)
    notes: dict[str, list[Note]] = {}
    for each in actions:
        if isinstance(each, Note):
            subject = each.alarm or event_ids.get(each.event or "", each.event or "")
            notes.setdefault(subject, []).append(each)
        elif each.at <= end:
            shelves.apply(each)
    accounts = []
    for alarm_id, life in lives.items():
        events = {event_ids.get(own, own) for each in life if (own := each.alarm.event)}
        own_notes = [note for subject in (alarm_id, *events) for note in notes.get(subject, ())]
        accounts.append(_account(life, own_notes, settings, names))
    deeds = deeds_of([*changes, *acknowledged_late], actions, names)
    counts = Counter[str](each.verdict or "none" for each in accounts)
    judged = counts["real"] + counts["false"]
    return Shift(
        start=start,
        end=end,
        alarms=accounts,
        deeds=[each for each in deeds if start <= each.at <= end],
        shelved=[each for _, each in sorted(shelves.shelved_at(end).items())],
        shelved_bands=shelves.bands_at(end),
        shelved_tones=shelves.tones_at(end),
        verdicts={name: counts[name] for name in (*VERDICT_WORDS, "none")},
        false_share=counts["false"] / judged if judged else None,
    )


def deeds_of(changes: Iterable[AlarmEvent], actions: Iterable[Action], names: Names) -> list[Deed]:
    """Oldest first."""
    seen = (_acknowledgement(each.alarm) for each in changes if each.event == "acknowledged")
    return sorted([*seen, *(_deed(each, names) for each in actions)], key=lambda each: each.at)


def _account(
    life: list[AlarmEvent], notes: list[Note], settings: GatewaySettings, names: Names
) -> Account:
    stated = [each.alarm for each in life if each.event in ("raised", "escalated", "updated")]
    gravest = max(reversed(stated), key=lambda each: each.rank, default=life[0].alarm)
    seen = [each.alarm for each in life if each.event in ("escalated", "acknowledged")]
    verdicts = sorted((each for each in notes if each.verdict), key=lambda each: each.at)
    return Account(
        id=gravest.id,
        level=gravest.level,
        text=gravest.text,
        confirmed=gravest.confirmed,
        event=gravest.event,
        raised_at=gravest.raised_at,
        ended_at=life[-1].alarm.ended_at,
        acknowledged_by=seen[-1].acknowledged_by if seen else None,
        verdict=verdicts[-1].verdict if verdicts else None,
        cause=verdicts[-1].cause if verdicts else "",
        deeds=deeds_of(life, notes, names),
        called=[route for each in life for route in each.routes],
        guides=guides_for(gravest, settings, names),
    )


def _acknowledgement(alarm: Alarm) -> Deed:
    at, by = alarm.acknowledged_at or 0.0, alarm.acknowledged_by or ""
    text = alarm.acknowledged_reason or ""
    return Deed(at=at, by=by, what="acknowledged", alarm=alarm.id, text=text)


def _deed(action: Action, names: Names) -> Deed:
    at, by = action.at, action.by
    if isinstance(action, Note):
        what = f"judged it {VERDICT_WORDS[action.verdict]}" if action.verdict else "noted"
        text = "\n".join(filter(None, [action.cause and f"Cause: {action.cause}", action.text]))
        return Deed(at=at, by=by, what=what, alarm=action.alarm, event=action.event, text=text)
    thing = shelved_words(action, names)
    hours = (action.until - at) / 3600
    what = f"shelved {thing} for {hours:.3g} h" if hours > 0 else f"put back {thing}"
    return Deed(at=at, by=by, what=what, text=action.reason)


def shelved_words(shelf: Shelved | Shelving | ShelvedBand | ShelvedTone, names: Names) -> str:
    if isinstance(shelf, Shelved | Shelving):
        areas = [shelf.area] if isinstance(shelf, Shelved) else shelf.areas
        return area_names(areas, names, len(areas))
    band = f"{shelf.from_hz:g} to {shelf.to_hz:g} Hz"
    if isinstance(shelf, ShelvedBand):
        return band
    return f"{band} at {shelf.terminal} in {area_names([shelf.area], names)}"
