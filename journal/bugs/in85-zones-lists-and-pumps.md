# IN85: leftovers of IN66, IN72 and IN74

**Found by** the third model that tested the clients and connectors.

**How it showed.** `timestamp_edt` and `Time (GMT Standard Time)` were read as UTC. With `--rate`, a list of stations made a zip file unreadable. A pump that rested on −1,200 MW was left out as fillers.

**Cause.** Zones were known only in capitals, and GMT was found inside Windows' name for London. A list was recognised only without a rate. Anything under −1,000 could be a filler.

**Fix.** A zone after an underscore may be in small letters, and London's name is unclear, as other spelled-out zones are. A list is skipped with any rate. Between −1,000 and −5,000, only whole thousands and integers' limits may be fillers.

**Test.** `test_in85_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** A filler such as −1,234 stays.
