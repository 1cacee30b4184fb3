# CL19: a listed station that is not sent is not counted as unwatched

**Found by** the model that tested the clients and connectors.

**How it showed.** A listed station that its concentrator no longer sends is not counted as unwatched.

**Cause.** `absent_sensors` counts only the stations of the stream's present layout, and nothing compares that with `stations`.

**Fix.** It now also counts each listed station that no layout in the window has, by the splitter's own rules for names. A shared stream that was never heard counts as all its listed stations, and not as one.

**Test.** `test_a_station_that_its_concentrator_leaves_out_is_unwatched` in `tests/nodes/test_shared_streams.py`.

**Cost.** A misspelt station now counts as unwatched too.
