# AD30: one concentrator can forge more than f areas

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** A description in which one concentrator feeds 10 of 12 areas is accepted, with f of 1. When those areas' samples are forged, a mode of 2% is published at about 10%.

**Cause.** PMUs sign nothing, so every area behind a concentrator must believe it.

**Open.** No fix has been tried. The forgery cannot be seen in the samples. The test also passes if such a description is refused.

**Test.** `test_ad30_*` in `tests/known/test_admitted_estimates.py`, which is expected to fail.
