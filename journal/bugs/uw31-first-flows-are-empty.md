# UW31: the first request for flows has no modes

**Found by** the model that put 0.7.0 into service as a reliability engineer would.

**How it showed.** A mode had been certified, and a path had carried 640 MW for minutes. The first request got 200 with no modes, and the next had them.

**Cause.** `flows` in `gateway/api/baselines.py` reads its answer after 0.3 s. It then waits for the survey, but does not read again.

**Fix.** The answer names in `lacking` each period that has not been surveyed yet, and an answer with no modes is read again after the wait. The same cause gave a cloud that silently lacked its newest periods whenever older ones were stored. That made `test_a_flow_needs_all_its_terminals_and_is_kept_for_years` fail by chance in CI. That test now asks until nothing is lacking, and asserts what it did before. The fix costs two small queries for each request.

**Test.** `test_uw31_*` in `tests/gateway/history/test_survey.py`.
