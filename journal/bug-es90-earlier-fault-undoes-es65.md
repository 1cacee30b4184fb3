# ES90: after an earlier fault, a ringdown over a faint tone is published again

**Found by** the model that tested the fix of ES65. The code before that fix has it too.

**How it shows.** With one more fault 16 to 60 s before, ES65's own scene gives 6.6 ± 0.4% for a true 5.5%, and 2.5 ± 0.6% for 4.1%.

**Cause.** `survey._may_hide_a_tone` ignores the areas' marks if the history has any tone near, even a doubtful one. The marks also expire in the middle of a second ringdown.

**Open,** as a part of [ES65](bug-es65-ringdown-over-an-unread-tone.md), whose line in the README names it. No fix has been tried, and it has no test of its own.
