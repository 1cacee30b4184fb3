# JE12 and RG5: a window with no liar is refused as `second_camp`

**Found by** the model that read the journal and the manual for flaws that the known issues left out (JE12), and the model that checked clients' requests (RG5).

**How it showed.** The first window of 2 of 24 ringdowns with close modes was refused so. So was one that ended 12 s after a mode's damping had recovered.

**Cause.** Honest areas that blur two modes can form two groups of votes, which `with_dissent` takes for camps. One such mode refuses the whole window.

**Fixed in part.** Of 14 such windows on 228 grids, 9 had a span of 12 s or less, and the rest held a burst. In so short a span, or after a quarter of the witnesses have failed the check, the reason is now `too_uncertain`.
The whole window is still refused. Withholding only the divided mode would publish the others under more than f liars.

**Measured.** On 142 new grids with close modes or a second disturbance, such windows fell from 5 to 1, and on 100 falls from 7 to none. **The bug is open** where fits take in a burst and still pass the check.

**Cost.** A true second camp is not named in the first 12 s after a disturbance, nor if it claims a failed check, until [it has lasted](yd3-a-second-camp-raises-no-blind-alarm.md). Its windows are refused all the same.

**Tests.** `test_je12_*` in `tests/estimator/test_stories.py` and `test_falls.py`. The one in `tests/known/test_damping.py` is expected to fail.

## NR2, and the other honest causes

The model that checked clients' requests against the promises found another such window (NR2). A tone had begun in the ringdown, 0.12 Hz from the divided mode.

A replay of 22,880 windows with no liar then gave 17 that were refused as `second_camp`. None was past the third divided window in a row. In all of them the divided mode lay within 0.14 Hz of another swing, or more than f areas had found a second disturbance, or an honest witness had lately failed the check.
Each of those signs now excuses the division, as a short span does. That left 1 of 32,469 windows, which include those 22,880. Its burst leaves no sign in the votes, so **the bug stays open at that rate.**

`test_nr2_*` in `tests/estimator/test_falls.py` shows the fix. A true second camp beside another swing is now named only in its sixth window. Its windows are refused all the same.
