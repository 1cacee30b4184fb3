# ES81: one liar could turn a low-damping emergency into an alert

**Found by** the model that tested the third fixes to the estimator. No release had it.

**How it showed.** Two honest areas had a tone at a mode's frequency, and a liar forged one beside it. All stopped 20 s before a fault rang the mode, at under 2%. It was withheld as `near_forced_tone`, and 3 of 9 seeds lost the emergency.

**Cause.** The rule for [LT2](../loosened-tests-of-modes.md) made a sure tone of any swing that a quorum called sustained and that no fit read. The liars are f of that quorum, and such a tone was kept for up to a minute after it had stopped.

The fix of [ES65](es65-ringdown-over-an-unread-tone.md) had the same fault, which the model that fixed this one found. With a hum of 3 mHz in one honest area, which one liar copied, 2 of 6 seeds lost the emergency.

**Fix.** The rule for LT2 is undone. The rule for ES65 no longer withholds a reading that can be certified under 3%.
On 12 recordings of the first kind and 12 of the second, the alarms are again those of the code before both rules. The three runs that showed ES65 are still withheld.

**Tried.** Exempting every reading under 3% let one of those three runs through. Its first reading was 2.5% for a true 5.5%, and too rough to publish.

**Test.** `test_a_hum_that_liars_joined_*` in `tests/estimator/certify/test_kind.py`, and `test_liars_and_one_honest_hum_*` in `test_tone_history.py`.

**Cost.** ES65 is open again for readings under 3%. The liars and one honest area with a hum can still have a ringdown of 3% or more withheld, with its range.
