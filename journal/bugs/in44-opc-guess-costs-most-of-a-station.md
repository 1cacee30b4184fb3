# IN44: a guess of OPC still cost most of a station

**Found by** the model that fixed the readers, when it compared their results with those of 0.5.0 on a tester's forms.

**How it showed.** Two stations whose STAT went from 192 to 64 lost 98% of their samples.

**Cause.** The check for IN32 refused the file only if a station never had 192.

**Fix.** It refuses the file if most of a live station's statuses are 64, or nearly all are 0.

**Test.** `test_a_guess_of_opc_costs_no_station_most_of_its_samples` in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** A true OPC status that is bad for so long needs `--status opc`.
