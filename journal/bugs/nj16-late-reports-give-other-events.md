# NJ16: late reports do not give quite the prompt run's events and alarms

**It is partly fixed.**

**Found by** [the check of the one book](../check-of-the-one-book.md), in the simulation of a whole cluster.

**How it shows.** A late event's size was up to 19% larger than the prompt one's. Two healthy ringdowns could be one event. A periodic load's harmonics got an alarm each.

**Cause.** A fit takes a tone's brief swells out of its size, and tells ringdowns apart. It needs the areas' rounds, which a late window does not get. The rule for periodic loads was applied only to present swings.

**Fix.** An earlier swing's alarm now lists its load's harmonics, by the rule that present ones use.

**What is left.** The sizes and the ringdowns are as before. A harmonic that is told before its load's own frequency keeps its alarm.

**Tests.** `test_nj16_…` in `tests/gateway/alarms/test_late_as_on_time.py` for the fix, and in `tests/known/test_late_events.py` for what is left.
