# ST3: one store's absence erased a quarter of the held events

**Found by** the model that reviewed the storage code, and as AD57 by the model that read the docs.

**How it showed.** With `held_bytes` nearly used, one of four stores was away. The others made its copies, went over their budget, and released 5 of 20 events on all stores, for good.

**Cause.** The budget counted the extra copies, and a release spreads to every store.

**Fix.** A store counts only the areas whose home it is when all stores are present. The extra copies need no budget of their own, since each is within the budget of its home. They are not dropped when the absent store returns, as nothing proves that its copy is sound.

Three leads of the same kind were real, and are fixed with it:

- A store whose list of holds was damaged or old deleted held samples before the other stores' lists arrived. It now deletes nothing after a start until it has the list of every store that is not absent, and of one at least.
- A `held_bytes` that was mistyped on one store released holds on all. The stores now go by the largest of their settings, and the one with less reports a problem. A low setting on all stores is still obeyed.
- Beyond 2,000 holds, a store dropped the least, even the one just asked for, and answered `Done`. It now refuses that one. Within a rank, areas take turns, so that a liar's holds push out only its own.

**Test.** `tests/archive/store/test_held_room.py`: the tests on a store that is away, too small a budget, a damaged list and many holds. On separate processes, 12 areas ran with a retention of 60 s and full holds. Each of four stores was paused beyond `absent_s`, and then erased. None of 73 held spans, and none of 576 newly acknowledged ones, was lost or changed.

**Cost.** A store may hold more than `held_bytes`: up to a third more with four stores. After a start while another store is down, nothing expires for `absent_s`. Stores' polls have three new fields. The bound itself stays, and no alarm comes before a release.
