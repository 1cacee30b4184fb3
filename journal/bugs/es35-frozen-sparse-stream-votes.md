# ES35: a frozen stream with missing rows kept its vote

**Found by** the model that tested the second fixes of the estimates, as a lead.

**How it showed.** A source with every second to sixth row, or with a fifth of its rows lost, froze in a ringdown. Its area voted for 10 s more, where a whole source stops after 2 s.

**Cause.** `mending._drop_held` looked for repeats only in neighbouring rows, so each missing row ended the run.

**Fix.** It now goes through the values that were given, whatever lies between them. Such a source has no vote 3 s after it freezes, on 5 seeds of each kind. Calm sources in steps of 1 mHz say `quiet` as often as before.

**Test.** `test_a_source_with_missing_rows_loses_its_vote_*` in `tests/signals/test_pace.py`.

**Cost.** None was seen.
