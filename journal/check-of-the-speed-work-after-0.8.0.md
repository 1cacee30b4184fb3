# The check of the speed work after 0.8.0

A model that wrote none of the code read the tests that had been changed, tried each redesign on a cluster of processes, and ran the rig of [the check of 0.8.0](check-of-0.8.0.md).
It carries on from [the check of the second redesigns](check-of-the-second-redesigns-after-0.8.0.md). Every run is listed. Promises have the numbers of [the project's list](../tests/drill/PROMISES.md).

## The runs

The rig had the patches for [the one book of alarms](one-book-rig.patch) and for [the swings' odds](swing-odds-rig.patch). [A third](long-link-rig.patch) adds the trial of new stores, and a **long link** of 100 ms that loses 1% of the packets each way.
It joins two taps, since this kernel has no `netem`. Build `longlink.c`, and name the program in `RIG_LONG_LINK`.

| Plan | Seed | Commit | Areas | Cores | Starved | Promises that the rig called broken |
|---|---|---|---|---|---|---|
| `far-areas`: no fault, and every area beyond the long link | 9203 | ce595b06 | 40 | 2, shared with a drill | Yes | 11, 28, 66, 152, 156 |
| The same, with more cores | 9203 | 48bc6dca | 40 | 3 | No | None |
| `full`, with 73 faults | 9205 | 48bc6dca | 40 | 5, shared with `long` | No | 11, 20, 27, 28, 61, 140, 152 |
| `long`, with 26 faults | 9206 | 48bc6dca | 40 | The same 5 | No | 27, 140 |
| `far`: two centres with the long link between them, a cut of 70 s, and the loss of each leader | 9208 | 48bc6dca | 20 | 3, shared with a drill | Yes | Stopped before its verdict |
| `far` | 9209 | 77989b83 | 20 | 5, shared | Once its cut was over | 11, 12, 15, 20, 28, 36, 39, 66, 140, 143, 152, 156 |
| `no-witness` | 9210 | 77989b83 | 20 | 3 | Yes | Stopped before its verdict. Its three promotions worked, and the five others were refused. |
| `far-voter`: one machine beyond a link with 8% loss, and cut off for 100 s | 9211 | 77989b83 | 20 | 5, shared | Yes | 11, 28, 66, 152, 156 |
| `drill kill-store`, with sensor and link faults | 9204 | ce595b06 | 12 | 2 | No | None. A first try did not start, for lack of cores. |
| The same, for longer | 9207 | 48bc6dca | 12 | 3, shared | Yes | It did not recover from its 18th fault, with no core free, and was stopped. |
| `drill upgrade` from 0.8.0 | 9212 | 77989b83 | 12 | 3 | At first | None of P1 to P5. It lost no window one machine at a time, and 9 with the rest at once, where the last check lost 4. A renewal of certificates cost one window. |

The two later commits have the same `src/`. Too many runs shared eight cores, so those that are marked as starved prove nothing about time.

**No run that reached its verdict lost or altered an acknowledged record or sample,** or published a misleading mode. In the two runs of the rig that were stopped, each of 1,884 records had one content, and no sequence number was missing.

### What each breach was

| Run | Promise | What the history shows | Cause |
|---|---|---|---|
| `full` | 11, 20, 152 | A gateway started alone, with its clock 40 s behind. | FC3 |
| Both | 27 | 23 figures were stale, up to 1 s after a fall and 9 s after a recovery. The last check saw 3 and 5 s. | JE1 |
| `full` | 28 | It missed 10 of 162 answerable modes, all of them the one whose damping is stepped. `long` missed none of 222. | The goal of 1% is missed. |
| Both, and `far` | 140 | Streams beyond the ledger got 200, during cuts and outages. | PC27 |
| `full` | 61 | A gateway that had just started gave 503 for 13 s, with no `no_records`. | The manual gives it 60 s. For 2 s its `/healthz` said that its log says why its alarms are failing, and the log did not. |
| `far` | 12, 15 | Seven records came 4.01 to 4.55 s old, and the time came about 1 s old just after the cut. Those that were read were from the far gateway. | Probably the link, which lay between it and its clients. One came before any fault. |
| `far` | 36 | Two downloads from the far gateway gave nothing for 20 s, about one and three minutes after the cut. | **Not traced.** Both came before the worst shortage of cores. |
| `far` | 39 | Only the first 56 s of samples had expired, where the rule asks for 100. | Not traced. An event may have held the rest. |
| Starved runs | 20, 143, 156 | Six readings of C37.118 or IEC 104 did not match a current record. | Not traced |
| Starved runs | 11, 28, 66, 152 | Late words and missed deadlines | They prove nothing. |

## The long link

With every area beyond it, none of 147 estimates was lost or published without its rounds, so the limit of 0.25 s on a stalled round cost nothing. The leader never changed, and all 160 answerable modes were answered.
Estimates reached the first client after a median of 0.65 s, and at worst 2.2 s. The starved run of the same seed had five changes of leader and 15 missed deadlines. etcd's lead then moved three times, each time to leave a new coordinator's machine.

With the link between two centres, all 53 estimates before the first fault had their rounds, the leader stayed, and 99% came within 0.48 s. Once the cores were short, the leader changed 38 times in eight minutes, mostly there and back within 2 s.
It changed once more without a fault, 38 s after the cut had healed, while other work shared the cores. 0.8.0 was not run for comparison.

**A voter that is far behind.** After the cut of 70 s, etcd caught up by itself within 5 s. At 8% loss and after 100 s, the keeper rejoined 10 s after the cut, and voted 16 s later.
In `long`, a machine that had been paused for 40 s on a short link also rejoined, 4 s after it woke. So its own pause seems to count towards the patience of 6 s. The ledger had two voters for 3 s.

## Stores that delete copies

On 663e7f3a, four stores had 60 old slots with 231 MB of frames, and ten live areas. A fifth and then a sixth store were added with `init`, as the manual says. Each store had its own ext4 disk, and a power cut dropped what was not synced.
The stores' homes went by the hash, since these areas give no `pmus`. Each of 15 faults waited until a store was rewriting a slot, or had just begun to swap its files.

| Fault | Times |
|---|---|
| That store was killed | 5 |
| Its power was cut | 3 |
| Every store's power was cut | 2 |
| It was paused, and meanwhile another store was wiped | 2 |
| One other store was wiped, two were wiped at once, or one was paused beyond `absent_s` | 1 each |

**Nothing was lost.** After each new store, every old frame was replayed byte for byte, and the live ranges had all their frames. At the end each of the 18,000 batches was on all three of its homes, and 330 still had a fourth copy.
A backup was then restored on emptied machines, and gave the same bytes again.

## As a user

This was a cluster of 12 areas on 663e7f3a, with TLS and clients at another address. Areas had each of the seven kinds of sensor fault, and lost, repeated, reordered, late and missing frames, and a clock that stepped. It was starved at times.

- **`audit`** passed all 38 windows that it was given. Of 154 modes, 65 were the same to 0.001 point, and none differed by over 0.25.
- **The stream in gzip** gave the same events, as they came, to `curl --compressed` (also with HTTP/1.0), `requests`, Node's `fetch` and Chromium. 800 clients, a quarter of them without gzip, lost their gateway and its disk. All resumed with no gap or repeat.
- **The shift log** had each of 143 confirmed notes exactly once, at both gateways, after that loss and the kill of a ledger member. Markup, formulas and control characters stayed text.
- **Call-outs** reached a webhook and `apprise` in order, beside a route that hung. A later route was called after its minute, which began again at an escalation.
- **A terminal's limit** gave 29.99 MW at 8.00 Hz for a converter of 30 MW at 8 Hz. `status` named a misspelt terminal, and listed the real ones.
- **A neighbour's token** got no terminal, host, note or guide from any route.

**`audit` gets the areas' own votes.** In the longer drill, with the same faults, 793 first reports were compared with what `audit` works out from the stores. All had the same state, and the same frequencies, dampings and errors to 0.002. 16 of them had no vote. One more could not be fitted again.

Two small things showed. The *Shift* view says that an alarm is acknowledged when it has escalated since, and so is not. And at 1,366 pixels, the console's header wraps.

## The changed tests

The changes to existing tests and to the checks from fab0026f to 48bc6dca were read, and compared with their authors' lists. Cases that were only added were mostly not read.

Six checks were changed after seeds of the simulation had failed them. Faults were planted in two, which missed them. Both were tightened in f25cef66, and now catch all five.

| Check | Verdict |
|---|---|
| P5 spares a short gap at a fault | **Was weaker.** It passed a replay with one frame in 29 while a standby was down, a loss of 0.97 s at a fault of 0.1 s, and a lone gap that the manual says is shown. It still spares a lone gap at a fault in a replay's first 5 s. |
| Promise 50 spares a damping from before a limit cycle | **Was weaker.** That alarm could be cleared, or lapse, while the cycle never got one. |
| With no liar, the records are P6's reference for alarms | As strict, since their notices are still held to the areas' reports. |
| Promise 40 allows half a frame | As strict. A missing frame still fails. |
| A paused gateway owes no word | A little weaker. It is spared each window whose 4 s overlap the pause, and not only a deadline within it. |
| P4's second reference matches sensors by their samples | A little weaker. It would follow an area that dropped or doubled a sensor. |

| Tests | Verdict |
|---|---|
| The simulation's draw | Stricter, as it has short gaps again. |
| Cost | Stricter: 2,300 and 680 arrays for 3,400 and 840, and 8 wake-ups for 13. An area now drafts with up to 33 copies of the test's sensors, where it did with 10, which no list named. |
| Ambient estimates | **Weaker.** Two limits were moved just past what the new weights give: 80 votes, and a range's top from 10 to 10.5%. |
| A failed relay | **Weaker.** It allows an exclusion that a calm run has too. So an honest area is now excluded once in that calm run, and the cause was not traced. |
| A resumed solve, and one with no replies | As strict. They compare with a calm cluster, and not with a solve that has no history. |
| LY8, SM4, SO1 and SP3 | They moved from the known issues, unchanged or stricter. VS2's has another seed, and the bug is as open as before. |
| The kernels, the stream's clients, and strangers' places | As strict |

## What was not checked

- `two-clocks`, `pairs` and `chores` did not run, and no run had more than 40 areas.
- Two centres beyond a long link need a run with cores to spare, beside one of 0.8.0.
- Stores whose homes `init` has chosen by `pmus` were not failed, and the times of a rebuild or a backup were not measured.
- Alertmanager's posts were only received, and a limit's trend was not read.
