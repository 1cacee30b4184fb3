# The final check of 0.6.0

A model that wrote none of the fixes checked commit feed262e against the 149 promises of 0.5.0, on a 32-core AMD EPYC virtual machine with 125 GB.
Each run was made once, with its default seed.

**No run lost or altered an acknowledged record or sample, and none of the 4,539 modes that were compared broke P4's bound.** Three of 4,671 natural modes misled, apart from those just after a change of damping.
Of the promises, 107 are kept, 33 are broken and 9 were not checked. The check found two new faults, neither of which gives a wrong answer.

## Runs

The promise rig runs a real cluster with TLS, a tenth of whose areas attack, and judges what its clients were told. The runs shared the machine, each on cores of its own.
Those cores were nearly full, in part with the rig's own reference fits, so the delays here are no measure of the product.

| Run | Areas | Cores | Faults | Windows `overloaded` | Result |
|---|---|---|---|---|---|
| `full` | 400 | 13 | 80 | 16 of 526 | It failed on promises 11, 12, 15, 20, 21, 27, 28 and 140. |
| `known` | 1,000 | 22 | 4 | 5 of 127 | It failed on 28 and 66. It was starved, and there was no time to run it again. |
| `long` | 40 | 3 | 26 | 5 of 540 | It failed on 21, 27, 28, 57 and 140. |
| `storm` | 40 | 3 | 68 | 2 of 279 | It failed on 21, 27, 28 and 140. |
| `known` | 40 | 3 | 4 | 2 of 178 | It failed on 28. |
| `two-clocks` | 40 | 3 | 1 | 0 of 72 | It failed on 28 and 140. |
| Folders of 0.2.0 to 0.5.0, a backup of 0.5.0, and the README's commands from a clone, a wheel and a git URL | | 4 | | | All passed. |
| `drill upgrade` from 0.5.0 | 20 | the same 4 | | | It failed on P3, by the first new fault below. P1, P2, P4 and P5 were kept. The upgrade in turn lost 1 window, and that of many machines at once lost 4. |

At 1,000 areas the reference fit was too slow, so it was stopped, which made the rig exit with an error. The same command then ran with 20 jobs in place of 4, and the rig's checker judged the history by its result.

## New faults

Each was seen once, and there was no time to repeat its run.

- **The drill can report a false breach of P3 (UP4).** A client resumed on a gateway that had just started, and got an estimate as `late` when it was 3.82 s old. By the code, the gateway had called that window overdue at 3.5 s, before the client came, so the label is as documented. `_nothing_stale` in `drill/judge.py` accepts `late` only after 4 s, or after an `overdue` that its own client saw.
- **An election at the ledger's start can keep it down for 11 s more (LG55).** In `two-clocks`, all three members restarted after a power cut. They elected a leader, and 9 ms later a keeper called another election. That dropped the entries by which the members announce themselves, and each etcd waited 11 s before it tried again and served clients. Eleven windows were refused in all, and nothing was lost.

## The rules that failed

| Promise, rule | Breaches | What the history shows |
|---|---|---|
| 11, `no-word` | 18 in `full` | Words came up to 0.8 s late from a gateway that was catching up hundreds of clients after a cut, on full cores. This is probably starvation (AD5). |
| 12, `stale-record` | 1 in `full` | One client got a `record` of 8.45 s as its gateway woke from a pause of 6.5 s. That fits a pause between the gateway's look at the time and its write, which [the API's page](../docs/api.md) admits. |
| 15, `wrong-time`; 20, `c37-time` | 10 and 814 in `full` | A gateway had started with a wrong clock, and had heard no coordinator yet. This is the documented limit [PC26](bugs/pc26-unproven-time-is-sent-as-true.md). |
| 21, `failover-missed` | 8 in `storm`, 2 in `full` | One ledger member had not yet rejoined when a second was struck, so there was no quorum, or it had only just returned. The rule counts a machine as healed 15 s after its fault. |
| 21, `failover-missed` | 1 in `long` | The leader stayed. A machine and every gateway were starting, every area's samples were held back, and the cores were full. This is probably starvation. |
| 27, `stale-damping` | 28 in `full`, 6 in `storm`, 2 in `long` | This is ES1. The old figure stood for up to 3 s after a fall. The rule also counts figures that stay too low after a rise, which lasted up to 13 s. |
| 28, `answered` | 155 of 1,010, in every run | The README reports this goal as missed. |
| 57, `alarm-lost` | 1 in `long` | This is PC9. |
| 66, `slow-healing` | 5 at 1,000 areas | Windows missed their deadline with no service harmed, on cores that were 95% busy. This is probably starvation. |
| 140, `beyond-ledger` | 48, in four runs | During faults that kept a gateway from the ledger, a stream that resumed beyond it stayed open. This is the documented limit [PC27](bugs/pc27-stream-beyond-an-unreachable-ledger.md). |

