# QA3: a faulty area can shrink two honest areas' parts of an ambient shape

**Open.** **Found by** the model that tested the core.

**How it shows.** One area adds a narrow swing at a mode's frequency. The two areas that read its trace keep 2 to 17% of their parts, and their `side_confidence` falls to 50. The mode is still certified.

**Cause.** An area's part is its projection on the blend of three traces that shows the mode best, and a partner can dominate that blend.

**Not tried.** Taking the part from the area's own trace alone, which would mix in the neighbouring modes.

**Test.** `test_qa3_*` in `tests/known/test_ambient.py`.
