# WC7: lines in another file or sheet become areas

**Found by** the model that tested the clients and connectors.

**How it shows.** Twelve stations had their frequencies in one file, and eight lines such as `ASH L1 (MW)` in another. `analyze` made 20 areas, with a hostile budget of 2 and no warning. A swing of 40 mHz at two stations was an unconfirmed alert. With the same columns in one file, there were 12 areas and an emergency. Sheets of a workbook give further areas too. It was a lead.

**Cause.** A column is matched to its station only within one table. `_group` in `phasor/recording.py` compares whole names, so `ASH L1` is not `ASH`.

**Fix.** A sensor with no frequency joins the station whose name begins its own, in any file. The rest share the area `other channels`, as they do in one table.

**Test.** `test_wc7_` in `tests/phasor/readers/test_other_writers.py`.

**Cost.** Files of power alone, beside a file of other stations' frequencies, need a map to be areas of their own.
