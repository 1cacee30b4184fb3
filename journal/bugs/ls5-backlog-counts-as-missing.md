# LS5: samples that reach the stores late count as missing for good

**Found by** the model that tested the stores.

**How it showed.** The areas were cut off from the stores for four minutes, and lost no frame. The daily report gave their PMUs 50.0% over two periods. By the code, such periods never get their paths' flows either.

**Cause.** `Survey._survey` in `gateway/history/survey.py` settles a period two minutes after its end, and `_look` takes an empty replay for silence.

**Fix.** It is open. Look at a period again until its samples are acknowledged, or can no longer come.

**Test.** `test_ls5_*` in `tests/known/test_events_reports.py`.
