# OP51: a table does not tell a PMU from a silent namesake with another IDCODE

**Found by** the model that fixed [OP39](op39-twins-in-tables.md), with the export and the readers.

**How it shows.** Two streams of an area have different IDCODEs, and stations of one name. Only the first sends during one CSV or COMTRADE replay, and only the second during the next. Both files have the plain name, so `analyze` takes the two for one sensor. If one file has both PMUs, nothing is mixed, but a PMU counts as two sensors. Each file's values are right, and `.c37` replays keep the PMUs apart.

**Cause.** A replay knows the area's streams from the cluster's configuration, but the names of their stations only from the frames in its span.

**Fix.** If an area's streams have different IDCODEs, its tables end with a column for each station that holds its stream's IDCODE. The other columns keep their names and places.

**Rejected.** To name the stream in every heading, or only while another is silent, would break users' scripts. A hidden note beside the file would not reach a download from the API.

**Test.** `test_op51_*` in `tests/phasor/readers/test_plain_tables.py`.
