# The check of release 0.7.0

A model that wrote none of the code checked [each promise](../tests/drill/PROMISES.md) from outside, and judged what its clients sent and got back while nodes failed. Every run is listed.

**No run lost or altered an acknowledged record or sample, or gave a window two records.** P4 held. P3 did not: in `full` at 400 areas, 163 of 349,435 words came late.

## The last runs

These had 9cad4421. One change to the source came later: the fix of ES24, for signals of under 4.6 values a second.

| Plan | Areas, cores | Faults | Broken promises |
|---|---|---|---|
| `full`. Two windows were `overloaded`, just after the blackout. | 400, 12 | 80 | 11, 15, 20, 27, 28, 140 |
| `long` | 40, 4 | 26 | 27, 28, 39, 51, 57, 140 |
| `storm` | 40, 4 | 77 | 27, 28, 140 |
| `known` | 40, 4 | 4 | 28 |
| `survivors` with seed 4, and `switch-down` | 40, 4 | 1 each | 140 |
| `gateway-start` | 40, 4 | 4 | 28 |
| Adapted: 5,000 PMUs with standbys, and each centre lost. It missed no window and lost no sample. | 40, 12 | 5 | 21, 24, 25, 28 |
| `storm`, on 529ea296. It started late, and was stopped before its last checks and references. So it gives no verdict on P4, or on samples' bytes. 15 of 231 windows were `overloaded`. Its breaches were not traced, and the verdicts below leave it out. | 1,000, 20 | 76 | 11, 27, 28, 66, 140 |
| First tries of `long`, `storm` and `known` | 40, 4 | | Stopped unjudged after 3 minutes, as their cores were taken |

## The verdicts

