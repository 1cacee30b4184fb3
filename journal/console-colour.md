# Colour means "act"

## The problem

At 40 areas, a healthy grid showed violet hatching or amber in 78 of 150 windows, and every headline counted withheld
modes. In an emergency the largest text could be a blue "4 modes measured". The browser had its own idea of the same
swing, of poor damping and of danger, so a card could be red with no alarm, or plain beside one.

## The design

Control-room practice is a grey screen on which colour appears only when someone must act. So a colour now has one
source: the level of an alarm, or the gateway's word that it cannot see. The headline is the gateway's too. The browser joins a
swing to its mode by number, and compares no figure with a threshold.

Doubt is still shown, in grey. A wide range reads "Now 1.4 to 9.4%, not certified" under the last certified figure. If the
doubt lasts and the swing is large enough, the alarm rules raise it, and then it has colour.

| Tried | What the screenshots showed | Now |
|---|---|---|
| Cards for the least damped modes | After a forced swing, three stray readings of 15 minutes before took the cards, and the real modes were folded away. | Cards go to the modes that are measured most often. A dangerous one has an alarm, and so a card anyway. |
| Three labelled figures in a row | At 1366 pixels, "−1.8 to 6.4" pushed the third down, and the charts jumped. | The damping is at the left, and the others are stacked at the right. |
| A full card for every alarm | At 400 and 1,000 areas, a forced swing's faint harmonic had a card as large as the emergency's, and liars could add more. | Unconfirmed swings have small cards, two at most. |
| The size labelled "Power swing" | At 1,000 areas the card said 61 MW, beside a plot of the source's line at 1,100 MW. | It says "at least", as the confirmed size is a bound. |
| The strip's bars in the alarm's colour | It was the largest red thing on the page, and it described the past. | A thin line, which turns white once the grid is well. |
| Each mode in its own colour | Not built: five hues at rest leave none that stands out. | The chosen mode is white, and the others are grey. |
| The trend of size with every mode | A forced swing had three sizes: the mode's, the loudest area's and the confirmed one. | The trend of an alarmed swing has only the confirmed size, as its card does. |
| The most precise reading of any 20 s | The faint tail of a long ringdown replaced it, and the card read 1.7 to 11.5%. | A reading that is smaller than the one before it belongs to the same ringdown. |
| Keeping each ambient record after the samples stop, with their age | Its phases were all zero, so the shape showed the whole grid swinging as one. | Such a record is passed over, and the last real one ages. |
| Ranges that ignore the outermost samples | That was 0.3.0's guard against a spike. It cut a real peak of 335 mHz at 160. | Every sample is in range, and a station with spikes can be left out. |

All lengths are in one unit that follows the smaller of the screen's width and height. So 1366, 1920 and 3840 pixels have
one layout, and only a narrow screen has another.

In five minutes of `default` at 40 areas, 0 of 150 screenshots now have a warning colour (`bench console colours`), on seed 0 and on
seed 7, which was not looked at before. In `unstable` the same count gives 29 of 45, so it can fail. The 78 of
0.3.0 were counted from the page's elements, in a run beside it, since its legend always had such pixels.

## Times

The browser's date picker reports nothing for 31 February, but it has already reported 3 February on the way there. No
handler can tell that from a choice. A text field is read once, when it is entered, and must survive a round trip.

## The terminal

The alarms could have joined the record stream. Programs that read that stream, or `watch --json`, expect records, so the
terminal asks for the alarms once a second instead. The first version printed an alarm whenever its text changed, which
was every window, as the text carries the present size. It now follows the alarm's own time of change. At 1,000
areas on a busy machine, nearly half of the lines were revisions that moved a decimal, so those are left out.

## The figures at release 0.7.0

### Measured

These figures are from Chromium at 1920 by 1080 pixels, on a busy 32-core machine.

| `./run bench console` | What it measures | Result |
|---|---|---|
| `colours` | Windows with any colour, in five minutes of a healthy grid of 40 areas | 2 of 150, both violet under overload. The goal is one in twenty. |
| `baselines --areas 12` | The time to load and draw up to 30 days of 8 modes | 0.4 to 0.5 s, and 0.63 s at worst. They take 1.6 MiB on disk. |
