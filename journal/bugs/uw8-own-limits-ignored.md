# UW8: a named mode's own damping limits were ignored

**Found by** a model that made trials as a reliability engineer would.

**How it showed.** The manual's own example alerts under 2%. The mode rang with 2.6%, and raised an emergency.

**Cause.** Areas call a swing `poorly_damped` by a fixed 3%, and such a notice was weighed by its size alone.

**Fix.** Where a limit is under 3%, the notice's level is at most that of its reported damping. In the case that showed the bug, that read 2.55 to 2.69%. Liars cannot lift it over the figures of more than f honest witnesses. They could lift the median of 2f witnesses or fewer, so a notice now also gives `least_damping_pct`, and an area's claim then goes by that. A record without it is judged by size, as before.

**It came back with [the odds](../swing-odds.md).** They were sure in a ringdown's first three windows, before any area had a damping to report, and one sure window raised an emergency. The odds are about 3%, so a `poorly_damped` notice under a lower limit now needs its five windows again. That does not depend on whether a damping is reported, which liars could change.

**Rejected.** A damping in each claim would be more exact, but a claim is an array of seven that users' programs unpack.

**Tests.** `test_uw8_*` in `tests/alarms/test_rules.py`.

**Cost.** One more field in each notice.
