# A shorter path from the close to the record

## The problem

[The first design](area-window.md) made each stage cheaper, and left 400 areas with a p99 delay of 0.19 s. The goal was 0.12 s.
All areas work as a window closes, so a millisecond of one area's close costs twelve on 32 cores. Detection has half of that close.
The second design was to take work off that path, without telling any swing later. **We built it in two ways. Neither gained, so the protocol is unchanged.**

## The designs

All three prototypes are in [one patch](trials/shorter-path.patch). They act only while a ringdown is under way. They have no tests, and met no failures and no older release.

| Design | What it does | Its swings |
|---|---|---|
| Votes first | An area confirms its draft and sends its votes. It detects 20 ms later, and sends the whole report. The leader opens its rounds on the votes, and holds the last round until the whole reports are in. | As now |
| Search ahead | An area also searches its draft for swings. At the close it runs the filters and the fast band on the whole window, and follows up only the leads that the draft's swings do not explain. | Meant to be as early |
| All ahead | All detection uses the draft, and the close only confirms the votes. It shows the most that moving detection could gain. | 0.4 s older |

## What they gave

They ran in turn on 32 virtual cores, by `bench delay --duration 54 --seed 9882 --timeline`, three times each. Times are in ms from the window's end, and are medians except for the p99.
The host was busy. It starved the first runs of the first two columns, and was calmest during the first runs of the last two. **So compare the second and third runs.**

| | Unchanged | Votes first | Search ahead | All ahead |
|---|---|---|---|---|
| The first round opens | 263, 137, 145 | 178, 112, 83 | 95, 135, 127 | 37, 69, 58 |
| The last report | 273, 144, 149 | 226, 154, 156 | 99, 140, 134 | 42, 75, 64 |
| The verdict | 328, 186, 188 | 255, 191, 195 | 137, 175, 180 | 76, 117, 109 |
| The slowest client | 375, 214, 221 | 295, 224, 230 | 169, 206, 221 | 102, 151, 144 |
| Its p99 | 464, 301, 288 | 412, 285, 284 | 214, 269, 265 | 133, 217, 190 |
| Cores | 5.9, 5.4, 5.6 | 5.6, 5.7, 5.8 | 5.1, 6.5, 6.3 | 4.5, 6.1, 6.0 |

Every run answered every answerable mode, and no mode misled.

The last two designs were also replayed by `bench cost hostile --areas 16 --seconds 260`, with the seeds 9885 and 9886. No vote changed in 4,160 windows.
A swing is new if its area had none near that frequency in the two windows before. Faint ones count too, and many of those lie at a threshold, where any change moves them both ways.

| | Unchanged | Search ahead | All ahead |
|---|---|---|---|
| An area's close, ms | 5.8, 6.2 | 5.2, 5.4 | 3.0, 3.1 |
| Its whole window, ms | 13.4, 13.8 | 15.2, 15.5 | 14.3, 14.6 |
| Of 642 new swings, those told 2 or 4 s later | | 33 | 91 |
| Those not told within 4 s | | 16 | 51 |
| Swings that it tells sooner; that it alone tells | | 48; 68 | 61; 84 |

## Why each lost

- **Votes first opens the rounds 25 to 60 ms sooner, and gives the verdict 6 ms later.** A mode cannot be certified without the swings, since they show whether it is a forced tone. So the verdict needs a count after the last whole report, and the second message makes that report later. The areas' replies also wait behind their neighbours' detection.
- **Search ahead takes only 0.7 ms off the close, and adds an eighth to the window.** To be sure that nothing is new, the close must still cut out, mend and filter every signal, and follow up the other leads. It also changes which swings are told.
- **All ahead gains about 70 ms, but tells a fifth of the new swings later or not at all.** Even so it missed 0.12 s in its calmest run.

## Smaller changes, each by itself

| Change | Gain | Outcome |
|---|---|---|
| The parent loads the models before it forks, and keeps their weights in two bytes | An area takes 23.2 MiB for 26.0, and a coordinator 22 for 32. 0.8.0 takes 21.3 and 21. No gain in time was seen. | Kept. The leader's replayed records are the same to the byte. |
| Certifying all the candidates as one array | At most 3 to 4 ms of the last count | Not built |
| No search for a slow source's beat where a stream's newest rows are only missing | It spares a quarter to three quarters of the sound rows that search | Not kept: [the patch](trials/late-beats.patch) changes answers |

**The array.** In three runs of `bench leader --areas 400 --seed 9401 --tail 0.022`, examining and following the candidates took 6.7, 6.1 and 8.6 ms of a solve's 27, 24 and 35. A window had 1.6 counts, of 5.6 candidates each.
If one array cost no more than one candidate does, a count would be 3 to 4 ms shorter. That is 2% of the delay, for rewriting the rules that the promises rest on.

**The beats.** An area of 1,000 PMUs whose frames came 6 s late took 0.8 of a core in place of 0.24, and a third of that went on this search. The level line that stands for the missing rows makes every signal look filled.
So we asked whether a signal had rested before that line. The test had 6,000 sound rows and 18,000 filled ones, each with 1 to 10 s missing.

| A row is spared if, before the line | Sound rows searched, of 4,599 | Filled rows whose rate changes | Of those, under 4.6 values a second |
|---|---|---|---|
| The usual test would spare it | 1,240 | 169 | 73 |
| Under 45% of it rests | 1,904 | 129 | 51 |
| Under 30% | 2,124 | 22 | 9 |
| Under 15% | 3,411 | 2 | 0 |

Some filled rows pass the usual test only because of the line, and their beat is then found. Without the search they would count as sound. So a late stream still costs about three times as much.

## What stands in the way

- **The delay is the areas' close times the areas to a core, and then about 70 ms.** From the last report, the leader needs about 40 ms, the ledger 7, and the gateways 20. A p99 of 0.12 s thus needs the slowest window's last report within about 50 ms, which only the design that tells swings later came near.
- **The cores.** Every design that moves work adds some. [The profile is flat](where-the-time-goes.md#release-090), so 3.0 cores would take a third less code in each window, by fewer rules or by whole stages in C.
- What an operator can do is give the areas more cores, which divides the close's share of the delay.

## Wrong guesses

- We expected the rounds to be what follows the last report. They already overlap the last tenth of the reports, and most of what follows is the count, which no order of messages removes.
- We expected the search to be most of what a close could skip, as it is half of detection. Leads that hold no swing are searched again at the close, and so most of it stayed.
