# JS15: a renamed copy counts twice

**Found by** a model that read the journal and the manual for flaws, and then tried them.

**How it showed.** A second concentrator that renames, renumbers or resamples its PMUs makes each count twice, even under `also`.

**Cause.** `pmu_of` knows a copy by its name, IDCODE and rate together.

**Fix.** It is open. Under `also`, one of the name and the IDCODE could be enough, since the values are compared too.

**Tests.** `test_js15_` in `tests/known/test_inputs.py`.
