# IN96: exports that were joined end to end named the wrong source

**Found by** a model that tested the clients and connectors.

**How it showed.** The second had its stations in another order. The source was Cedar, and another was named.

**Cause.** A header amid the rows was dropped as unreadable values.

**Fix.** A row that begins as the header does is compared with it, and the file is refused if it differs.

**Test.** `test_in96_*` in `tests/phasor/readers/test_headings.py`.

**Cost.** A second header with another first cell is still not noticed.
