# JS23: the third store is left behind

**Found by** the model that read the project's own admissions, and reproduced by the one that tested the record of clients' requests.

**How it showed.** Each centre had three stores. The backup's were down for 20 s, two returned, and the main centre was lost 30 s later. Then 18 s of two areas' acknowledged samples answered 503, even with the third store back.

**Cause.** `_remove_own_mark` in `nodes/store_marks.py` asks only whether a store has copied the areas whose home it is. Some areas have their centre's only home on the third store.

**Fix.** Once a marked store has been silent or unable to write for 5 s, the others of its centre copy its areas. They remove their own marks only after that. They take only the areas that would otherwise have no copy in the centre.
A third store that is running copies its own areas, and `status --wait` fails until it has.

**Test.** `test_js23_*` in `tests/archive/test_centres.py`.

**Cost.** A centre that returns without one of its stores stays marked for 5 s more, and for as long as the further copies take.
