"""Records and their parts, made by hand."""

from swingwatch.record import Mode, Notice, Record, Window, Withheld

AREAS = 4


def mode(hz=0.25, damping=8.0, error=0.3, amplitude=10.0, kind="natural", **fields):
    return Mode(
        frequency_hz=hz,
        damping_pct=damping,
        damping_interval_pct=(damping - 2 * error, damping + 2 * error),
        standard_error_pct=error,
        amplitude_mhz=amplitude,
        kind=kind,
        witnesses=AREAS,
        **fields,
    )


def withheld(hz=0.25, amplitude=10.0, backed=None, **fields):
    return Withheld(
        frequency_hz=hz,
        reason="too_uncertain",
        amplitude_mhz=amplitude,
        damping_range_pct=backed,
        **{"may_be_poorly_damped": backed is None or backed[0] < 5} | fields,
    )


def notice(kind="growing", hz=1.13, amplitude=3.0, areas=(0, 1), confirmed=True, **fields):
    return Notice(
        kind=kind,
        frequency_hz=hz,
        amplitude_mhz=amplitude,
        witnesses=len(areas),
        confirmed=confirmed,
        areas=list(areas),
        **{"over_ambient": amplitude / 0.1} | fields,
    )


def record(end, *swings, reason=None, series="window", **fields):
    """`swings` are modes, withheld modes and notices."""
    modes, held, notices = (
        [each for each in swings if isinstance(each, kind)] for kind in (Mode, Withheld, Notice)
    )
    defaults = {"contributing": list(range(AREAS)), "withheld": held, "notices": notices}
    return Record(
        series=series,
        window=Window(end - (20 if series == "window" else 1200), end),
        status="estimate" if modes else "no_trustworthy_estimate",
        reason=None if modes else reason or ("too_uncertain" if swings else "quiet"),
        modes=modes,
        **{"hostile_budget": 0} | defaults | fields,
    )
