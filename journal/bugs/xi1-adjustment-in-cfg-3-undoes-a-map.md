# XI1: an adjustment in CFG-3 undoes a map

**Found by** the model that tested the fixes to the inputs.

**How it showed.** A station's name had 22 letters, and a map that was right on 0.7.0 reversed and doubled its current under CFG-2's 16. Its CFG-3 adjusted the angle by 0.1°. A line of -600 MW then read +300 MW, and a swing of 40 MW read 20. `status` names the row, but the changelog's step 2 says to remove such rows.

**Cause.** `_accept` in `phasor/decoder.py` takes a correcting CFG-3 whole, with its names. `StreamMaps` never saw the cut name, as no frame came under CFG-2, so JS2's former names do not help. A row could also match a name's first 16 bytes.

**Fix.** A CFG-3 that is asked for only for its corrections is given the names that CFG-2 had for its stations and phasors. Release 0.7.0 did not ask in just those cases, so maps, `lines` and `stations` meet the names that they met before. The bug came with the fix of WA5.

**Tests.** `test_xi1_` in `tests/phasor/codec/test_cfg3_names.py`.

**Rejected.** Letting a row match a name's first 16 bytes. A row for `NORTH SUBSTATION` would then reach `NORTH SUBSTATION 2`, and `lines` would still stop applying.

**Cost.** The stored CFG-3 of such a device lacks its longer names. Its other fields are as sent.
