# AD30: one concentrator can forge more than f areas

**Now.** It is fixed. Such a description is refused unless it marks the host as trusted, and records then name that host. The tests are in `tests/cluster/test_witnesses.py`. See [who is trusted](../trust.md). The rest of this file describes 0.8.0.

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it shows.** A description in which one concentrator feeds 10 of 12 areas is accepted, with f of 1. When those areas' samples are forged, a mode of 2% is published at about 10%.

**Cause.** PMUs sign nothing, so every area behind a concentrator must believe it.

**Open, and no fix is possible.** Take an honest grid with a mode of 10%, which two of its 12 areas hardly see. Take a second with a mode of 2%, whose concentrator sends the first grid's frames for the other ten. Every area receives the same samples in both, to within its noise. No method can answer both rightly, and one that refuses both refuses an honest grid. P4 is about at most f false areas for this reason.

Refusing such a description was rejected. One concentrator for all areas is the usual form of a small site, it runs on 0.5.0, and f still guards it against false PMUs. `init` and `up --streams` now name a host that feeds more than f areas, which tells the operator and fixes nothing.

**Test.** `test_ad30_*` in `tests/known/test_admitted_estimates.py`, which is expected to fail.
