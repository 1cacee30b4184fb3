# NR1: a replay in the second centre crosses the long link

**Found by** a model that checked a record of clients' requests. With standbys and centres 100 ms apart, the first byte of 180 s took 8.4 s, against 1.1 s in the first centre.

**Cause.** `Copies.peek` fetches each echo's source by itself, and tries the stores in the order of their names.

**Open.** Ask the nearest store first, and keep the batches that were just taken.

**Test.** `test_nr1_*` in `tests/known/test_crowds.py`.
