# JS43: a second gap is bridged

**Found by** the model that read the project's own admissions.

**How it showed.** An outage of 3 s that followed one lost frame lay inside an acknowledged range, and its replay named nothing as missing.

**Cause.** To bound the number of ranges, `archive/packer.py` bridges a gap that ends within `GAP_SPACING_MS` of another, even one that is much longer than the first.

**Fix.** It is open.

**Test.** `test_js43_*` in `tests/known/test_samples_replay.py` is expected to fail.
