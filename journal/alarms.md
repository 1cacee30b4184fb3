# Alarms that two gateways agree on, and that stay quiet on a quiet grid

The agreement below still holds. [tracker.md](tracker.md) says which of the later rules were replaced, and why.

## Agreement

Both gateways must show the same alarms and mode numbers, and an acknowledgement must outlive either.
Three designs were weighed on paper, and the last was built.

| Design | Trouble |
|---|---|
| Each gateway folds over the records by itself | It must start from the first record or share checkpoints. Two releases or settings disagree for ever. Acknowledgements still need a home. |
| One gateway leads | Needs an election, and alarms stop while it runs. |
| Any gateway proposes a change for the next numbered place in a replicated log | The log is the truth, so they agree by construction. The loser of a race reads the winner's entry and finds nothing left to do. |

The rules are a pure function of the recent records and the alarms that are up. Each entry names the
record that caused it, so a gateway that lags or restarts cannot judge the past again. Every 256th entry
carries the whole book, so the log can be trimmed without losing a month-old alarm.

Alarms were first going to hang on mode identities. Withheld modes and notices have none, and a change
of identity would have raised a second alarm. They are keyed by frequency instead.

The one alarm that matters most during an outage cannot be logged in it. `no_records` is therefore
each gateway's own: shown and posted at once, and logged when a quorum returns.

## Nuisance

The guess was that persistence would be enough: five windows in a row. The first run of `bench alarms`
on load noise, over grids damped at 13 to 22%, raised **53 nuisance alarms in 40 minutes**, all for a
withheld mode that "may be poorly damped". 757 of 1,164 records had one. Successive windows share 90% of
their samples, so five in a row is nearly one piece of evidence. A longer count is no cure, because a
real ringdown gives only about ten windows.

Two things fixed it. The areas now cast no vote in a quiet window. And an uncertified oscillation
alarms only from 5 mHz up, because the faint tail of every ringdown also passes through "may be poorly
damped".

On the disturbed scenarios (two grids of 40 areas each, 5 minutes) two kinds were left. Honest areas
were excluded for five or more windows of a ringdown in two of the eight runs, so that alarm now needs
ten. A forced tone that was then withheld alarmed twice, so a doubt is no longer raised beside another
alarm. 

The amplitude gate has a price. In one `unstable` run, the withheld alarm had warned at 84 s of a mode
that was still under 5 mHz. With the gate, the first alarm is `growing`, at 104 s.

The gate first applied to the ambient series too, because without it 24 quiet hours raised 70 `withheld`
alarms. That hid every faint mode, as ambient swings are under 1 mHz. The fault was the flag, which any
noisy fit could set. The series now alarms on the range that the areas back, at any size.

## One alarm for a swing

Alarms were keyed by kind as well as frequency, and counted records. Once notices needed no model, the
ISO New England event passed through unconfirmed, growing, sustained, poorly damped and withheld: five
alarms for one swing. And a tone that was forced in one window and withheld in the next never had five in
a row of either, so doubt lowered the alarm. Now each listing adds its share of the windows that its kind
needs, and the alarm's kind follows the swing.

That needed two lines of evidence for clearing. A swing is over when it is no longer seen, but poor
damping outlasts the swing that showed it. With one line, either a quiet grid cleared a 2% mode, or a
stopped tone stayed up for half an hour.

Records are kept by window, and a revision takes its window's place. Before, three versions counted as
three windows, and revisions of old windows cleared a newer emergency.

What went wrong on the way, on 23 outside cases and the stock scenarios:

| First rule | What it did | Now |
|---|---|---|
| An alarm keeps its gravest kind | Five of 14 forced cases stayed `growing` to the end | A kind lapses after 20 s unseen |
| The listing that sets the level also words the alarm | A square wave gave 13 changes, flipping between `sustained` and `withheld` | The gravest listing that lasts two windows words it: 4 changes |
| A withheld range is judged at once, like an interval | A 1.5 mHz harmonic was an emergency; ranges such as -11 to 12% raised five alerts on four grids as a tone stopped | Faint or wide needs 12 windows |
| Any doubt holds an alarm up | The real event's alarm was held by doubts at 0.4 mHz | Doubt holds only from half the noticeable size |
| Any growing notice counts | The real event alarmed at 52 s, but so did 0.7 mHz of noise at 0.1 Hz | Faint needs 12 windows and confirmation. The price is 18 s: the alarm comes at 70 s |
| Size is the largest reported | One liar could make any confirmed tone an emergency | The size that f + 1 areas reach. What the loudest adds is a minority's word |

## A minority's alarms

Liars can send four notices each, at new frequencies in every window. Three designs were weighed.

| Design | Trouble |
|---|---|
| An alarm for each notice, up to a cap | Decoys fill the cap, and a real minority is not heard. |
| One alarm for all of them | It has no frequency, and cannot become the confirmed alarm when the swing spreads. |
| An alarm for each swing, and each area heard once at each level | Chosen. 100 liars with 200 notices a window made about 100 log entries in the first 80 s, and none in the next 160. |

Two holes were found afterwards. A liar who shared an alarm with an honest area could keep it up, so that
the area stayed "heard" for ever: an area that stops now leaves the alarm. And liars who echoed a real
14 mHz swing faintly got it confirmed at 1.7 mHz, which then replaced the honest alarm's words: a
confirmation takes an alarm over only if it is higher, or about as large.
