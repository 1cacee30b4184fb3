# ST26: a start with the clock behind forgot a stop

**Found by** an earlier tester, a model, as a lead. The model that fixed it reproduced it in a test.

**How it showed.** After a stop of 60 h, a start with the clock 2 h behind deleted the samples from before the stop. A marker whose end lay in the future was taken for the work of a clock that had been ahead.

**Fix.** A marker stays if either the clock or the samples have reached its end.

**Test.** `test_a_start_with_the_clock_behind_forgets_no_stop` in `tests/archive/test_stops.py`.

**Cost.** If the sensors were ahead together with the clock, their false stop stays too. That caused [ST42](st42-false-stop-outlives-a-wrong-clock.md).
