# OP51: a table does not tell a PMU from a silent namesake with another IDCODE (open)

**Found by** the model that fixed [OP39](op39-twins-in-tables.md), with the export and the readers.

**How it shows.** Two streams of an area have different IDCODEs, and stations of one name. Only the first sends during one CSV or COMTRADE replay, and only the second during the next. Both files have the plain name, so `analyze` takes the two for one sensor. If one file has both PMUs, nothing is mixed, but a PMU counts as two sensors. Each file's values are right, and `.c37` replays keep the PMUs apart.

**Cause.** A replay knows the area's streams from the cluster's configuration, but the names of their stations only from the frames in its span.

**Why it is open.** To name every stream of every area that has several would end it, but would change the columns of all such areas' tables. To name them only while a stream is silent would change the columns from one file to the next. Either would break more users' scripts than this bug can reach.

**Test.** `tests/known/test_namesakes.py`.
