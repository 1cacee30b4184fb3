# NU17: four of a study's answers did not say what they lack

**Found by** a model that studied made-up archives. A day outside the study lacked nothing, the trend had no `lacking`, the report ignored `timezone`, and `associations()` did not name a file that it had left out.

**Cause.** A study has routes of its own, which had fallen behind a gateway's.

**Fix.** The two routes give `lacking`, with the times outside the study. The report takes `timezone`, and `associations()` warns.

**Test.** `test_nu17_*` in `tests/study/test_whole_answers.py`.
