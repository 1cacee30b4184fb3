# IN100: a status of `Locked` or `Trigger` ruled out its samples

**Found by** a model that tested the clients and connectors.

**How it showed.** `Locked` lost the whole file, and `Trigger` lost just the ringdown.

**Cause.** Only four words were known as good.

**Fix.** The usual words for a sound sample are known too.

**Test.** `test_in100_*` in `tests/phasor/readers/test_headings.py`.

**Cost.** Any other word still rules its sample out, and the output counts those.
