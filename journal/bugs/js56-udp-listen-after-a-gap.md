# JS56: a `udp-listen` stream is unwatched after a gap

**Found by** a model that read the journal and the manual for flaws, and then tried them.

**How it showed.** After a gap of over 5 s, a `udp-listen` stream is unwatched until its next configuration. A second, separately listed concentrator that never sent raises no alarm.

**Cause.** A gap may hide a change of layout, and such a device cannot be asked.

**Fix.** It is open. Frames that fit the last layout, with no change bit, could be read as unconfirmed.

**Tests.** `test_js56_` in `tests/known/test_inputs.py`.
