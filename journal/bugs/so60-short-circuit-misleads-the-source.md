# SO60: a short circuit in the span gets a wrong area named

**Found by** the model that checked a faulted cluster's records against every promise.

**How it shows.** For one to three windows, 9 to 17 s after a short circuit, a record names an honest area that does not force the swing. It may be corroborated.
An alarm needs three such windows in 20 s, or seven if they are not corroborated, so few of them reach an alarm.

- On a grid of 40 areas, area 4 began to force 2.17 Hz a second after a short circuit in area 6. Twelve seconds later the record named area 5.
  In a replay of that window, area 5 read 46 in from area 4 and 66 out, in kW rad/s with errors of 3. Fourteen seconds later it read 581 in and 270 out.
  The replay named nobody, by a narrow margin, and area 4 does not meter that line.
- In the scenario `forced` with 12 areas and seed 704, area 9 forces the swing and a short circuit strikes area 5 at 79 s. The records at 88, 90 and 96 s name area 2, corroborated.

**Cause, as far as it is known.** Each line's flow is the smaller of its flows over 28 s and over 7 s, and 0 if their signs differ. The longer span holds the short circuit's own energy,
and each line chooses for itself, so an area's flows need not balance. The standard error is from the last 7 s, and does not show this. That code is the same as in 0.6.0.

**Tried.** Asking for a supply of three standard errors, or of half the area's outflow, did not mend the second case. Two related causes
[were mended](../source-location.md#bystanders-after-a-short-circuit).

**Fix.** An area sends both flows, and each span must name the same area by itself. The table has the windows with the right area, a wrong one, and none, in 540 of the scenario `forced`
on 45 grids of 12 or 40 areas (seeds 700 to 744). The outside cases are 336 windows from ANDES and TOPS, in which no rule named a wrong area.

| Rule | `forced` | Outside cases that are right |
|---|---|---|
| Each line takes its lesser flow (0.6.0) | 440, 3, 97 | 220 |
| The same, with a supply of three standard errors | 431, 3, 106 | 196 |
| All of an area's lines take the last 7 s, scaled down to the whole span | 439, 2, 99 | 220 |
| The gap between the spans counts as error | 434, 2, 104 | 220 |
| **Both spans must name it** | 413, 0, 127 | 222 |

On new seeds, 900 to 944, the first rule gave 425, 3, 112 and the last 386, 0, 154. So it costs about 8 right windows in 100 while a short circuit strikes every 36 s. An event keeps its source through those.
All 540 windows of `limit-cycle` stay right.

**Test.** `test_so60_*` in `tests/estimator/certify/test_sources_in_faults.py`.
