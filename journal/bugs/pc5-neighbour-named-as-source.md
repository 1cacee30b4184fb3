# PC5: a neighbour of a silent source was named

**Found by** the model that checked clients' requests against every promise.

**How it showed.** While the true source was silent, a neighbour was named as a corroborated source, and the alarm escalated.

**Cause.** `find_source` took the flows of an area that sent none as zero.

**Fix.** It is told which areas are unheard. No area is named while a neighbour is unheard on a line that it does not meter itself, and none is corroborated beside an unheard neighbour. While any area is unheard, energy from an unknown place is nobody's supply.

Without `lines`, nothing says who the neighbours are. Naming nobody whenever any area is silent was rejected, since a large grid always has a silent area.

**Test.** `test_pc5_*` in `tests/estimator/test_under_attack.py`.

**Cost.** This was measured with [RD2](rd2-contest-bystander-named.md) through the areas' monitors and the solver, on 155 windows of five new grids of 40 areas (seeds 910 to 914). Each cell has the windows with the right area, and a wrong one.

| Case | Before | After |
|---|---|---|
| `forced`, with `lines` | 132, 0 | 114, 0 |
| `forced`, without | 109, 0 | 102, 0 |
| `forced`, without, and a bystander is silent | 109, 1 | 102, 0 |
| `forced`, without, and the source is silent | 0, 16 | 0, 4 |
| `limit-cycle`, with `lines`; without | 155, 0; 62, 0 | the same |

## The fix named too few sources

A rerun of the first case named no source at all, and so tested nothing. The rule of RD2 names nobody while an area that sends no flows swings more than the source. On a meshed grid, the source is
seldom the largest, and some large area often sees the swing dying away. That rule now spares a source that its neighbours corroborate.

This was measured on the grids of that case, with `lines`. Each cell has the windows with the right area, and with a wrong one. Most wrong ones name an area that forges its samples.

| Rule | Seven grids, 225 windows | Six new grids, 205 windows |
|---|---|---|
| Before | 118, 2 | 116, 4 |
| A corroborated source is spared | 137, 2 | 125, 5 |
| So is any area with `lines`, while none is silent (not kept) | 154, 2 | 133, 10 |

The one further wrong area was honest and corroborated, for one window of a notice with one witness. The test is `test_pc5_a_corroborated_source_*`.

The first case, with its seed 2, still raises no alarm that names a source. Its source is corroborated in only one window before its machine goes down. With seed 1, three alarm events name a source, and all are right.

`source_at` in `events/tracker.py` was suspected of keeping another line's `corroborated`. It is right: that flag is about the area's whole supply, and not about the terminal.
