# UW5: an area that lost its only stream raised no alarm

**Found by** a model that made trials as a reliability engineer would.

**How it showed.** After 150 s the area was silent, the state was `well`, and no alarm was listed.

**Cause.** `stream_lost` needed a usable sensor and a second stream. It left the rest to `unseen`, which needs more than f areas.

**Fix.** Both conditions are gone. Only an area in its first 20 s is spared, since its streams may still be connecting.

**Test.** `test_uw5_*` in `tests/gateway/alarms/test_statuses.py`.

**Cost.** When many areas lose their streams, `stream_lost` now rises beside `unseen`, and names a stream.
