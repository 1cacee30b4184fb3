# CL24: a .c37 replay merges PMUs of one IDCODE

**Found by** the model that tested the clients and connectors.

**How it shows.** A `.c37` replay merges two PMUs that have the same IDCODE and configuration.

**Cause.** `FrameCopy` tells streams apart by IDCODE alone, and the file has no trace of the address.

**Open.** No fix has been tried.

**Test.** `test_cl24_*` in `tests/known/test_samples.py`, which is expected to fail.
