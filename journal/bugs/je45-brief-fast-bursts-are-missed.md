# JE45: fast bursts of a quarter of a second are in no record

**Found by** a model that read the journal and the manual, and then tried it. It is **open**.

**How it shows.** Bursts of 40 mHz at 17 to 25 Hz that last about five cycles leave the records `quiet`.

**Cause.** The fast search has one spectrum of 4 s, in which a burst is wide and low.

**No fix has been tried.** It needs a second, short span, and a way to tell a burst from the ring of a capacitor or a fault.

**Test.** `test_je45_` in `tests/known/test_swings.py`.
