# RA2: areas dropped samples that stores with slow clocks called too new

**Found by** the model that checked clients' requests against the promises.

**How it showed.** The stores came back with the time at which they had stopped, and the areas dropped every timely sample.

**Cause.** As in [JS62](js62-new-stores-with-clocks-ahead.md), an area took two stores' refusal as final.

**Fix.** It keeps what its own clock calls timely.

**Test.** `test_an_area_keeps_timely_samples_that_wrong_clocks_refuse` in `tests/archive/store/test_room.py`.
