# IN43: seconds of the day were not followed over midnight

**Found by** the model that fixed the readers, when it compared their results with those of 0.5.0 on a tester's forms.

**How it showed.** The rows after midnight came a day before the others, so a ringdown across it was cut in two. With `--rate`, release 0.5.0 read them rightly.

**Cause.** Only times written as a clock were followed over midnight.

**Fix.** Numbers within a day that jump by nearly a whole day are followed too.

**Test.** `test_seconds_of_the_day_run_on_past_midnight` in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** None was seen.
