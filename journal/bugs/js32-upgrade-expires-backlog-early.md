# JS32: an upgrade expires a backlog early

**Found by** the model that read the project's own admissions, and reproduced by the one that tested the operator's tools.

**How it showed.** Release 0.6.0 acknowledged a backlog under a raised `backlog_s`. After an upgrade that skipped the changelog's step of raising `retention_s`, it was gone 5,523 s into a retention of 7,200 s. The harms of skipping the other steps were not tried.

**Cause.** A store of 0.6.0 kept no note of when it acknowledged a backlog, and `archive/store/expiry.py` takes samples with no note as timely.

**Fix.** A slot's index numbers its batches by the time at which they were stored. On its first start under the settings of 0.6.0, a store makes the notes from those times, before it expires anything. With the old default of `backlog_s`, it reads nothing.
An upgrade starts on those settings, since new bundles come after it. A backup of 0.6.0 does not have those times, so a restore of one still dates a backlog by its samples.

**Not built.** Noting all samples as a backlog would double the disk that every upgraded store needs for a day.

**Test.** `test_js32_*` and the next in `tests/archive/store/test_dating.py`. The earlier test's disk had ranges but no batch, so this one has both.

**Cost.** Under a raised `backlog_s`, samples that 0.6.0 repaired over an hour late count as a backlog too, and stay longer by that delay. One empty file marks the disk.
