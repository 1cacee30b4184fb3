# ST56: a replay of held samples that lacks frames looks whole after a restart

**Found by** the second model that tested the operator's tools. The fix of [AD54](ad54-replay-fails-after-second-restart.md) opened it for three stores.

**How it showed.** One of three stores was down, and part of a held span, past the retention, was damaged on the other two. `replay` named the loss. For 60 s after those two stores' processes restarted, it exited with 0 and wrote 361 of 600 frames. The API answered 200, and `backup` exited with 0. That repeated three times of three.

**Cause.** A restarted store vouches for its ranges at once, but its list of holds is confirmed only when the missing store counts as absent. If no store had a confirmed list, a reader took it that nothing was held, and so expected no samples from before the retention.

**Fix.** A store also sends its unconfirmed holds, and a reader that has no confirmed list expects what any of those holds. To expect every range was rejected: a store that was long away has expired ranges, and a backup would count those as lost for ever.

**Test.** `test_st56_*` in `tests/archive/store/test_legacy.py`.

**Cost.** One more field in a store's description, which release 0.5.0 ignores.
