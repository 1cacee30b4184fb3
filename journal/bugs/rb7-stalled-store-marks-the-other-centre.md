# RB7: a store that resumes from a stall marks the healthy centre as behind

**Found by** the model that checked clients' requests against the promises.

**How it showed.** One store of the main centre stood still for 8 s, while the other went on with the backup's. A second after it resumed, the main centre was lost. The backup led the ledger, and nothing had been acknowledged without it. Yet it acknowledged no sample in the 45 s of the case, and `acknowledged` answered 503. With no stall it took over.

**Cause.** `Marks._is_left_alone` counts the store's own stall as the others' silence, so it marks them before it has polled them again. They need some seconds to remove the marks. If the centre is lost first, they stay marked, as in [JS24](js24-survivor-lost.md), although no centre ever went on alone.

**Fix.** A store whose round comes over a second late takes that time off the others' silence. Starting the count again would keep a store with a slow disk from ever going on alone.

**Test.** `test_rb7_*` in `tests/archive/test_unable_stores.py`.
