# WC9: COMTRADE's angles with a Windows degree sign are left out

**Found by** the model that tested the clients and connectors.

**How it shows.** Channels such as `ASH:V1` had the phase `Pa` and the unit `°` as the byte 0xB0. They were left out as "often negative, and so no magnitude", and a swing of 40 MW was missed. A blank unit did the same. In UTF-8 the file was read rightly.

**Cause.** `read_comtrade` in `phasor/readers/comtrade_table.py` decodes only UTF-8, an unknown unit is discarded, and `_label` does not take `Pa` to mean an angle. It is what the fix of WA3 leaves.

**Fix.** That byte is a spelling of degrees. A phase such as `Pa` makes a channel with no unit an angle.

**Test.** `test_wc9_` in `tests/phasor/readers/test_other_writers.py`.

**Cost.** None was measured.
