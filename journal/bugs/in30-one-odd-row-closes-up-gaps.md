# IN30: one odd row still closed up absent rows

**Found by** the tester of the input fixes, a model.

**How it showed.** A 0.400 Hz mode was certified as 0.43 Hz if one COMTRADE stamp was missing, or if a sample number repeated or wrapped. The same happened with `--rate` on a COMTRADE file with repeated rows or stamps of whole seconds.

**Cause.** Three places went back to counting rows, without a word, when the stamps or numbers were not perfect.

**Fix.** COMTRADE is judged by the stamps that it has, and repeated rows count once. With `--rate`, stamps that span about the right time are used even if they are coarse. A sample number may repeat, wrap, start again or be out of order.

**Test.** `test_one_odd_sample_number_closes_no_gap` and the tests after it in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** Under stamps of whole seconds, a second that lacks a row is left out, as in a CSV file. Rows that are absent just where a count wraps cannot be seen.
