# TB6: while a witness is half added, both centres can publish

**Found by** the model that tested the operator's tools.

**How it showed.** The witness and the second centre had the new bundles when the first centre was cut off. They went on by themselves, the first was promoted unfenced, and 18 windows got two records.

**Cause.** The witness joined as soon as a quorum let it, although the first centre still had the right to go on alone.

**Fix.** Such a witness joins only once it has heard a keeper in each centre whose settings do not make that centre the first. One such keeper is enough to stop an unfenced promotion. `status --wait` excuses the witness until all machines know of it, so the loop takes them in any order. Letting the first centre watch etcd's list of members would have left a moment in which it did not know. The cost is that the witness helps only from that point of the loop.

**Test.** `test_tb6_*` in `tests/ledger/test_centres.py`.
