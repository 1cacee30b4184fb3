# Stated or assumed

**The problem.** Readers dropped or used channels on a guess, and the record still said `quiet`. A column was even reported as left out while it was used (GO6).
Earlier fixes each added a word to a list, and the next form failed again.

**The choice.** The warnings now come from what was wired: a column is named if it has a doubt and no sensor or terminal reads it. The same step marks its station as unwatched.
`map` shows each row's `basis`. Streams do the same for currents that are only assumed to be phases.

| Case | What decides now | What was rejected |
|---|---|---|
| A power's brackets (VX2) | They must show that it is a measurement: a unit, a line, a station, `actual` or `measured`. | A list of forbidden words. It fails silently on the next word, whereas a list of allowed ones fails with a warning. |
| A frequency with an unclear unit (GO6) | It is no sensor beside a clear one, and does not displace one. | Keeping it as a silent station. The repair of streams that send deviations then read it after all. |
| A quality index (GO7) | At most eight whole values are a state. | Knowing `QI` by name. |
| HHMMSS (GO8) | Some leap of the numbers is just the step into the next minute. | A refusal that asks for `--rate`. |
| An empty last column (GO9) | The columns are lined up, and the rows end before its heading begins. | Padding any short row, which misreads a heading that has a space. |
| A breaker's state | Its words change seldom, while the times run on. | Knowing `OPEN` and `CLOSED`. |
| 50 beside 60 Hz (WA11) | Such an area is no island, and is named. | Comparing deviations from each nominal. Two grids differ by tens of mHz, so the alarm would stay. |

**A drafted map confirms nothing.** Users edit one cell of what `map` printed, and hand it all back. If every row then counted as stated, all the warnings would end unread. So an `unused` row that still says `assumed` is ignored.

**Stored maps.** Release 0.8.0 refuses a stored map with a heading that it lacks. The new columns are therefore written only where a row uses them, and an area marks the phases that it found in the old `name` column.

**What is left.** The list of forms such as `(raw)` remains for one purpose: `Frequency (raw)` beside `Frequency (filtered)` would otherwise be two stations with two votes, and nothing else tells them from `Frequency (Ash)`.

## A station's second voltages

Only a station's first voltage is watched. A swing of 3% in its second was `quiet`, with nothing counted as unwatched.

| Option | Outcome |
|---|---|
| Watch every voltage | Not built. A field voltage or an open line's ripple would raise false emergencies again (OU3, GO2), and each voltage would cost a row of detection. |
| Always count such a station as unwatched | Not built. Most real PMUs have several voltages, so the count would say nothing. |
| Count and name it while a second voltage moves over twice as much as the first | **Chosen.** The limits were set once, and not tuned. Such a swing still gets no notice. |
