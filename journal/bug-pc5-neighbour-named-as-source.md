# PC5: a neighbour of a silent source was named

**Found by** the model that checked clients' requests against every promise.

**How it showed.** While the true source was silent, a neighbour was named as a corroborated source, and the alarm escalated.

**Cause.** `find_source` took the flows of an area that sent none as zero.

**Fix.** It is told which areas are unheard. No area is named while a neighbour is unheard on a line that it does not meter itself, and none is corroborated beside an unheard neighbour. While any area is unheard, energy from an unknown place is nobody's supply.

Without `lines`, nothing says who the neighbours are. Naming nobody whenever any area is silent was rejected, since a large grid always has a silent area.

**Test.** `test_pc5_*` in `tests/estimator/test_under_attack.py`.

**Cost.** This was measured with [RD2](bug-rd2-contest-bystander-named.md) through the areas' monitors and the solver, on 155 windows of five new grids of 40 areas (seeds 910 to 914). Each cell has the windows with the right area, and a wrong one.

| Case | Before | After |
|---|---|---|
| `forced`, with `lines` | 132, 0 | 114, 0 |
| `forced`, without | 109, 0 | 102, 0 |
| `forced`, without, and a bystander is silent | 109, 1 | 102, 0 |
| `forced`, without, and the source is silent | 0, 16 | 0, 4 |
| `limit-cycle`, with `lines`; without | 155, 0; 62, 0 | the same |