## The promises

A promise counts as broken if a run broke it, or if the README admits a case that does.

| Verdict | Grounds | Promises |
|---|---|---|
| Kept | The rig exercised them, and found no breach. | 1, 2, 4 to 10, 13, 14, 17, 18, 25, 37, 39, 40, 47, 48, 50 to 53, 58, 59, 61, 62, 67, 68, 71 |
| Kept | They rest on the test suite, and the rig found no breach of the parts that it judges. | 31, 44, 65, 72, 143 |
| Kept | They rest on the test suite. Where a promise also names a benchmark, that was not run. | 22, 30, 35, 38, 41 to 43, 55, 63, 64, 73 to 76, 78, 79, 82, 83, 85 to 88, 91 to 95, 101 to 104, 106 to 110, 112 to 117, 119 to 122, 125, 126, 128 to 135, 137 to 139, 141, 142, 144 to 148 |
| Kept | They rest on the upgrade drill's steps, the old folders, the README's commands and the known bugs' cases, and 77, 89 and 99 on the test suite too. Areas of 0.3.0 and 0.4.0 were not run beside new ones. | 77, 89, 97 to 99, 111 |
| Broken | A run broke them, as the table above explains. Of these, 21 and 66 failed only with two ledger members out, or on full cores. AD51 also breaks 66. | 11, 12, 15, 20, 21, 27, 28, 57, 66, 140 |
| Broken | The README admits a breach, which the rig's runs did not show. | 3 (AD49); 16 (TM3); 19 (TM3); 24 (AD30); 26 (PC13); 29 (AD33); 32 (the README's limits); 33 (ES24, ES45); 34 (ES3, ES25); 36 (AD54, AD58); 45 (PC7, TM24); 46 (ES43, AD15); 49 (AL30, ES63); 54 (AD15); 60 (AL6); 70 (the README's results); 80 (AD6); 84 (IN99, IN120, IN122); 90 (AD49); 96 (LG54); 105 (CL6, CL41); 127 (LT21); 136 (PC40) |
| Not checked | Their commands were not run, or they have no check. For 69, the rig ran 1,000 areas, but not through `up`. | 23, 56, 69, 81, 100, 118, 123, 124, 149 |

This check did not run the test suite. It confirmed that every test file that a promise names exists, and that none is marked as expected to fail.
The one exception is a single case of `tests/ledger/test_sealing.py` (promises 78 and 92), which shows TM24. Some of those tests skip without Chromium, `tshark`, `strace` or the outside recordings.

## The known bugs of 0.5.0

`rerun.py` lists 204 bugs, of which 44 have no case. All 160 cases ran, each in a network namespace of its own. **147 pass, 10 show, and 3 give no verdict.**
The six that use the rig had 3 or 4 cores each, and the others shared 9. CO2 and PC23 rest on a race, so their one pass proves little.

| Case | Outcome | Why |
|---|---|---|
| ES3, ES7, PC9 | They show. | They are known issues. |
| LI11, LI13, ST9 | They show. | Their journal files say why the case itself still fails. |
| PC5 | It shows. | No alarm named a source, so its rule was not exercised, as its journal file says. |
| OP12 | It shows. | It follows the manual's old steps, as its journal file says. Its control follows the new ones, and passed. |
| OP16 | It shows. | It names one lost member at a time. A copy that names both, as its journal file describes, got the quorum back. |

Four more cases no longer fit the code.

| Case | Outcome | Why |
|---|---|---|
| SS9 | It shows, and so does its control. | It takes revisions of windows from before it connected for their first word. A copy that counts only first versions passed, with a worst age of 1.3 s. |
| SS1 | It gives no verdict. | One of its two tests calls a method that is gone. A copy that calls `keyed_samples` passed, and the other test passed unchanged. |
| CL6 | It gives no verdict. | It waits for a vote from mock stations that now count as frozen. A copy that waits for acknowledged samples passed, with none of 1,890 wrong. |
| OP14 | It gives no verdict. | It waits four minutes for sealing, which now leaves the last 11 minutes in etcd. It was not adapted, so that fix rests on the test suite. |
