# A check of the first fixes after b56f6088

Seven models tested from outside, and none had written what it tested. Three looked for new bugs before the fixes, and four tried to break the fixes. Each find has a page in [`bugs/`](bugs). The ranks are model-labelled.

| Part | Finds | Fixed | Open, wholly or in part |
|---|---|---|---|
| Clocks, partners and islands | QA1 to QA6 | | All |
| Streams, outputs and sign-in | QB1 to QB14 | 11 | QB4, QB8, and QB11 as QB15 |
| Installing and upgrading | QC1 to QC7 | 7 | |
| The fixes of the ledger and of the operator's tools | QD1, QD2 | 1 | QD2 |
| The bounds on a faulty area's work | QE1, QE2 | 2 | |
| The fixes of samples and studies | QF1 to QF5 | 3 | QF3, QF5 |
| The fixes of inputs and estimators | QG1 to QG6 | 3 | QG4 to QG6 |

QB8's remainder has no test. The provider answers for a disabled account just as for a good one.

## Bugs that a fix has brought

| Bug | From the fix of | Why that fix stays |
|---|---|---|
| QG4, a limit that is unwatched beside a stepping load | NI2 and NI3 | Those raised false emergencies, and an unwatched limit is reported. |
| QG5, no alarm for a mode of 4.3% at twice a loud one | NE3 | That published a false mode with an alarm on every seed. Modes of 4% or less still alarm. |
| QG6, a false unconfirmed alert beside loud healthy modes | NE2 | That left a mode of 2% with no alarm for minutes. |
| QF3, a gap that a study lists in error | NU4 | That showed an outage as watched. |

## The record of clients' requests

The outside rig ran on the code before these fixes, on new seeds: `full`, `storm`, `grey`, `known` and `two-clocks` at 40 areas, and `storm` at 120. P1, P2, P4 and the replay of acknowledged samples held in each. Several runs were starved.

Breaches of promises 26, 57 and 143 were not traced. In one of them, a mode of 6.5% read 4.2%. Those of 20, 27, 28, 49 and 140 look like known bugs, and those of 11, 21 and 40 like the rig's own or the starvation's.

## The upgrade

`drill upgrade` from b56f6088 at 40 areas first missed P3 in five windows. It had three overloaded cores, and its checkout was changed while it ran. On 13 cores of its own, P1 to P5 held. No answerable window was lost with one machine down at a time, and two with several down at once.
