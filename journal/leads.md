# Leads

A lead is a flaw that the code or the journal suggests. It becomes a known issue once it has been reproduced on the real system. Models tried these, at b456e832.

## Tried, and not shown

| Lead | What was tried |
|---|---|
| JS27, a gateway's memory grows without end | In 18 minutes, a busy gateway grew by 23 MiB and an idle one by 18 MiB. That is too short to tell a leak from a cache that fills. |
| JS33, an upgrade loses windows | With 60 areas, the upgrade lost none of 62 windows. The drill was stopped before its verdict. |
| DR10, by a kill | A kill between a spool's deletion and its note of the gap did not show the loss. A full disk and an orderly restart did. |
| An interrupted `ledger recover` or `ledger promote` | The rounds that finished lost nothing. One round of each stalled on overloaded cores, and was not traced. |
| Checkpoints | At 16,490 records, gateways with whole, empty and old disks gave the same events. Baselines and flows were not compared. |
| Five ledger members, slow and read-only disks, and flapping links between centres | One run of each at 40 areas lost and altered no record or acknowledged sample. The cores were shared, so the timings prove little, and the rules on alarms and timing that fired were not traced. |
| The EMS outputs under faults | DNP3 and C37.118 kept their promises through 16 kills and pauses. Cuts of the network were not tried. |
| `tcp+udp`, CFG-3 in fragments, and a leap second | Each gave the right answer. |

## Not tried

- A gateway's loop once stood still for a second while it made an event's package, on busy cores. Starting the process that packs it may be the cause.
- [The open ends of 0.7.0](cases-of-0.7.0.md#open-ends) that are not among the known issues.

## After the fixes to 0.7.0

The models that tested those fixes left these leads, each of which suggests a loss or a wrong answer.

Seen once, or only in a test:

- A gateway that restarted just as the ledger returned posted a live swing's alarm as `lapsed`, which 0.7.0 did not. It did not show on a live cluster.
- After an area's pause of 76 s, a swing of 0.05 Hz lacked the pause's first 16 s, as `Pause` starts with an empty buffer.
- A swing of 150 mHz at 0.1 Hz between areas raised false `split` emergencies, as in 0.7.0. Groups at -10, 0 and +10 mHz now raise one too.
- The abrupt ends of two bursts gave a confirmed notice at 0.35 Hz, where nothing swung.
- With faults every 30 to 90 s, a steady poor mode's ambient alarm came 32 to 96 s later than in 0.7.0, in 4 of 12 runs. In one more it never came, and the mode recovered.
- On two of VM4's seeds, the first alarm called a forcing poorly damped, where 0.7.0 called it sustained.
- A forced event's `peak_mhz` took in a fault, with 118 mHz for a tone of 12, as in 0.7.0.
- In a file, a station's first voltage of exactly 0 hid a swing of 3% in its second, as in 0.7.0.
- `Ash Voltage (angle)` before `(magnitude)` was read as kV, with no warning. `Voltage Ash 230 kV` did not join `Frequency Ash 230 kV`, so its line had no power. A sheet `MW` with `ASH P (MW)` made an area `ASH P` beside `ASH`.
- Nodes of 0.7.0 refused a `cluster.json` that the new `up` had written, which may matter for a rollback.
- Under overload, `status --wait` exited with 0 while it printed "not healthy".

Only read in the code:

- `ledger promote` ignores the generation in `founded/`, so on two earlier disks it may mark no loss. The scrub reads no `.snap` file.
- A restored folder of `init` can reach the machines' version with other content, and `--not-yet` would then pass a bundle that they refused.
- A spool notes a gap before it frees any room. On a disk with no free block it may never make room, so new samples stay in memory.
- With no ledger, `backup` copies samples before it checks whose folder it has, so they could enter another cluster's backup.
- `Survey._while_running` drops the looks of `missed_deadline` windows, so an outage of the ledger loses flows and availability whose samples are stored.
- `in_request` gives each database call 3 s, which baselines and reports of a long history may exceed.
- The alarm of a tone that is never certified as forced may turn to `poorly_damped` after a fault, as in VD1.
- A new station that takes over an old one's IDCODE may get its rows of the map.

## From the promise rig, after the fixes

The plans `witness`, `storm`, `no-witness` and `chores` ran at 40 areas, with the seeds 9201 to 9204. The rules of P1 to P7 held. Beside those of known issues, these rules fired, and were not traced.

- `c37-swing` and `ems-differs` expect the notice of the gravest kind, so [OT1's order](bugs/ot1-harmless-tone-in-the-swing-points.md) is the likely cause.
- After steps of the leader's clock, an estimate that was 1.7 s old came as `late`.
- In `no-witness`, one gateway broke the rule for `no_records` in four looks, a tone was published as a mode of 0.15% in one window, and a promotion took 20.5 s.
- `ems-time` fired three times, and `ems-flags` twice.


## From the testers of the second batch of fixes

Models read or saw each of these once, and none was repeated.

- `promote --fenced` went ahead from a disk with 4 records, although three keepers reported 41, and failed after 60 s.
- `status --wait --not-yet` takes a node that does not tell its version for one that has the new one.
- `_plan` could found a ledger just after another keeper has learnt of a history.
- A liar that keeps an unconfirmed event going for 30 minutes may leave a later honest swing unheld. One that is named around an event's peak may stay its first source.
- After a handover between plants, a running event and its alarm name different sources.
- The console reads a mode's shape by today's areas, and its Waveforms view refuses a removed area.
- A held ambient warning is forgotten at any record that does not list its mode.
- Stray rows in a COMTRADE configuration lose its time code, and a multiplier of NaN loses a swing with no word.
- A new limit on a long, busy ledger may hold up a gateway's alarms for some seconds.

## Verdicts on the arguments that no fix is possible

Each was judged by a model that had not written it.

| Verdict | Bugs |
|---|---|
| Agreed | AD30, AD58, JS18, and JS7 for any automatic rule |
| Agreed in part | AD54 (a ledger could vouch for a disk), AD59 (a restart of the process is a choice), CL6 (a revision could withdraw), JS5, JS6 (only after a reboot), JS11 (an optional hash would help), FC3, PR3 (`founded/` could tell) |
| The bound is right, but does not excuse what is left | JE1, JE4, JE42 |
