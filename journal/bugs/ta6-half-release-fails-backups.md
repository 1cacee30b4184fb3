# TA6: a released event of one half still counts as held

**Found by** the model that tested the operator's tools.

**How it showed.** Once `held_bytes` is full and a pair gives up an event that only one half had, every `backup` fails with missing samples.

**Cause.** The hold is released only for the half that is over its share, so the area keeps its range.

**Fix.** A hold's ranges are owed only while both halves keep it. What the other half has is still kept, repaired, replayed and backed up. This also mends clusters that already have such holds.

**Considered.** Releasing the hold for both halves where the other has none of it would miss a standby that had only a part of the event. Listing the spans that are given up would change the holds' format, and make the list grow with the number of areas.

**Test.** `test_ta6_*` in `tests/archive/test_pairs.py`, with a standby that had none of the event, and one that had a tenth.

**Cost.** If one half has given an event up, and every copy of the other half's is then destroyed, a replay no longer names that as missing. It still does if stores are silent, or list a batch that they cannot give.
