# NI14: a longer MATLAB variable hides all others

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** A simulator's results were refused for having no times.

**Cause.** Only the variables of the greatest length were read.

**Fix.** The length of the times decides, and long variables of other lengths are named.

**Tests.** `tests/phasor/readers/test_exports.py`.
