# IN3: the stations of a long table were read as one fast sensor

**Found by** the trials of files as a user would make them, by a model.

**How it showed.** Six stations at 10 samples a second, under the heading `stream_id`, became one sensor at 60. It certified 0.8 mHz for a true 18.4.

**Cause.** Tags were known only by a list of headings, and repeated times were then explained as rounded stamps. A row of dashes could be taken for the names.

**Fix.** A column whose ids come round at each time, and make each row unique, is a tag. Under stamps of whole seconds such a column counts frames, so it is not taken. Before rows are spread over a rounded stamp, they must follow one another: rows that jump about, yet resemble those a few rows before, are refused. A dash in a header is a blank.

**Test.** The tests of stations and the seeded mix in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** None was seen. The 37 recordings and exports that were compared give the same samples, or are refused, as before.
