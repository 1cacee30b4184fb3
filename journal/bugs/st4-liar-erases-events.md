# ST4: one lying area erased every area's held events

**Found by** the model that reviewed the storage code.

**How it showed.** An area padded its batches of the newest event, within its rate. When they expired, the store released every hold, and an honest area lost all 10 of its events.

**Cause.** All areas shared one budget, and a hold could only be released as a whole.

**Fix.** A hold can be released for some areas only. When the budget is exceeded, the store works out the equal share, with what smaller areas leave shared among the larger. Only areas above it give up their least hold. Areas of one size therefore lose the same events as before.

Two other designs were considered and not built. Cutting only an area beyond `largest_share` equal shares would let a tenth of the areas take 40% of the space. Weighting shares by recent traffic has the same flaw, as nothing tells a large area from a liar.

**Test.** `test_an_area_that_pads_an_event_loses_only_its_own_samples` in `tests/archive/store/test_held_room.py`.

**Cost.** Once the space is full, a large honest area keeps fewer events than a small one, and fewer than before. An area that is taken over can still push out its own older events. A hold has a new last field, on disk and on the wire, which 0.5.0 ignores. Stores of 0.5.0 go on releasing whole holds until they are upgraded.
