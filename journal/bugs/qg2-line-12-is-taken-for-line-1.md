# QG2: LINE 12 is taken for LINE 1

**Found by** a model that reviewed the matching of cut names, before it was released.

**How it showed.** A limit for `ASH CREEK/LINE 1`, which no stream sent, raised an emergency with the megawatts of `ASH CREEK/LINE 12`. Guides, routes and `lines` match names in the same way.

**Cause.** A terminal's whole name was also cut to 16 bytes, although a CFG-2 frame cuts the station and the current apart. That form is only right for a current that is named after its station.

**Fix.** A name is cut whole only if its first 16 bytes have no slash. A current's own name of just 16 bytes still matches a longer one that begins with it, since it may have been cut.

**Tests.** `test_qg2_*` in `tests/alarms/test_limits_on_streams.py`.
