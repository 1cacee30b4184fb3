# VM2: a moved mode leaves a healthy figure

**Found by** the model that tested the fixes to the ambient estimate.

**How it showed.** A mode went from 0.5 Hz and 10% to 0.45 Hz and 1%. On 1 of 6 seeds, a mode that did not exist was certified beside it 8 minutes later, at 0.478 Hz and 8.4%. On two seeds the first ambient warning took 380 s, but some alarm rose within 164 s on all.

**Cause.** The span holds the old peak and the new one, and both are fitted. The new one's skirts fill the place of the old, so the tracker does not miss it.
The warning was also held up by a gap between two rules. Three pairs that had seen the mode well damped kept its range's top at 5%, and it took four to call a fall.

**Fix.** A well damped peak beside a fall has no vote unless a fit of the samples since finds it. The top is no longer held once enough pairs call for a warning.
On 20 new grids, false figures fell from 13 on 3 grids to none. The mean time to the warning fell from 322 to 299 s, which belongs to JE4.

**Test.** `test_vm2_*` in `tests/estimator/ambient/test_present.py`.

**Tried.** Starting the span again after 160 s of one mode's move, and not 560 s, brought 8 of 16 warnings forward by over 10 s, and put two back by 64 and 176 s. It was left.

**Cost.** One more search of a spectrum with each model, while a fallen mode has a neighbour within 20%.
