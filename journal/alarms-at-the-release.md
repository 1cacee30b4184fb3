# The alarms, measured at release 0.7.0

Each check ran once, on b7775fd2 or a few commits later. The figures for 0.6.0 are from earlier runs of the same commands.

| Check | 0.6.0 | Now |
|---|---|---|
| The promise rig's `full`, on 400 areas at 5f152af2 | | Promises 51 and 57 to 61 held, with 197 posts. 140 breaks by [PC27](bugs/pc27-stream-beyond-an-unreachable-ledger.md) |
| Old releases' folders, with their alarm logs | | They open |
| Three cycles of `unstable` and `forced`, against the truth | | Both tests pass |
| `bench alarms`, first confirmed alarm: `unstable`, `limit-cycle`, `forced`, `forgery` | 64 to 66, 44 to 56, 58 to 62 and 24 to 28 s | The same, and no nuisance alarm |
| `bench mains --ambient-every 8`, practice set: alarms (emergencies), and events | 4 (4), 15 | 4 (4), 27 |
| The same, test set | 7 (5), 33 | 7 (6), 57 |
| `bench adversary --seed 53000 --stories 12 --trials 24` | No violation, on other seeds | No violation in 8,640 windows |
| Syncs of 0.42 s: readings of the overview with no current record | 6 of 392, on 40 areas | 0 of 264, on 12 areas |

The further emergency is in `Test_1`, which already had one at that frequency six minutes later. The false alert at 0.03 Hz is gone. A run of the adversary with `--edges` was stopped before it ended.

In Chromium, under `forced`, the banner, the headline and the report all gave 29.0 mHz as confirmed. The list, the event's page and the report all gave a peak of 65.7 mHz and 86 MW, and the same source.

Two ledger members were then held for about a minute, while a forcing began. The console showed the unrecorded emergency with its size, its waveform and its source.
Afterwards the same alarm went on as the recorded one, and the other gateway's had ended. Its button to acknowledge is offered meanwhile, although the answer would be 503.

## The size

`alarms/`, `events/` and `gateway/` have 13,831 lines, against 11,200 in 0.6.0, so the goal of 1,200 fewer is missed. [The outboxes](one-id-one-body.md) added 130.

- A search for names that nothing uses found one line. One for repeated runs of five lines found only short pairs, nearly all alike in shape alone.
- The copies of alarms in coordinators and stores are [gone](alarm-delivery.md#no-copies-of-no_records). Two empty fields stay, for the upgrade from 0.6.0.
- [Three smaller judges](pure-judge.md#it-is-smaller-by-an-eighth-and-not-by-half) would save about 300 lines together, and each costs operators something.
- The webhook without probes was about 50 lines shorter, and broke the order of changes (CK4).
