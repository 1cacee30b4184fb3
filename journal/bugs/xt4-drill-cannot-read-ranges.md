# XT4: the drills end with a traceback

**Found by** the model that tested the later fixes to the stores.

**How it shows.** `drill upgrade` and `drill kill-store` ended with a `ValidationError` once a new gateway gave an area's acknowledged ranges. All drills use that code.

**Cause.** The fix of AD58 added the number `machines` to that answer. `Recorder._ask_ranges` decodes every value of it as a list of spans.

**Fix.** The drill reads only `ranges`. The drill of 0.7.0 still cannot read an upgraded gateway.

**Test.** The short drill in `tests/drill/test_drill.py` fails without it.
