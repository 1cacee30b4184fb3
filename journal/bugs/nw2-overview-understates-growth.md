# NW2: a study's overview understated an instability

**Found by** a model that used the console as an operator would. Two emergencies that grew were listed as sustained, at their first sizes. The lowest damping was a wide range, dated before the study began.

**Cause.** An alarm was listed as it first reached its level. The damping was [NU13](nu13-lowest-hides-a-fall.md), and its date was the start of its ten minutes.

**Fix.** An alarm that grew is listed at its largest. The console dates nothing before the study's start.

**Test.** `test_nw2_*` in `tests/study/test_whole_answers.py`. The date has none.
