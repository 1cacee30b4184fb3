# LS3: a poorly damped event of the ambient series got no hold

**Found by** the model that tested the stores.

**How it showed.** After the retention, its samples and its package answered 422.

**Cause.** `is_worth_holding` took only the window series.

**Fix.** It takes both series.

**Test.** `test_ls3_*` in `tests/gateway/history/test_holds.py`.

**Cost.** Such events last long, so each takes up to half an hour of the room for events.
