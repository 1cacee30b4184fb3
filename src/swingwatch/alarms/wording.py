"""What an alarm about a swing says."""

from collections.abc import Sequence

from msgspec.structs import replace

from swingwatch.alarms.alarm import Outlier, Statement
from swingwatch.alarms.evidence import Evidence
from swingwatch.alarms.findings import Account, Ends
from swingwatch.alarms.rules import RULES, Kind, dwarfs, exceeds
from swingwatch.arrays import STEP_S
from swingwatch.events.event import source_fields
from swingwatch.events.identity import band_at
from swingwatch.events.sightings import DISPUTED_FACTOR, MOST_CONFIRMED_AREAS, Sighting
from swingwatch.events.size import Size
from swingwatch.events.words import (
    KIND_WORDS,
    UNDERSTATED,
    area_names,
    frequency_words,
    moment,
    size_words,
    source_words,
)
from swingwatch.signals.swing import FAST_ABOVE_HZ, same_swing

BY_PEAKS = "Some areas kept only its peak, so it may have been that large only briefly."


def of_present(
    kind: Kind, seen: Sighting, account: Account, evidence: Evidence, fit: Sighting | None = None
) -> Statement:
    """`fit` gives its damping."""
    names, settings, size, hz = evidence.names, evidence.settings, seen.size, seen.frequency_hz
    areas = seen.areas[: None if kind == "split" else MOST_CONFIRMED_AREAS]
    if seen.listed_as != "notice" and (now := account.sized):
        # A fit reckons back to its span's start, and may lack the areas where the swing is largest.
        is_noticed = now.listed_as == "notice" and now.confirmed
        size = now.size if is_noticed else size.at_most(now.loudest)
        seen = replace(seen, loudest=size)
    figures = [frequency_words(hz, seen.image_hz)] * bool(hz)
    if hz:  # an island need not swing
        figures += ["at least " * exceeds(seen.loudest, size, 1, settings) + size_words(size)]
    figures += [f"{seen.offset_mhz:+.0f} mHz from the rest"] if seen.offset_mhz else []
    if fit and fit.damping_range_pct:
        span, pct = "{:.1f} to {:.1f}%".format(*fit.damping_range_pct), fit.damping_pct
        figures += [f"damping {span}" if pct is None else f"damping {pct:.1f}% ({span})"]
    name = f" of {band.name}" if fit and (band := band_at(hz, settings.modes)) else ""
    text = f"{RULES[kind].title}{name}: {', '.join(figures)}."
    is_disputed = exceeds(seen.loudest, size, DISPUTED_FACTOR, settings) and bool(areas)
    if outlier := _outlier(seen, size, evidence) if is_disputed else None:
        own = size_words(Size.of(outlier))
        text += f" Unconfirmed, up to {own} in {area_names([outlier.area], names)}."
    elif is_disputed:
        text += f" Unconfirmed, up to {size_words(seen.loudest)}"
        is_loudest = seen.loudest.mhz > DISPUTED_FACTOR * size.mhz  # the areas are in order of mHz
        text += f" in {area_names(areas[:1], names)}." if is_loudest else "."
    if source := account.source:
        text += f" Likeliest source: {source_words(source.areas, source.source, names)}."
    elif areas and seen.confirmed:
        where = "Moving apart" if kind == "split" else "Largest in"
        text += f" {where}: {area_names(areas, names)}."
    if seen.confirmed and kind != "split" and len(seen.areas) == 1:
        text += " Only one area reports it, so a faulty PMU there could be the cause."
    text += f" {UNDERSTATED}" * (hz > FAST_ABOVE_HZ)
    if seen.confirmed and account.harmonics:
        listed = " and ".join(f"{order * hz:.2f}" for order in account.harmonics)
        text += f" It has harmonics, at {listed} Hz."
    return Statement(
        kind=kind,
        text=text,
        event=account.event,
        seen_at=seen.end,
        frequency_hz=hz,
        image_hz=seen.image_hz,
        **size.fields(),
        damping_pct=fit.damping_pct if fit else None,
        damping_range_pct=fit.damping_range_pct if fit else None,
        describes_until=fit.describes_until if fit else None,
        areas=areas,
        outlier=outlier,
        **source_fields(source),
    )


def _outlier(seen: Sighting, confirmed: Size, evidence: Evidence) -> Outlier | None:
    """None if several areas claim so much, since one name would then not tell them all."""
    found: Outlier | None = None
    listed = (each for look in evidence.windows(STEP_S, seen.end) for each in look.claims.listed)
    for claim in (each for notice, claims in listed if notice.kind != "split" for each in claims):
        if not same_swing(claim.frequency_hz, seen.frequency_hz):
            continue
        if dwarfs(size := Size.of(claim), confirmed, evidence.settings):
            if found and found.area != claim.area:
                return None
            found = found or Outlier(claim.area, **size.fields())
    return found


def of_split(islands: Sequence[Sighting], account: Account, evidence: Evidence) -> Statement:
    """One alarm tells of all the islands."""
    said = of_present("split", islands[0], account, evidence)
    for each in islands[1:]:
        offset = f", {each.offset_mhz:+.0f} mHz from the rest" if each.offset_mhz else ""
        text = f"{said.text} Another island{offset}: {area_names(each.areas, evidence.names)}."
        said = replace(said, text=text, areas=list(dict.fromkeys(said.areas + each.areas)))
    return replace(said, text=f"{said.text} Wrong clocks there would look the same.")


def of_earlier(
    kind: Kind, seen: Sighting, ends: Ends, areas: Sequence[int], evidence: Evidence
) -> Statement:
    by, bound = ("confirmed by", "at least") if seen.confirmed else ("unconfirmed, from", "up to")
    return Statement(
        kind=kind,
        text=f"Earlier, and {by} {area_names(areas, evidence.names)}."
        f" {KIND_WORDS[seen.kind]} in {area_names(seen.areas, evidence.names)}"
        f" between {moment(ends[0])} and {moment(ends[1])}: {seen.frequency_hz:.2f} Hz,"
        f" {bound} {size_words(seen.size)}.",
        seen_at=ends[1],
        earlier_ends=ends,
        frequency_hz=seen.frequency_hz,
        areas=list(areas),
        **seen.size.fields(),
    )
