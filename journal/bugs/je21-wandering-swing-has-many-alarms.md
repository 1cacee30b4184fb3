# JE21: a wandering swing gets several alarms

**Found by** a model that read the journal for admitted flaws, and tried them.

**How it showed.** A tone that wandered by 0.05 Hz rms got five emergencies in 10 minutes, and eight on another grid.

**Cause.** An alarm is matched to its swing by frequency, and followed that only every 6 s. Worse, a tone stayed for 20 s where a model had last placed it, and no model fits a tone while it wanders.

**Fix.** A sustained swing's alarm is restated at once if another such step would take it out of reach. A tone follows its notices once three have moved one way, at a level size. It is **partly fixed**.

**Measured** on 24 tones that wander by 0.05 Hz rms for five minutes. They raised 87 confirmed alarms, and now raise 30.

**Tried.** The quicker restatement alone changed nothing on twelve of those. Without the level size, notices that strayed after a fault added an alarm on 2 of 80 grids with a steady tone. With it, none is added.

**What is left.** Six of the 24 still get a second alarm. So does a swing whose frequency steps, or a fast one that is seen at two images.

**A trial for steps.** An alarm was handed on to a sustained swing that began within 0.2 Hz as its own ended, at half to twice the size and in the same areas. It was played on 12 tones that step by 0.06 to 0.15 Hz,
and on 12 grids where one plant stops as another starts, which should get two alarms.

| Of the three largest areas, shared | Steps with one alarm | Second plants that got no alarm of their own |
|---|---|---|
| No handing on | 1 | 0 |
| Two | 6 | 4 |
| Three | 5 | 3 |

It was not kept. Near one mode, the grid gives both swings much the same shape, and a new plant's swing under an old, perhaps acknowledged alarm is worse than a second alarm.

**Tests.** `test_je21_*` in `tests/alarms/test_one_swing.py`, and for what is left, in `tests/known/test_alarms_rules_and_log.py`.
