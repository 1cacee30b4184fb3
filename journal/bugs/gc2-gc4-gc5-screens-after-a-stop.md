# GC2, GC4 and GC5: what the screens said when samples stopped, and after a restart

**All three are fixed.** Each was reproduced on `up --areas 12`, and the tests are in `tests/gateway/alarms/test_after_a_restart.py`.

**GC2.** With the sensors paused in a ringdown, records called ten or more areas contributing for 14 s, and the page said that the grid was well.
An area with no new samples said nothing only if it saw no swing. It still reports its swings, but now with no watch and with all its sensors unwatched. If most areas do, the reason is `too_few_areas`.
Making such an area silent was rejected, since a swing of its last seconds would be lost.

**GC4.** In the gap of a restart, areas listed a growing swing as `oscillating`, at its last size. The judge took that for a pause, so the growth after it withdrew the acknowledgement.
A window that lists the swing at nine tenths of its size or more is no pause now. In another run, an area's first assessment found no stream, and `stream_lost` stayed up for two minutes. An area must now have been without sensors for 12 s. That delays no true alarm, since a stream counts as lost only after 30 s.

**GC5.** Once the notices of growth were 30 s old, only a damping from before the restart held the alarm up, and the change of kind was logged as `updated`. That line now begins with the figure's age, which is in `age_s` too.
Logging nothing was tried, but the alarm then kept the kind of a swing that had stopped.
