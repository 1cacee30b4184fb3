# IN24: a status with a thousands separator was read as a fraction

**Found by** the model that fixed the readers, by saving a table again as spreadsheets do.

**How it showed.** Samples whose status was written `8,000` were kept as good.

**Cause.** The separator was read as a decimal mark.

**Fix.** A status is a whole number. Three digits after a mark are thousands, unless they are zeros and the other statuses have decimals too.

**Test.** `test_a_status_is_a_whole_number_whatever_its_separators` in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** None.
