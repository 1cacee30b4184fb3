# ST27: two new disks made every store count a stop

**Found by** the model that fixed ST24, by reading the code.

**How it showed.** A store with an empty disk had no marker of a stop. Samples expire by a time that two machines have reached, so replacing two disks in turn deleted the samples from before it, which may have been acknowledged only after it.

**Fix.** A store takes the markers from the others, along with its first ranges.

**Test.** `test_new_disks_learn_of_a_stop` in `tests/archive/test_stops.py`.

**Cost.** `Polled` has a new field.
