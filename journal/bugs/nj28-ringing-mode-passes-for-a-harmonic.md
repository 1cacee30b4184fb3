# NJ28: a ringing mode passes for a tone's harmonic

**Found by** [a check of the redesigns](../check-of-the-first-redesigns-after-0.8.0.md). A pure tone of 0.405 Hz was said to swing at 0.81 Hz too, where a mode rang after short circuits.

**Cause.** A small, withheld swing at a multiple of the frequency counts as a harmonic.

**Open.** Count it only if it is steady, and keeps step with the tone.

**Test.** `test_nj28_*` in `tests/known/test_alarms_and_calls.py`.
