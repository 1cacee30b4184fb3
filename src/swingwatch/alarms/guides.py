"""Where an alarm is, and so which of the site's guides and routes apply to it."""

from msgspec import Struct

from swingwatch.alarms.alarm import Alarm
from swingwatch.alarms.rules import MONITOR_KINDS, Level
from swingwatch.config import GatewaySettings
from swingwatch.config.desk import CallOut, Guide
from swingwatch.events.words import Names, area_names
from swingwatch.phasor.terminal_names import TerminalIndex

MOST_GUIDES = 5  # on one alarm


class Advice(Struct, kw_only=True):
    """A guide, as an alarm shows it."""

    place: str
    text: str
    contact: str


def guides_for(alarm: Alarm, settings: GatewaySettings, names: Names) -> list[Advice]:
    """The terminal's, then the mode's, and then the areas'.

    The loudest area is often not the source, so a confirmed swing gets only its source's guide. A
    mode's guide would not stop a forced swing. The monitor's own alarms get only the contacts."""
    is_swing = alarm.confirmed and alarm.kind not in (*MONITOR_KINDS, "split")
    areas = alarm.source_areas[:1] if is_swing else alarm.areas
    modes = [] if alarm.kind == "forced" or alarm.terminal else _modes_of(alarm, settings)
    guides, (at, terminal) = settings.guides, _terminal_of(alarm) or (None, "")
    own = [g for g in guides if g.terminal and g.area == at]
    own = [own[row] for row in TerminalIndex(g.terminal or "" for g in own).rows(terminal)]
    own += [g for g in guides if g.mode in modes]
    own += [g for area in areas for g in guides if g.area == area and not g.terminal]
    shown = [as_advice(each, names) for each in own]
    if alarm.kind in MONITOR_KINDS:
        shown = [Advice(place=a.place, text="", contact=a.contact) for a in shown if a.contact]
    return shown[:MOST_GUIDES]


def as_advice(guide: Guide, names: Names) -> Advice:
    place = guide.mode or area_names([guide.area or 0], names)
    place = f"{guide.terminal} in {place}" if guide.terminal else place
    return Advice(place=place, text=guide.text, contact=guide.contact)


def advice_words(alarm: Alarm, guides: list[Advice]) -> str:
    """As plain text. The fixed advice stands unless a guide has a text."""
    parts = [] if any(each.text for each in guides) else [alarm.advice]
    for each in guides:
        parts += [f"Guide for {each.place}:\n{each.text}"] if each.text else []
        parts += [f"Contact for {each.place}: {each.contact}"] if each.contact else []
    return "\n\n".join(parts)


def is_for(route: CallOut, alarm: Alarm, settings: GatewaySettings) -> bool:
    """Any one of a route's places is enough. It errs towards calling: any area that the alarm
    names counts, whether it is the source or not."""
    about = "monitor" if alarm.kind in MONITOR_KINDS else "grid"
    if alarm.rank < Level[route.level.upper()] or route.about not in ("anything", about):
        return False
    _, terminal = _terminal_of(alarm) or (None, "")
    return (
        not (route.modes or route.areas or route.terminals)
        or not {*alarm.areas, *alarm.source_areas}.isdisjoint(route.areas)
        or not set(_modes_of(alarm, settings)).isdisjoint(route.modes)
        or bool(terminal and TerminalIndex(route.terminals).rows(terminal))
    )


def _modes_of(alarm: Alarm, settings: GatewaySettings) -> list[str]:
    hz = alarm.frequency_hz
    return [mode.name for mode in settings.modes if hz and mode.from_hz <= hz < mode.to_hz]


def _terminal_of(alarm: Alarm) -> tuple[int, str] | None:
    if alarm.terminal:
        return alarm.areas[0], alarm.terminal
    return (alarm.source.area, alarm.source.terminal) if alarm.source else None
