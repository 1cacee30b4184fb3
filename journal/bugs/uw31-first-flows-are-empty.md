# UW31: the first request for flows has no modes

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** A mode had been certified, and a path had carried 640 MW for minutes. The first request got 200 with no modes, and the next had them.

**Cause.** `flows` in `gateway/api/baselines.py` reads its answer after 0.3 s. It then waits for the survey, but does not read again.

**Fix.** It is open. Read again after that wait.

**Test.** `test_uw31_*` in `tests/known/test_outputs_api.py`.
