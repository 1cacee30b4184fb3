# NX2: full or slow stores are sent the same batches again and again

**Found by** a model that ran 1,000 areas on separate machines until the stores were full. Each store then took in ten times its usual traffic, and nothing could be replayed.

**Cause.** Each waiting batch was sent to every store again 5 s after each refusal. A store that was only slow got repeats too. Any answer of its own was taken to show that all batches sent 5 s before it were lost, although they were next in its queue.

**Fix.** A store that refuses is offered [one batch in 5 s](../long-links.md#three-faults-that-only-the-whole-fleet-showed). With 8 areas and full disks, the traffic then fell to a fifth of the usual. The wait does not grow further, since it is already a fifth and a longer one would delay the recovery. A batch is now sent again only once the store has answered one that was sent 5 s later.

**Tests.** `test_a_store_without_room_is_offered_only_the_newest_batch_now_and_then` and `test_a_store_that_is_far_behind_is_sent_nothing_that_is_still_in_its_queue`.
