# NI12: a held power raises an alarm at its image

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** A table's power had one value a second. As a tone of 0.31 Hz started, an alarm also named 0.68 Hz.

**Cause.** It has not been traced. The beat is probably not yet found in a window that is mostly calm.

**Open.** No fix has been tried. The map's `rate` avoids it.

**Tests.** `tests/known/test_stream_inputs.py`.
