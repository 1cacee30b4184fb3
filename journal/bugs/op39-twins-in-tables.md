# OP39: twin PMUs are mixed up between replays

**Found by** the model that tested the operator's tools. Its scripts were lost, so the model that fixed it reproduced it with the export and the readers, without a cluster. It is what the fix of [ST35](st35-twins-change-places.md) left.

**How it showed.** Two PMUs of an area have the same station name.

- A CSV or COMTRADE replay named a station's stream only if both PMUs sent in its span. If each of two files had one PMU, `analyze` continued one with the other's samples. If only one file had both, it saw three sensors. An area map with the station's name did not match the longer names.
- In `.c37` files, PMUs with different IDCODEs were continued by their order in each file, and so changed places.

**Cause.** A table's names depended on who was sending. The reader of frames knew a station by its name, and not by its IDCODE.

**Fix.** A table always names the stream of a station whose stream shares its IDCODE with another of the area, by the same rule as a `.c37` file. An area map may give the name without the stream. `analyze` does not continue a station with one of another IDCODE, unless the two overlap and have the same values. It goes by the station's own IDCODE, so a change of concentrator does not split a sensor.

**Test.** `test_op39_*` in `tests/archive/test_export.py`.

**Cost.** In an area whose streams share an IDCODE, their columns are now `STATION at HOST:PORT/IDCODE:Frequency` and so on, even if the stations' names differ. `analyze` puts those in one area with the same stations of a `.c37` file or an older table, but as further sensors. A station that gets a new IDCODE in another stream counts as another sensor, and `analyze` says so.

**Limit.** [OP51](op51-namesakes-in-tables.md).
