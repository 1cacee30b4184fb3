# CL7: the splitter matches names by their first 16 bytes

**Found by** the model that tested the clients and connectors.

**How it showed.** An area gets another area's station if their names share the first 16 bytes.

**Cause.** `Allotment` matches the names as CFG-2 cuts them, and gives every match to the first area.

**Fix.** An IDCODE, or a whole name in CFG-3, comes before any match of a cut name. A cut name gives no station if another area's name is cut to the same, or if more stations than listed names have it. The splitter then asks for CFG-3, and `status` says to list the station by its IDCODE. Asking every concentrator for CFG-3 was not taken, because some hang up at that request.

**Test.** `test_a_name_that_is_cut_short_gives_no_area_anothers_station` and the test after it in `tests/nodes/test_shared_streams.py`.

**Cost.** With a device that has only CFG-2, such stations are unwatched until they are listed by IDCODE.
