# IN13: per-unit values of a 50 Hz grid read a fifth too high

**Found by** the trials of files as a user would make them, by a model.

**How it showed.** A peak of 18.4 mHz was given as 22.1, even for a COMTRADE file that states its line frequency.

**Cause.** The reader assumed 60 Hz.

**Fix.** The nominal frequency comes from `--nominal`, COMTRADE's line frequency, or the table's frequencies in Hz. Without one, per-unit values are refused.

**Test.** The seeded mix in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** A per-unit table of a 60 Hz grid now needs `--nominal 60`.
