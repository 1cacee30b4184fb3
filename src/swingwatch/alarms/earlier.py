"""What a late report calls for. Each of its windows is weighed as it would have been on time."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from swingwatch.alarms import findings, rules
from swingwatch.alarms.findings import Claims, Finding, lasting_level
from swingwatch.arrays import WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events.earlier import News
from swingwatch.events.sightings import sightings_in
from swingwatch.record import Notice, Record, Window


def earlier_findings(
    news: Iterable[News], record: Record, settings: GatewaySettings
) -> Iterator[Finding]:
    """One for each swing: that of its largest window, at the level that its windows reach."""
    for first, last, notices in news:
        weighed = (_finding(end, notice, record, settings) for end, notice in notices)
        if found := [each for each in weighed if each and each.raises]:
            within_s = rules.HOLD_S if found[0].sighting.confirmed else WINDOW_S
            # Each of these looks at all the spans that hold it, and every span holds one.
            ends = range(found[0].end, found[-1].end + within_s, within_s)
            level = max(lasting_level(found, end, within_s) for end in ends)
            loudest = max(found, key=lambda each: (each.raises >= level, each.size.scale))
            yield loudest._replace(raises=level, earlier_ends=(first, last))


def _finding(end: int, notice: Notice, record: Record, settings: GatewaySettings) -> Finding | None:
    if notice.kind == "oscillating" or not rules.is_possible(notice.frequency_hz):
        return None
    then = replace(
        record, window=Window(end - WINDOW_S, end), modes=[], withheld=[], notices=[notice]
    )
    if not notice.confirmed:
        return next(iter(Claims(then, settings).of(notice.areas[0])), None)
    (seen,) = sightings_in(then)
    return findings.of_notice(seen, notice.claims, record.hostile_budget, settings)
