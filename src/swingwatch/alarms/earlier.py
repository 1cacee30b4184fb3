"""What a late report calls for. Each of its windows is weighed as it would have been on time."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator
from functools import cache

from msgspec.structs import replace

from swingwatch.alarms import findings, rules
from swingwatch.alarms.findings import RINGS_ON_S, Claims, Finding, lasting_level
from swingwatch.alarms.rules import NONE, Level
from swingwatch.arrays import STEP_S, WINDOW_S
from swingwatch.config import GatewaySettings
from swingwatch.events.earlier import Dated, News
from swingwatch.events.sightings import DISPUTED_FACTOR, harmonic_order, sightings_in
from swingwatch.events.size import Size
from swingwatch.record import Claim, Notice, Record, Window


def earlier_findings(
    news: Iterable[News], record: Record, settings: GatewaySettings
) -> Iterator[Finding]:
    """One for each swing: that of its largest window, at the level that its windows reach. What
    was confirmed before at that level and about that size holds an alarm up, but raises none."""
    claims = Claims(None, settings)
    for each in news:
        weigher = _Weigher(each, record, settings, claims)
        if found := weigher.findings(each.notices):
            level = _level(found)
            loudest = max(found, key=lambda own: (own.raises >= level, own.size.scale))
            before = weigher.findings(_as_known(each))
            most = max((own.size.scale for own in before), default=0)
            is_told = _level(before) >= level and loudest.size.scale <= DISPUTED_FACTOR * most
            ends = each.first_end, each.last_end
            yield loudest._replace(
                raises=NONE if is_told else level,
                holds=level,
                earlier_ends=ends,
                by_peaks=each.has_peaks,
            )


def _level(found: list[Finding]) -> Level:
    if not found:
        return NONE
    within_s = rules.HOLD_S if found[0].sighting.confirmed else WINDOW_S
    # Only spans that end at a finding are tried, since an area chooses how far apart those are.
    spans = (
        (last.end, found[bisect_right(found, last.end - within_s, key=_end) : count])
        for count, last in enumerate(found, 1)
    )
    return max(lasting_level(span, end, within_s) for end, span in spans)


def _as_known(news: News) -> Dated:
    """Its notices at the sizes that had been confirmed before."""

    def cut(notice: Notice, scale: float) -> Notice:
        size = Size.of(notice, "confirmed")
        share = min(1, scale / size.scale) if size.scale else 1
        parts = {name: own and share * own for name, own in size.fields("confirmed").items()}
        return replace(notice, **parts)

    return [(end, cut(each, news.known[end])) for end, each in news.notices if end in news.known]


class _Weigher:
    """Weighs the windows of one swing."""

    def __init__(
        self, news: News, record: Record, settings: GatewaySettings, claims: Claims
    ) -> None:
        self._news, self._record, self._settings, self._claims = news, record, settings, claims
        self._under = cache(self._slower_swing)

    def findings(self, notices: Dated) -> list[Finding]:
        """Those that call for an alarm, leaving out the claims that are harmonics."""
        weighed = (self._finding(end, notice) for end, notice in notices)
        return [each for each in weighed if each and each.raises]

    def _finding(self, end: int, notice: Notice) -> Finding | None:
        if not notice.confirmed:
            own = self._own_word(end, notice)
            return None if own and self._is_harmonic(notice.claims[0], end, own.raises) else own
        if not _is_warning(notice):
            return None
        (seen,) = sightings_in(self._then(end, notice))
        rest = self._record.hostile_budget, self._settings
        found = findings.of_notice(seen, notice.claims, *rest)
        if found is None or not self._news.under:
            return found
        level = Level(max(found.raises - 1, Level.ADVISORY))  # which one area's word would have
        witnesses = (each for each in notice.claims if not self._is_harmonic(each, end, level))
        return findings.of_notice(seen, witnesses, *rest)

    def _own_word(self, end: int, notice: Notice) -> Finding | None:
        if not _is_warning(notice):
            return None
        return next(iter(self._claims.in_other(self._then(end, notice)).of(notice.areas[0])), None)

    def _then(self, end: int, notice: Notice) -> Record:
        window = Window(end - WINDOW_S, end)
        return replace(self._record, window=window, modes=[], withheld=[], notices=[notice])

    def _slower_swing(self, area: int) -> tuple[list[Finding], Level]:
        ends = sorted({at for end, _ in self._news.notices for at in _ringing_into(end)})
        notices = (each for spell in self._news.under[area] for each in spell.notices(ends))
        found = sorted(filter(None, (self._own_word(*each) for each in notices)), key=_end)
        return found, _level(found)

    def _is_harmonic(self, claim: Claim, end: int, level: Level) -> bool:
        """Of a swing of its own area, which has lasted for an alarm of that level."""
        if claim.area not in self._news.under:
            return False
        (found, own_level), hz = self._under(claim.area), claim.frequency_hz
        around = [each for each in found if abs(each.end - end) < WINDOW_S]
        return own_level >= level and any(
            each.raises >= level
            and each.end in _ringing_into(end)
            and harmonic_order(hz, Size.of(claim), each.sighting)
            and findings.keeps_step(hz, each.sighting.frequency_hz, around)
            for each in around
        )


def _ringing_into(end: int) -> range:
    return range(end, end - RINGS_ON_S, -STEP_S)


def _end(found: Finding) -> int:
    return found.end


def _is_warning(notice: Notice) -> bool:
    return notice.kind != "oscillating" and rules.is_possible(notice.frequency_hz)
