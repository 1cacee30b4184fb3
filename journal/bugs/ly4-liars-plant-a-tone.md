# LY4: liars and one area's hum took away an emergency

**Found by** the model that tested lying areas.

**How it showed.** One honest area of 20 had a hum 0.04 Hz from a mode of 2%, and two forgers copied it with a pause. The mode's whole ringdown was withheld as `near_forced_tone`, and only alerts rose.

**Cause.** `unread.py` remembered a tone that more than f areas saw. Every other way to a tone takes more than 2f.

**Fix.** This one now takes more than 2f too.

**Test.** `test_a_hum_that_comes_and_goes_*` in `tests/estimator/certify/test_kind.py`.

**Cost.** A tone that comes and goes, and that only f + 1 to 2f areas see, is no longer remembered. A ringdown over it is then a case of [JE11](je11-ringdown-over-an-unknown-tone.md).
