# PR1: both centres came to acknowledge alone

**Found by** the model that tested standbys and two centres.

**How it showed.** After a cut in one direction, the main centre went on acknowledging with no ledger. It was then lost, and the backup's `acknowledged` answered 200 without those 30 s.

**Cause.** A store never filled in `wants_to_be_alone` in its answer to a poll. So a marked store removed its mark while the other centre was still alone. No test drove that guard through the real messages.

**Fix.** The field is filled in. A store of 0.7.0 leaves it empty, so its `Alone` message on the same link counts too. Every other field of a poll that a store reads was already filled in.

**Test.** `test_pr1_*` in `tests/archive/test_centres.py`.

**Cost.** For as long as such a cut lasts, the marked centre cannot go on alone.

**The first case now gives no verdict.** It waits for the backup to go on. The backup stays marked, so its `acknowledged` fails where it gave a short list, which is [JS24](js24-survivor-lost.md).

**A second cause.** A centre that was already alone went on acknowledging after it had lost its ledger. Its stores now read the ledger twice a second, and stop going alone after 5 s with no answer.
