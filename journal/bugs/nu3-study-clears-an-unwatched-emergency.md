# NU3: a study clears an emergency whose station has left the files

**Found by** a model that tried a study as a reliability engineer would, on b56f6088.

**How it showed.** The swing went on, and the records said `quiet` with no unwatched sensor.

**Cause.** An area had only the sensors of the files that were open.

**Fix.** A station or line that no open file has is there with no samples, from its first sample until an hour after its last. That outlasts the half hour after which an alarm lapses.

**Test.** `test_a_swing_is_not_cleared_*` in `tests/study/test_same_as_one_run.py`.
