# Confirming a fit in place of repeating it

## The problem

The fit was 11 of an area's 27 ms in a ringdown, and each window shares nine tenths of its samples with the last. Starting from the last fit had
saved 27%, but gave 14 wrong modes on the traps in place of 9. Letting half the areas repeat their votes blindly saved 39%, but excluded 74 honest areas in
place of 9, and a vote no longer rested on its own window.

## The test

An area fits the amplitudes of its old poles to the mean frequency that they have seen, and forecasts what has come since. The figure is the forecast's
error over the error on the seen part. It costs 0.15 ms.

| Forecast from | Figure in an undisturbed ringdown | After a disturbance |
|---|---|---|
| The voted modes, a level and a ramp | 1 to 6: the slow common swing is missing | 30 to 180 |
| All the fit's poles, on changes over 0.4 s | About 1, but only 17 of 40 first fits are under 2 | 28 to 100 |
| **The same, on changes over 0.2 s** | 32 of 40 first fits are under 2, and 37 to 40 later ones | not tabulated; `tests/estimator/test_turns.py` has a second fault of a tenth the size |

Also passing errors under a tenth of the swing confirmed only a few more first fits, and was dropped.

## How often to fit

Twelve traps with seed 22, and 16 grids of `bench accuracy --areas 40 --seed 300`:

| An area fits | Traps: answered of 590 | Wrong | Honest areas excluded | Grids: answered under attack, of 435 |
|---|---|---|---|---|
| Every window | 528 | 10 | 28 | 409 |
| One in three | 552 | 9 | 18 | 403 |
| One in four | 564 | 10 | 14 | 405 |

The grids' small loss was probably early in a ringdown, where 4 s more of samples matter. So a fit is now also renewed when its span could be a third longer.

**The traps' gain was partly false.** In the tail of a ringdown the forecast passes because nothing is left to forecast, and old votes kept modes in the
record whose evidence had left the window. They were right, but a fresh fit of that window could not have known. Over 9 simulated runs, 14% more modes were
published than by fresh fits, and 55 of 926 differed from them by more than P4's bounds. A repeated vote's error now grows as its mode decays. That
leaves 5% more modes and 20 of 849 that differ, most of them rough ones with a stated error near 2 points. P4 itself compares with this same estimator, turns included.

On new seeds (traps 23, grids 400), with everything:

| | Every window | In turns |
|---|---|---|
| Traps: answered of 624; wrong | 575; 9 | 585; 7 |
| Traps: honest areas excluded | 78 | 125 |
| Grids: answered under attack, of 379 | 366 | 368 |
| Grids: misleading modes | 7 of 1,836 | 11 of 1,911 |
| `analyze`, 12,000 sensors on 8 cores, times real time | 3.3 | 4.1 |

Two rows got worse. Without an attack, the misleading modes are all of one grid whose damping drifts, and older votes follow a drift later. The extra exclusions
came after a step in damping. Those three recordings show none since a later change in how false pulls are judged, but the whole table was not run again.

## Reputation

Only fresh votes are judged, or one odd fit would count four times. A liar could then call every vote repeated, so the fourth in a row is judged anyway.
It can still lie in three windows of four unjudged. That costs only its naming: the witness rule bounds what it can move.

Turns go by the golden ratio of an area's number. By the number itself, a machine or worker that has every eighth area would do all its fits in one window.
