# ST12: a replay of held samples that was cut off looked whole

**Found by** the model that reviewed the storage code, and as AD55 by the model that read the docs.

**How it showed.** The stores stopped answering during a replay of an event. It gave 3,600 of 7,200 frames, and no error. The loss of every copy of a held frame went unnoticed too.

**Cause.** A replay was compared only with the acknowledged ranges, and those expired.

**Fix.** Stores cut their ranges down to what is unexpired or held, and a replay is compared with both. For samples whose ranges an earlier release has dropped, it also fails if two independent stores are silent for a page, or a listed batch is not fetched.

**Test.** `test_a_replay_of_held_samples_that_is_cut_off_says_so` and `test_a_held_frame_whose_every_copy_is_lost_is_named` in `tests/archive/store/test_held_room.py`.

**Cost.** Each store keeps about one more row for each area and hold. A frame whose range 0.5.0 has already dropped cannot be missed if every copy is lost.
