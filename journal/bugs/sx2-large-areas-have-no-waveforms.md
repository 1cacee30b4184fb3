# SX2: a large area had no waveforms

**Found by** the model that tested heavy use.

**How it showed.** An area of over about 125 PMUs got 422, `/v1/shape` left it out with no word, and a report said that its samples had expired.

**Cause.** A piece was always 30 s, and could take 48 MiB.

**Fix.** A piece is halved until it fits, down to one second, and may take 128 MiB. `/v1/shape` names the areas that it could not read.

**Test.** `test_sx2_…` in `tests/gateway/test_waveforms.py`, which holds the short pieces to the result of one long one.

**Cost.** Each of a gateway's two reads may hold 128 MiB of frames in place of 48. A large area's first piece is read again when it proves too long.
