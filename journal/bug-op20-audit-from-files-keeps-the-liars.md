# OP20: replayed files lose their areas, so --without names single sensors

**Found by** the model that tested the operator's tools.

**How it shows.** On replayed files, `analyze --without` leaves out single sensors, and not areas, unless it has an `--area-map`.

**Cause.** A replay's file carries no area id, so each station becomes an area.

**Open.** No fix has been tried.

**Test.** `test_op20_*` in `tests/known/test_samples.py`, which is expected to fail.
