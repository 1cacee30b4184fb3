# XK5: an event keeps the safe figure from before a fall

**Found by** the model that tested the fixes to kinds of swings and to withholding.

**How it shows.** A mode fell from 7.2% to 2.9% during a ringdown. Its event is a ringdown of 7.1%, which earns no hold on its samples. Release 0.7.0 gave 3.1%.

**Cause.** The readings after the fall sink and are withheld, and an event goes by its certified ones.

**Measured.** On 100 lasting falls, 6 of the 71 events that earned a hold before those readings were withheld no longer do.

**Fix.** If a later falling range lies wholly under an event's sharpest reading, the event gives that range, and its hold goes by the range's top. A backup's own holds go by the withheld figure too. Of 60 lasting falls, 54 now earn a hold, where 45 did. A range that overlaps the earlier interval still leaves the earlier figure, with its time.

**Cost.** Of 60 bursts on healthy grids, two now give an event a range that is too low, and which is marked as not certified. No more of those grids earn a hold.

**Tests.** `test_xk5_*` in `tests/offline/test_falls_and_steady_tones.py` and `tests/gateway/history/test_holds.py`.
