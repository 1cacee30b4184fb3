# CT3: a table loses a line's sound copy

**Found by** the tester of streams and recordings, a model.

**How it showed.** The first of two concentrators sent 0 A. The cluster reported the swing from the second, but the replay had only 0 MW.

**Cause.** Only the stations' values were compared, and their lines always shared columns.

**Fix.** Lines are compared as the area compares them. One whose copies differ has columns for each, as in `ASH:I1 copy 2:MW`.

**Other options.** Columns for each copy of the whole station would make `analyze` count it as two witnesses.

**Tests.** `test_ct3_` in `tests/phasor/test_every_phasor.py`.

**Cost.** A table of an area with two concentrators decodes its frames once more.
