# SB1: a lying half can cost the other its held samples, and some of its room

**Found by** the model that built the standbys, by going through what the stores count by area.

**How it shows.** One half of a pair stores junk for the time of an event. Once that time has expired, the area is over its share of `held_bytes`, and gives up the event, with the honest half's frames.
A half can also send one old batch. That keeps all of the area's later samples for up to twice the retention, and the honest half's count against its own share.

**Cause.** Holds and the notes of backlogs went by area. Shares, turns, lanes and repair go by half.

**Fix.** Both now go by half.

- Each half has its area's whole share for events, and gives up holds by itself. It is counted as if it had no echoes: each batch says how many bytes its echoes spare.
  So nothing that the other half stores changes its count, and honest halves give up a hold at about the same time. A false figure misleads only the liar's own count.
- Before a store deletes one half's samples of a hold that the other keeps, it gives the other a further batch with the frames that it has echoed. From then on those count in place of the figure.
- Either half's backlog still keeps the whole area's samples, since it may be echoes. But expired samples count against a half's share only if its own backlog keeps them.

A check found a hole in the first version (CK12). It asked whether the other half still held any of the echoing batch's time, so a second hold that began inside that batch kept its earlier echoes from being filled in. It now asks of each source.

**Rejected.** Keeping the sources of the echoes in place. A liar can pad a source with megabytes that nobody may then delete, or echo one frame of each batch so that the honest half can never free its room.

**Limits.** A pair with a liar can take two shares, as it can of the rest of the disk. A further batch claims the times of its echoes, so if all three copies of the batch that it adds to were lost, a replay would not miss that batch's own frames of those times.

**Test.** `tests/archive/test_lying_halves.py`.
