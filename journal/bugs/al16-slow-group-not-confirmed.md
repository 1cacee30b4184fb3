# AL16: a group of slow warnings is not confirmed

**Found by** the searching adversary (`bench adversary --seed 71010 --stories 1`), as the model that tested the second set of fixes to the alarms ran it. It needs no liar.

**How it showed.** "P6: does not confirm the sustained swing". Point 3 of P6 promised a confirmed notice for more than f honest areas within 0.015 Hz of one another.

**Cause.** The proof needs the group to be no wider than half the tolerance of the same swing. That tolerance is at most a quarter of the frequency, so 0.015 Hz is too wide for slow swings. Other swings could
put the centres so that none counted the group whole. In 12,000 made-up windows with such a pair between 0.03 and 0.14 Hz, which was the same swing, 545 lacked the confirmation.

**Fix.** In `certify/notices.py`, each slow group that no centre has counted whole gets a further centre. It lies inside the group, and as near as it can to a confirmed notice beside it, so that liars cannot move a swing's frequency. None of those 12,000 windows lacks the confirmation now.
The promise so holds as it was stated from 0.06 Hz up.

**Under 0.06 Hz the statement was wrong.** Two frequencies that are 0.015 Hz apart are not the same swing there. The adversary's seed has two separate swings, a sustained one at 0.042 Hz and a growing one at 0.056 Hz, and the check wanted them to confirm each other.
No system can promise that beside the other promises:

- Let f areas report 0.020 Hz and one report 0.035 Hz. If all are honest, the old statement needs a confirmed notice. Either side may be lying, so by P7 that notice must be the same swing as both: at most 0.025 Hz, and at least 0.028 Hz.
- Let f areas report a large swing at 0.050 Hz and one at 0.065 Hz, where over 2f others report a small one. If the one lies, P7 needs a notice of the large size to be at 0.0625 Hz or less. If the f lie, it must stay in the honest range, at 0.065 Hz. The reports are the same in both cases.

Point 3 and its check in `drill/swing_checks.py` now say "the same swing, and within 0.015 Hz". Each such area still has its own claim in the record, and so its unconfirmed alarm.

**Tried.** A centre in the middle of every group of 0.015 Hz ended the adversary's complaint about P6. In 7 of its 12 trials, the liars then moved a confirmed notice out of the honest areas' range, as in the second case above.

**Test.** `test_a_slow_group_is_confirmed_*` in `tests/estimator/certify/test_notices.py`.

**Cost.** A record can have further confirmed notices under 0.15 Hz.

**A later lead** was a pair at 0.125 and 0.140 Hz that stayed unconfirmed once in 6,000 windows. With exactly those figures it did so in 15 of 1,000 made-up windows. A report holds 32-bit numbers, in which
they are 0.0150000006 Hz apart, and so just outside the promise. No pair that was inside it stayed unconfirmed, in 35,000 windows with up to nine other swings nearby. Nothing was changed.
