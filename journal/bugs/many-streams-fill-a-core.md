# An area with over 256 streams filled its core

**Found by** the model that timed large areas.

**How it showed.** An area of 1,000 PMUs in 250 streams took under half a core. In 500 streams it took all of it, closed its windows late, and then had to look at them again.

**Cause.** A process kept the layouts of 256 configurations, and four other caches kept 64. An area reads its streams in turn, so with one more stream than that, every look-up missed. A stream with a map has two configurations, which halved the limit.

**Fix.** Those caches grow with the streams that the process reads (`phasor/codec/kept.py`). A larger fixed size would also have applied to stores and gateways, where areas choose the configurations. The same area now takes [under half a core](../area-close.md#many-streams).

**Test.** `test_no_layout_is_worked_out_again_however_many_streams_an_area_reads` in `tests/nodes/test_many_streams.py`.
