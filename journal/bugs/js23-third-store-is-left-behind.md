# JS23: the third store is left behind

**Found by** the model that read the project's own admissions, and reproduced by the one that tested the record of clients' requests.

**How it showed.** Each centre had three stores. The backup's were down for 20 s, two returned, and the main centre was lost 30 s later. Then 18 s of two areas' acknowledged samples answered 503, even with the third store back.

**Cause.** `_remove_own_mark` in `nodes/store_marks.py` asks only whether a store has copied the areas whose home it is. Some areas have their centre's only home on the third store.

**Fix.** It is open. The two could copy the absent store's areas too before they remove their marks.

**Test.** `test_js23_*` in `tests/known/test_samples_replay.py` is expected to fail.
