# SS1: one slow answer from a device crashed its areas

**Found by** the stress test, by a model.

**How it showed.** After a concentrator was paused for 11 s, all eight of its areas crashed with a `TypeError`, and `waveforms` answered 500 for that span.

**Cause.** An area that gets no answer to CFG-2 also asks for CFG-3. The stream then had two configurations that differ only in a phasor's component, which is `None` in CFG-2, and the buffer could not sort them.

**Fix.** `Phasor` has an order in which `None` comes first. Sorting by the encoded frame was not taken, because it would change the order of tracks that sorted before, and `audit` must repeat that order.

**Test.** The first test of `tests/phasor/test_layout_changes.py`.

**Cost.** None.

**The original case** gives no verdict, as one of its two tests calls a method that is gone. The other passed, and so did a copy that calls `keyed_samples` in the [final check](../final-check.md).
