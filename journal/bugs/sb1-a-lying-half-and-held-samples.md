# SB1: a lying half can cost the other its held samples, and some of its room

**Found by** the model that built the standbys, by going through what the stores count by area.

**How it shows.** One half of a pair stores junk for the time of an event. Once that time has expired, the area is over its share of `held_bytes`, and gives up the event, with the honest half's frames.
A half can also send one old batch. That keeps all of the area's later samples for up to twice the retention, and the honest half's count against its own share. The second was not run.

**Cause.** Holds and the notes of backlogs go by area. Shares, turns, lanes and repair go by half.

**Open.** Neither can simply go by half, since one half's echoes need the other's batches. A store would have to keep the sources of the echoes that it keeps, so it would have to read them when it trims.
The first 24 h of what is acknowledged are not affected.

**Test.** `tests/known/test_lying_halves.py`.
