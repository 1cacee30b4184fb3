# LS5: samples that reach the stores late count as missing for good

**Found by** the model that tested the stores.

**How it showed.** The areas were cut off from the stores for four minutes, and lost no frame. The daily report gave their PMUs 50.0% over two periods. By the code, such periods never get their paths' flows either.

**Cause.** `Survey._survey` in `gateway/history/survey.py` settles a period two minutes after its end, and `_look` takes an empty replay for silence.

**Fix.** A look that finds no whole PMU, at a time that is not acknowledged, is noted in a file beside its period's shares. Each later survey asks for the acknowledged spans of those areas, and a period is surveyed again once they cover such a look. That costs one question to the stores for each silent area. The test's stores now acknowledge the late samples, as real ones do. The stores' copy of the flows is renewed only when its six hours gain a period, so it can lack a flow that was worked out later.

**Test.** `test_ls5_*` in `tests/gateway/report/test_reports_of_the_past.py`.
