# CL40: a renamed station had two traces in waveforms of over 30 s

**Found by** the tester of the sample archive, a model. It is what the fix of [CL52](cl52-renamed-station-is-a-second-sensor.md) left.

**How it showed.** The API's waveforms of a minute gave three stations for a stream of two. The old and the new name each had half of the values, and changed over where a piece of 30 s ended.

**Cause.** Each piece is decoded by itself, and the pieces were joined by a key that has the name.

**Fix.** The rule of CL52 is also applied from piece to piece. The trace keeps its place and takes the newest name.

**Test.** `test_cl40_*` in `tests/gateway/test_namesakes.py`.

**Cost.** None was measured.
