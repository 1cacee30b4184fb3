# IN31: many stations, or stamps of whole seconds, were still read as one fast sensor

**Found by** the tester of the input fixes, a model.

**How it showed.** A table of `time, stream_id, frequency` gave one area, invented modes and two emergencies.

**Cause.** The search for a column of ids saw only 100 rows, and gave up under stamps of whole seconds.

**Fix.** It sees up to 50,000 rows. Ids that come round evenly under rounded stamps are refused with the column's name, because a digital signal can look the same.

**Test.** `test_many_stations_in_order_of_arrival_are_not_one_fast_sensor` and the tests after it in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** A table whose first rows share a time has its first block read twice.
