# ZA11: an unstable mode beside a steady tone gets its emergency late

**Found by** the model that tested the answers and connectors. It is **open**, and no fix has been tried.

**How it shows.** Ten stations had a steady tone of 4 to 12 mHz. A mode within 0.09 Hz of it then grew, at -0.5 to -2%. On 7 of 36 seeds, the first emergency came 22 to 56 s later than in 0.7.0, and on none earlier.
On three of them, the mode had 39 to 47 mHz by then, for 5 or 6 mHz. Two of those were run without the tone, and alarmed at 5 mHz.

**Cause.** It was not traced. The emergencies of 0.7.0 were at or near the tone's frequency, so it seems to have taken the beats for growth.
It did so for two steady tones too, on 7 of 20 seeds, where this release did on none. So the delay is probably the cost of ending those false emergencies. See [JE32](je32-swing-beside-a-larger-one.md).

**With the odds,** the test still fails. On the scorecard's 16 cases of seed 1, the tone is 0.07 to 0.14 Hz from the mode. There, the right alarm for either swing takes a mean of 9.0 s, and none is false. Release 0.7.0 takes 20.9 s on them, misses two emergencies, and has 9 false ones. The tester's 36 seeds were not run again.

**Test.** `test_za11_*` in `tests/known/test_swings_told.py`. Without the tone, its mode is `growing` after 16 s.
