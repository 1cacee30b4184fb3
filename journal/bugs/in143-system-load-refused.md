# IN143: an unused system load of `38,976` has its file refused

**Found by** the model that tested the second fixes of the inputs. IN122's fix caused it.

**How it shows.** A table with decimal points has a column `System Load MW`, which no station uses. `analyze` refuses the file, and says to save it without thousands separators. Before, the column was left out.

**Cause.** A power that would be 10,000 to 99,999 MW may be a line's with a decimal comma. That is checked before it is known whether the column is used.

**No fix has been tried.** To apply the rule only beside decimal commas would read a line's `39,993` as 1,000 times too high, which is worse than a clear refusal. The check would have to wait until the columns are assigned.

**Ended by** [the signal map](../signal-map.md). Only a column that a terminal uses is refused. `tests/phasor/readers/test_plain_tables.py` shows it.
