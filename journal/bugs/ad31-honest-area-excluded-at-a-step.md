# AD31: an honest area was excluded when the damping stepped

**Found by** a model that read the docs, the journal and the loosened tests. The project had admitted it.

**How it showed.** When a stabiliser dropped out during a ringdown, an honest area could be excluded for `outlying_pull`. On 40 areas, that happened in one window of 40 seeded runs.

**Cause.** The mode that stepped was withheld in that window. One area had a vote on only one of the other two. It pulled that one towards less damping, and the one with no vote towards more, by 1.25.
An area is named only if it pulls falsely and pulls all its modes one way. But its mode with no vote counted as the false pull, and was then left out of "all its modes".

**Fix.** A mode with no vote is left out only if the area hardly pulls it. An area that pulls two modes opposite ways is not named, whichever it voted for.

**Test.** The last two tests in `tests/estimator/test_exclusions.py`.

**Cost.** A liar that pulls so is no longer named in its first window. It still has no weight there, and its suspicion still grows. So does that of the honest area.
No weight changes, as only the record's list of excluded areas reads this test.
