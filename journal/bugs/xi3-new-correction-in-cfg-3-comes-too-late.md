# XI3: a new correction in CFG-3 comes too late

**Found by** the model that tested the fixes to the inputs.

**How it showed.** A device's CFG-3 corrected nothing. It raised its change bit, counted a change, and gave its current a scale of 5. A line of 300 MW was replayed as 60 MW in 398 rows, until the bit fell, and `status` named no problem for it. With the change at the bit's rise, 61 rows were wrong. If CFG-3 had a small adjustment before, none was.

**Cause.** A CFG-3 that corrects nothing is dropped, so `_request` in `phasor/streams.py` confirms with CFG-2. Frames are ruled sure by that answer, and the inner loop of `_attend` asks for no CFG-3 over TCP.

**Fix.** A device's CFG-3 is used even if it corrects nothing, so changes are confirmed with CFG-3. [XI1's fix](xi1-adjustment-in-cfg-3-undoes-a-map.md) keeps the names as they were.

**Tests.** `test_xi3_` in `tests/phasor/codec/test_cfg3_names.py`.

**Cost.** In the first case, 60 rows around the change now have no MW, and `status` says so. None is wrong.
