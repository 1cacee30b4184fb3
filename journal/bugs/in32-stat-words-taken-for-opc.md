# IN32: sound STAT words were taken for OPC qualities

**Found by** the tester of the input fixes, a model.

**How it showed.** Four stations always sent 192, and two always sent 64 or 0. Those two were thrown away, and their ringdown with them.

**Cause.** The code of the statuses was guessed from the majority of all columns.

**Fix.** If that guess rules out all of a station whose frequency moves, the file is refused, and `--status` settles it. The values alone cannot, since 0 and 64 are also OPC's bad and uncertain.

**Test.** `test_a_guess_of_opc_costs_no_live_station` in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** Such a file needs `--status decimal`, which 0.5.0 assumed.
