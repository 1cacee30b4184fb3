# The old cases, on release 0.8.0

A model that wrote none of the code ran the cases that first showed earlier releases' bugs, on e020c8bd.
Each had a network namespace of its own and its files in memory. Up to 20 shared ten cores, so the times prove little. A starved case was run once more, with at most one other on three cores.

There was one find: [JS12](bugs/js12-disabled-account-keeps-its-session.md) was called fixed, but its case still shows. It is listed again.

## The bugs of 0.7.0

221 of them have a case. **189 pass, 28 show, and 4 give no verdict.** The table counts those that pass. Rank 1 is the worst.

| Part | Rank 1 | Rank 2 | Rank 3 |
|---|---|---|---|
| Records | 7 of 7 | 8 of 14 | 1 of 3 |
| Samples | 4 of 6 | 13 of 14 | 2 of 3 |
| Damping | 1 of 2 | 5 of 7 | 1 of 2 |
| Ambient | 5 of 6 | 3 of 4 | None |
| Swings | 9 of 9 | 10 of 14 | None |
| Inputs | 12 of 12 | 14 of 14 | 2 of 5 |
| Alarms | 10 of 10 | 10 of 13 | 5 of 6 |
| Outputs | 6 of 6 | 6 of 7 | 7 of 7 |
| Access | 4 of 4 | 20 of 22 | 6 of 6 |
| Events | 5 of 5 | 10 of 10 | 3 of 3 |

| Case | Rank | Outcome | Why |
|---|---|---|---|
| JE1, JE4 | 1 | They show. | They are known issues. |
| JE5, JE8, JE15, JE24, JE29, JE41, JE44, JS5, JS6, JS7, JS11, JS13, JS18, JS24, BK9, UW20 | 2 | They show. | They are known issues. |
| CT11, LY8, LY9, OU12, OU13, PR3 | 3 | They show. | They are known issues. |
| JS12 | 2 | It shows. | Its provider gives no refresh token, and an expired session still reads for three days. |
| [JS21](bugs/js21-large-area-refused.md) | 1 | It shows. | It wants the large area to get room that the small ones will need, on disks of 24 MiB. |
| [XS5](bugs/xs5-iec104-drops-slow-masters.md) | 2 | One of its three cases shows. | That master acknowledges every 16 frames, but the gateway may send only 12 without one. Both slow links pass. |
| [UW27](bugs/uw27-restore-step-lacks-streams.md) | 3 | It shows. | It follows the manual's old step. Its control follows the new one, and passed. |
| [PR1](bugs/pr1-both-centres-acknowledge-alone.md) | 1 | No verdict | It waits for the backup centre to acknowledge alone, which that now refuses (JS24). |
| [JS28](bugs/js28-empty-disks-found-a-second-ledger.md) | 2 | No verdict | It waits for records from a second ledger, which no longer starts. |
| [JS16](bugs/js16-one-pmu-under-two-names.md) | 2 | No verdict | It waits for records, but `up` now refuses one PMU under two names of its host. Another form is a known issue. |
| BK14 | 3 | No verdict | It builds 0.6.0, which our namespace gave it no network for. It is a known issue. |

Nine cases passed only in their second run. On saturated cores, LY3, RG2 and RG4 showed, and BK3, DR6, DR13, SX2, UW10 and UW21 gave no verdict.
LF6 and BK13 were also run again, after mistakes in our own harness.

The cases of JE6, JE11, JE12, JE14, JE21, JE42, JE47, JS9, JS15, JS43 and RG1 pass, but those bugs stay open on other seeds or in other forms.

## The 71 worst bugs of 0.5.0

AD4 and AD10 have no case. Of the other 69, 40 passed unchanged, and 28 passed as copies with their assertions kept. Only IN9 failed. **None has come back.** PC23 rests on a race, so its one pass proves little.

| Did not pass unchanged | Why | The copy |
|---|---|---|
| GW1 to GW3, GW6 to GW9, GW11, GW13, GW15, GW20, LI1 to LI3, LI5, ST3, ST4, ST11, ST12 | Modules have moved, as on 0.7.0. | It has the new imports. |
| GW5, LG1, SS1, ST7, ST9, and CL6, OP15 and SS9, of which only the copies ran | [As on 0.7.0](cases-of-0.7.0.md#the-71-worst-bugs-of-050) | It is adapted as it was then. |
| OP7 | Its areas have no PMUs, and `status --wait` [now stops at those](bugs/bk2-wait-passes-blind-areas.md). | It excuses them with `--without`. |
| IN9, one of its three tests | It wants samples whose time error is unknown to be used. It fails on 0.7.0 too. | None |

CO5 and the copies of OP7 and OP15 passed only in their second run. On saturated cores, their clusters were not ready in time. Nor was OP7's on 0.7.0.
