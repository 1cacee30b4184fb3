# ST19: a second hold undoes the first

**Found by** the model that reviewed the storage code.

**How it shows.** A second hold with the same name, over half an hour earlier, undoes the first.

**Cause.** Joining two holds moves the start back, and then cuts the end.

**Fix.** Two holds of one name that do not fit in half an hour both stay, and the later gets a name that is made from the first and its start. That is done where lists are merged, so it also holds when two stores got them in different orders. A second hold that was over half an hour *later* had been ignored in the same way.

**Test.** The last two in `tests/archive/store/test_holds.py`.

**Cost.** Such a hold takes one more of the 2,000 places.
