# The check of release 0.8.0

A model that wrote none of the code recorded what clients sent and got back while nodes failed, and judged that against the promises. Every run is listed, and none was repeated.
The runs had e020c8bd. One change to the source came later: the fix of [ZF1](bugs/zf1-package-with-no-room-for-its-folder.md), which this check found.

[The known bugs' cases](cases-of-0.8.0.md) were run again by another model.

**No run lost or altered an acknowledged record or sample, or gave a window two records.** P4 held in all 11,756 comparisons. None of 688,344 words that were due came late,
but one old estimate in 774,228 came unmarked, which breaks P3 (JS18). Of the 246 promises, 141 are kept, 98 are broken, and 7 were not checked.

## The runs

The rig is not in this repository. It runs a real cluster with TLS, in which each machine has its own network namespace and clock, and a tenth of the areas attack.
Each run had its own cores, but for the brief judging of earlier runs. A run counts as starved if it refused windows as `overloaded`, and its timings then prove less.

| Plan | Seed | Areas | Cores given, and used | Faults | Starved | Promises that the rig called broken |
|---|---|---|---|---|---|---|
| `full` | 9801 | 400 | 12, 10.3 | 80 | At times: 4 of 513 | 15, 20, 27, 28, 57, 66, 140, 143, 156 |
| `no-witness` | 9802 | 40 | 5, 3.7 | 5 | At times: 1 of 265 | 28, 49, 57, 140, 218 |
| `witness` | 9803 | 40 | 5, 3.8 | 5 | At times: 2 of 247 | 20, 28, 51, 140, 143, 156 |
| `full` | 9804 | 40 | 4, 3.2 | 77 | No | 12, 15, 20, 27, 28, 59, 66, 140, 143, 156, 218 |
| `long` | 9805 | 40 | 4, 3.0 | 26 | No | 20, 27, 28, 39, 49, 66, 140, 143, 156, 218 |
| `storm` | 9806 | 40 | 4, 3.2 | 70 | No | 20, 27, 28, 140, 143, 156 |
| `witness-grey` | 9807 | 40 | 5, 3.8 | 5 | No | 17, 20, 28, 66, 140, 143, 156 |
| `drill upgrade` from 0.7.0 | 9808 | 40 | 5, 2.8 | | No | None. It lost no window one machine at a time, and 4 with the rest at once. |
| `grey` | 9809 | 40 | 4, 2.9 | 11 | No | 20, 27, 28, 45, 143, 154, 156 |
| `chores` | 9810 | 40 | 4, 3.0 | 8 | No | 28 |
| `pairs-grey` | 9811 | 40 | 5, 3.6 | 8 | No | 28 |
| `pairs` | 9812 | 40 | 5, 3.7 | 5 | No | 20, 28, 143, 156 |
| `changes` | 9813 | 40 | 4, 2.9 | 5 | No | 28, 156, 218 |
| `calm` | 9814 | 40 | 4, 2.8 | 0 | No | 28 |
| `known` | 9815 | 40 | 4, 2.9 | 4 | No | 28 |
| `two-clocks` | 9816 | 40 | 4, 2.9 | 1 | No | 28 |
| `halves` | 9817 | 40 | 5, 3.4 | 2 | No | None |

At 400 areas the cores were over 95% busy for half of the time, and the median estimate took 1.2 s. At 40 it took 0.18 to 0.35 s. Over all runs, 1 of 12,375 published modes misled.

## What each breach was

These were the product's.

| Promise | What the history shows | Cause |
|---|---|---|
| 12 | One estimate came unmarked after 6.8 s, as its gateway resumed from a pause. | JS18 |
| 15, 20 | A gateway that started with its clock 40 s off, and reached no coordinator, told that time. No such frame had a valid point. | FC3 |
| 27 | 40 figures were stale, up to 5 s after a fall and 7 s after a recovery. Each was dated before the change. | JE1 |
| 28 | 225 of 2,839 answerable modes were missed, or 8%, most as `too_uncertain`. It was 16% at 400 areas. | The goal of 1% is missed. |
| 51 | After a cut of 25 s between two centres, a tone that had an alert also got a false "Earlier swing" emergency. That breaks 206 too. | [ZR1](bugs/zr1-earlier-swing-takes-its-peak.md), which had been thought to need 10 minutes |
| 57 in `no-witness` | Each side of a cut listed one swing under its own id. | RG1 |
| 66, once | A package on a full disk got 500. | ZF1, now fixed |
| 140 | 70 streams beyond the ledger got 200. In 69 the gateway's `/healthz` failed, and in one it had just resumed from a pause. | PC27 |

These were the rig's, or are allowed.

| Promise | What the history shows | Cause |
|---|---|---|
| 17 | `/healthz` was 200 for 6.5 s of a one-way cut. | The gateway had still received a record, which was current. The rule assumes a cut both ways. |
| 20, 143, 156 | `SWING` was not the notice that the rig chose. It was always a notice of that record, and a confirmed one if any was. | The rig has the order of 0.7.0. The new order was read in a few cases, and not recomputed. |
| 39 | Four areas that had been paused kept their oldest samples. | Probably the rig's short `backlog_s`, as in [0.7.0](check-of-0.7.0.md#what-each-breach-was) |
| 49 | Three confirmed notices of true tones were larger than the reference's, or had none there. | The records name five or more honest witnesses for each, so no liar invented them. Two came 3 s after a fault, which probably swelled them (JE24). |
| 57 at 400 areas | A gateway lacked an alarm that rose while it was cut off, twice. | Its record was still current once, and the other time it said that it was not. |
| 59 | A shelved area raised alerts, which ended as `shelved` 2 s later. | They were for swings from before the shelving, which came late. That is [by design](bugs/al5-shelving-and-late-windows.md), but the manual does not say so. |
| 66, four times | A traceback in a log, and no 500 | The IEC 104 library's warning when a paused gateway resumes |
| 154 | A package was refused in words while etcd's leader lost packets. | The gateway could not reach the ledger. |
| 156, 218 | Frames had 51 points after a mode was named. Points were invalid just after a restart. Two IEC 104 stamps were 1 and 2 s old. | The rig expects 34 points, and valid ones once `/healthz` is 200. One stamp was a starved gateway's, and the other the burst's before. |

## Open ends

- **A swing one window late (45).** In `grey`, the reference had an area's first warning of a tone 2 s before the records had it. The rig cannot see the area's own report, so it cannot say which was right.
- **A time 1.2 s slow (15, 20).** At 400 areas, a gateway whose clock was an hour off, with every coordinator down, gave it for about a second. No point was valid. The cause was not found.
- **`second_camp` with only f liars (32).** It refused one window of `full` at 40 areas, during a tone. It was not traced.
- **A healthy mode warned (199).** In `chores`, a loud ringdown of 5.8% was confirmed as `poorly_damped` for three windows, and so is its event. No alarm rose. It is probably JE6.

## The verdicts

They are for the 246 promises that release 0.7.0 made, at full strength. Numbers up to 166 are those of [the project's list](../tests/drill/PROMISES.md).
The higher ones were drawn from the manual of 0.7.0 by the rig's author, a model, and their wording is kept with the rig.

| Verdict | Promises |
|---|---|
| Kept in the rig | 1, 4 to 10, 14, 16, 18, 47, 48, 58, 62, 67, 68, 71, 152 |
| Kept in the rig as far as it tries them, and otherwise by tests | 31, 41, 65, 72, 136, 165, 204 |
| Kept in the rig as far as it tries them, though a rule fired as explained above | 17, 39, 59, 143, 154, 156, 218 |
| Kept in the upgrade drill, from the release before | 111 |
| Kept by the tests alone, which may try only a part of each | 30, 35, 38, 42, 43, 64, 75 to 78, 83, 85 to 89, 92 to 95, 97, 99, 101 to 104, 106, 107, 109, 110, 113, 114, 116, 117, 120 to 122, 125, 128, 130, 131, 133 to 135, 137 to 139, 141, 144 to 148, 151, 153, 157, 167, 168, 171 to 176, 180, 182, 183, 190 to 194, 196, 198, 201 to 203, 205, 209 to 215, 219 to 224, 226, 229 to 237, 239 to 243, 245 |
| Not checked | 69, 81, 100, 124, 149, 163, 170 |

This check did not run the whole suite. The last run of CI that it saw had a95fc590, and passed but for three cases of one test that lacked a new route. Those pass on 9bf69bf1.

A promise is **broken** if an open bug among the [known issues](../README.md#known-issues) breaks it, however rarely. The rig met a breach of those in bold.

| Part | Broken promises, with their bugs |
|---|---|
| Records | 2 (JS13); 3 (AD49, JS13); 150 (JS11); 169 (JS6, JE12) |
| Deadline, order and time | 11 (JS5, AD5, FC3); **12** (JS18, TM3); 13 (JS11); **15** (JS7, FC3); 19 (JS18); **20** (FC3); 21 (LD1); 22 (CK20); 23 (AD5, CK20); 115 (JS5, JS6, TM4); **140** (PC27); 177 (LY8) |
| Right answers | 24 (AD30, JS16, JS13); 25 (LY9); 26 (PC13, CO14, JE42, ES3, ES24, JE11, JE5, JE18, JE14, XM4); **27** (JE1, JE4, JE42); **28** (JS6, JE12); 29 (AD33); 32 (JE12, CK14, JE38); 33 (ES24, JE14); 34 (ES3, JE11, JE44, VM4, JE19); 123 (PC13, CO14, JE42, JE5, JE47, JE18, ES7); 126 (VM4, JE19); 178 (JE4, JE42, VM3); 179 (LT8); 181 (ES3, JE11); 184 (ZA14); 185 (ZA14); 186 (JE18) |
| Raw samples | 36 (AD54, AD58); 37 (JS9, YS3, JS43); 40 (YS1, ZS1, ZX1); 44 (CT11, YS5); 91 (YS3); 187 (AD59); 188 (YS1); 189 (JS25) |
| Swings | 45 (PC7, TM24, JE32, ZT3); 46 (PC7, XI5, ZI5, SG3); 49 (JS16, JE15, AL30, ES63, ZA9); 53 (SG2, VX3); 54 (JE29, JE32, SG3); 55 (AL30, ES63, JE22, AD17, WA11, ZA9); 118 (AL61); 195 (ZT4); 197 (ES24); **199** (JE6, AD18, SG4); 200 (PC7, TM24) |
| Alarms and the webhook | 50 (JE22, VS2, JE8, ZA11); **51** (RG1, UW20, JE21, ZR1, ZA9); 52 (JE44, XK1, BK9); 56 (JE6, VA2, JE15, JE24, JE41, JE20); **57** (RG1, AM1); 60 (BK9, BK14); 61 (AM1); 63 (JE24, JE41, VS2, AL63); 119 (JE8); 127 (JE4, JE6, JE47, JE19, DY6); 129 (XK1); 132 (JE29); 155 (RG1, AM1, ZT3); **206** (ZR1); 207 (ZA10); 208 (ZA12) |
| Events, history, screens and outputs | 216 (XE4); 217 (ZT2) |
| Running a cluster | 66 (JS24, JS5, AD51); 70 (a goal that the manual's own figures miss); 79 (JS38, AD60); 80 (AD6); 90 (AD49); 96 (LD1); 98 (ZT1); 158 (SM4); 159 (JS9); 160 (JS24); 161 (ZT3); 162 (ZX1, VX5); 225 (XI9); 227 (JS24, RB2); 228 (PR3) |
| Access | 73 (JS13, JS36); 74 (JS38); 112 (JS36); 142 (VX5, ZT1); 164 (JS12, XG4) |
| Inputs, analysis and tools | 82 (JS56); 84 (VX2, XI5, OU12, OU13, ZI3); 105 (CL6, JS25); 108 (PK3); 166 (JS15, JS56); 238 (YS5); 244 (SM5); 246 (JS18 has no test) |
