# YA3: COMTRADE's phase field is ignored

**Found by** the model that tested the answers and connectors.

**How it showed.** A voltage of phase A with a current of phase B gave 33 MW and 27 Mvar for a swing of 40 and 15. A voltage of phase AB gave 57 Mvar. Release 0.7.0 does the same.

**Cause.** `_label` in `phasor/readers/comtrade_table.py` read the field only for angles and sequences.

**Fix.** At a station that has any phase but A, the field is added to each phasor's name that lacks it. [YE3](ye3-the-phase-field-parts-a-line.md) narrowed that. The rules for names then pair the phasors, and a warning names a current that has no voltage of its phase.

**Cost.** Such a station's voltages have longer names in a map's `voltage` column. A current with no voltage of its phase is unwatched, as it is if its name gives the phase.

**Second fix.** Fields such as `L2`, `b`, `S`, `Y` and `L1-L2` were still ignored. `_phases` now turns each into A, B, C or a pair, and beside R or Y a B is blue. The field also counts at a station whose only voltage phase is not a current's, whatever the names are.

**Not read.** A bare digit is not taken for a phase, as the standard's 0, 1 and 2 are sequences. Nor are U, V and W, as some writers put V there for a voltage. The field is ignored at a station where a phasor has no phase in it.

**Test.** `test_ya3_*` in `tests/phasor/readers/test_table_phases.py`.