They are for today's [list](../tests/drill/PROMISES.md). The rig's own rules still have the wording of 0.5.0, and [each breach is explained below](#what-each-breach-was).

| Verdict | Promises |
|---|---|
| Held in the rig | 1 to 10, 13, 14, 16 to 19, 29, 44, 46 to 50, 52, 53, 58 to 62, 65, 67, 68, 71, 152, 154, 155, 160 |
| Held in the rig, as far as it tries them. Tests cover the rest. | 31, 37, 40, 72, 90, 93, 94, 96, 98, 101, 103, 128, 136, 143, 153, 158 |
| Likewise, but only on earlier commits | 41, 112, 115, 157, 159, 161, 162 |
| Held as the manual states them, though a rule of the rig fired | 12, 20, 21, 24, 25, 27, 36, 39, and probably 45 |
| **Broken** | 11 (FC3, and see the open ends), 15 (FC3), 34 (once, on an earlier commit), 51 and 57 (AM1), 66 (FC4), 140 (PC27), 164 (FC2) |
| **Goals that were missed** | 28, and 26 in one run |
| Not judged here | 69, 81 and 149; and 56, 70, 123 and 124, whose benchmarks the manual reports |
| Left to the tests and drills that the list names, which this check did not run | All the others |

## Open ends

The first three have no test yet.

- **P3 at 400 areas.** A gateway had started 13 s before, and had just been cut off from the ledger for 7 s. It gave 144 clients one window's word late, at about 4.4 s. Its log then had `protocol.pause_writing() failed`. The cause was not found, and it may be AD5's.
  In the same run, one client that may have been catching up waited 4.1 s.
- **Two alarms for one swing.** In the last `long`, a gateway that had kept its disk also listed a second alarm, just as the ledger returned. AM1 does not cover that.
- **`second_camp` with only f liars.** It refused one window in each run of the adapted `full`.
- The rig is not in this repository, and neither is its adapted copy. No breach was planted to try the added rules.

## Earlier runs

Each had seed 1, and 40 areas on four cores of its own, unless it says otherwise. No window of these runs was refused as `overloaded`.

| Plan | Commit | Broken promises |
|---|---|---|
| `full`, 400 areas on 12 cores. The rig skipped its blackout, for FC1. | fbffbc01 | 12, 15, 20, 27, 28, 60, 66, 140 |
| `long` | fbffbc01 | 27, 28, 39, 51, 57, 60, 140 |
| `storm` | fbffbc01 | 26, 27, 28 |
| `known` | fbffbc01 | 28, 60 |
| `grey` | fbffbc01 | 27, 28, 45, 57 |
| `switch-down` | fbffbc01 | 140 |
| `two-clocks` | fbffbc01 | 28 |
| Adapted: `pairs` | fbffbc01 | 28, 36, 45, 57, 60 |
| Adapted: `two`. Its history was judged again, as a null shelving crashed the checker. | fbffbc01 | 45, 51, 57, 60, 140 |
| Adapted: `changes` | fbffbc01 | 28, 45 |
| Adapted: `full`, with the new interfaces | fbffbc01 | 15, 20, 27, 28, 40, 60, 140, 164 |
| `long` | c62ffd8f | 27, 28, 39, 51, 57, 140 |
| `chores` | c62ffd8f | 28 |
| `survivors` | c62ffd8f | 28, 140 |
| Adapted: `two` | c62ffd8f | 45, 57, 140 |
| Adapted: `full`, with the new interfaces | c62ffd8f | 15, 20, 27, 28, 66, 140, 164 |
| Adapted: a fleet of 1,200 PMUs in 20 areas | c62ffd8f | 21, 24, 25, 28, 34 |
| The same, to audit the window that was flagged | c62ffd8f | The same |
| `full`, 400 areas on 12 cores. It lacked FC1's fix, and again skipped its blackout. | 5f152af2 | 11, 15, 20, 27, 28, 66, 140 |

c62ffd8f has the fixes of CK1, CK4 and CK5. From then on, no run lost an alarm, or posted one out of order or with two bodies.

## What each breach was

| Promise | What the history shows | Cause |
|---|---|---|
| 11, 15 | A gateway that started alone, with its clock 40 s off, told that time. Once, 19 clients got a window's word late just afterwards. | [FC3](bugs/fc3-lone-gateway-tells-its-own-time.md), open |
| 12 | One estimate of 325,419 came unmarked after 6.9 s. The rig had aimed a pause at the gateway's writes. | [No sender can prevent it](bugs/gw8-old-frames-as-current.md), and the manual says so. |
| 20 | Frames were stamped by that wrong clock. None had a valid point. | The manual now promises a bad time quality instead. |
| 21, 24, 25 | In each fleet, one mode was 1.4 points from the rig's reference, which had withheld it. `audit --without` put them 0.30 and 0.43 point from the honest-only result. | The reference lacks the fleet's frames. `audit` has them. |
| 26 | 5.3 ± 2.2% at 0.655 Hz, where the grid has modes at 0.624 and 0.704 Hz | PC13, open |
| 27 | An old figure came up to 3 s after a fall, and 9 s after a recovery, in the first run. Each was dated before the change. | A limit that the README states |
| 28 | Up to 8% of a run's answerable modes were missed, and most often 2 to 4%. | The goal of 1% is missed. |
| 34 | In the small fleet, one window called a forced swing natural, at 2.2 ± 1.6%. It ended 9 s after a short circuit. | Of ES3's kind, and not traced |
| 36 | The copy asks one half for the pair's whole range. That half had been down, or had not shipped yet. | The adapted rig's own mistake |
| 39 | Four areas that had been paused for 66 s kept their oldest samples until the run ended. | By the code, their repeated acknowledgements counted as a backlog under the rig's short `backlog_s`, and those are kept longer. |
| 40 | Areas with no standby lost frames while they were down. | The copy used a pair's limit, and was mended. |
| 45 | Always the window 5 s after one short circuit, with or without faults. The reference read 64 mHz, and the record 21. In the next window the reference read 20. | Likely the reference, which lacks the currents. It is not proved. |
| 51, 57, 60 on fbffbc01 | Alarms that only the webhook had, two bodies for one id, and a wrong order | CK1, CK4 and CK5, fixed |
| 51, 57 in `long` | A gateway that lost its disk during an outage raised a second alarm for a swing. Both were logged. | AM1, open |
| 57 in `two` | Centres that were cut apart each had their own id for one emergency. | They cannot agree during the cut. |
| 57 in `grey` | A gateway said `well` 2 s after an alarm rose. It had been cut off for 3 s, so its record was still current. | The rule allows 1 s, and P3 allows 4. |
| 66 | A refilled store's false warning, and a 500 for a package on a full disk | [FC1](bugs/fc1-refilled-store-overstates-its-rate.md), fixed, and [FC4](bugs/fc4-package-on-a-full-disk.md), open |
| 140 | Streams that were opened while the gateway had no ledger | [PC27](bugs/pc27-stream-beyond-an-unreachable-ledger.md), open |
| 164 | An old disk brought back sessions that had been signed out. | [FC2](bugs/fc2-old-disk-brings-a-session-back.md), open |

## How the rig was adapted

The plain plans ran on the unchanged rig. The others used [the earlier copy](check-of-continuity.md#how-the-rig-was-adapted), with these additions. No old rule was taken out.

**The fleet** has real frames, standbys, and two centres with a witness. Its largest areas lie. A machine of areas loses power, then the first centre does for 45 s, and then the second comes back with empty disks.
Every area's ranges are checked whole, but only random parts are replayed, and CSV and COMTRADE are left out. A window that is over a point from the reference is audited from its stored frames.

**The new interfaces** met the 83 faults of `full` twice.

| Interface | What the clients did | Result of both runs |
|---|---|---|
| Brief stream | Two connections in five asked for it, under all the rules for streams. | All 3,046 comparisons with the whole record agreed. |
| Packages | They compared each with the frames that were sent and the records that were served. | None of 118 lacked anything without saying so. One request met FC4. |
| Sign-in | They signed in and out at a mock provider, which was down a quarter of the time. | In 9,800 uses, no session had a wrong role, or was lost while its disk was not. One sign-in came before the provider had started. FC2 was found. |
| Checkpoints | The gateways made one for each 32 records, in place of 16,384. | Events were the same on all gateways, after an empty and an old disk. The second run counted 12 that were taken. It was too short for their baselines. |

**Four rules were added** for what holds where 15, 20, 27 and 140 break. A wrongly stamped frame must be flagged and invalid. A wrong `: time` must come with `overdue`, and with no record.
A stream beyond the ledger must get no record, and end once the ledger answers. A figure near a change must be right now, or be dated before the change and right for that time. All four held wherever they were judged.

Another model read them. It found those for 20 and 27 as strict as the manual, and those for 15 and 140 looser. So 15 and 140 count as broken.
