# ES66: a neighbour was named as the source of a harmonic

**Found by** the model that tested the last fixes to detection. The fix of RD1 brought it out, by letting the neighbour see the harmonic.

**How it showed.** In case 12 of the public contest, area 6335 is named for a forcing's harmonic at 0.75 Hz. In six windows, its neighbour 6301 was named for the one at 1.12 Hz.

**Cause.** An area reports four swings at most. Other harmonics filled the places of 6335, so it seemed not to swing at 1.12 Hz.

**Fix.** An area whose places are full is taken to swing, at any other frequency, as much as the least swing that it reports. So it counts as unheard, and a source that swings less is named only if it is corroborated.
Of the contest's 13 cases, only those six windows change their source.

**Test.** `test_es66_*` in `tests/offline/test_contest.py`, and `test_an_area_whose_places_are_full_*` in `tests/estimator/detection/test_detection.py`.

**Cost.** A faint source can go unnamed while another area reports four larger swings. The places go to the gravest swings first, so one that is left out can still be larger than is assumed.
