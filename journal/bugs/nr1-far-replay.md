# NR1: a replay in the second centre crosses the long link

**Found by** a model that checked a record of clients' requests. With standbys and centres 100 ms apart, the first byte of 180 s took 8.4 s, against 1.1 s in the first centre.

**Cause.** `Copies.peek` fetched each echo's source by itself, and tried the stores in the order of their names.

**Fix.** A reader asks the near stores first, for sources and for all other batches.

**Test.** `test_a_reader_fetches_nothing_from_afar_that_a_near_store_has`.
