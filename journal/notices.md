# From the areas' swings to notices

*[The manual](../docs/proofs.md#p6-faulty-areas-cannot-hide-a-swing) has the rules and the proofs.*

## The problem

Release 0.3.0 gave each swing to its nearest centre, and let the gravest confirmed kind take in the
milder ones. That kept every swing in the record, but a review found three ways to bend what was confirmed:

- Liars put a centre to each side of 78 honest areas, so that each centre had 39 and neither was confirmed.
- Four copies of a swing from each liar outvoted the honest areas on its frequency. The notice moved by 0.024 Hz one
  way and then the other, and its alarm cleared.
- One honest area's 1 mHz warning and the liars made a confirmed warning. It took its size, 40 mHz, from 200 areas
  that called the swing healthy.

All three have one cause. Swings were divided among notices, so a liar's report could take something away.

## Options

| Option | Outcome |
|---|---|
| Put every area's swings in the record, and let each reader count | Weighed on paper. At 1,000 areas a ringdown has 3,000 swings, over 100 kB in each record for each client. |
| Count at fixed frequencies | Weighed on paper. Liars cannot move a fixed centre, but they can make the one at the edge of a swing the best attended, so the notice's frequency would jump. |
| **Count afresh at each centre, and for each kind** | Chosen. A swing can witness several notices, so more reports can only add. The centre is the median of one vote from each area. |

Centres must cover each warning to half the tolerance, while witnesses count to the whole of it. That leaves room for a
group of honest areas 0.015 Hz wide, wherever the liars put the centres. A centre that adds nothing makes no notice, or
every swing would be listed two or three times.

That was not enough. In a live run, liars sent loud copies of a 0.438 Hz tone at 0.410 and 0.463 Hz. Each copy became a
centre, borrowed the honest witnesses, and confirmed a larger size than the true centre had. One tone had two
emergencies. Dropping every centre that shares witnesses would let liars hide a second, smaller group. So a centre now
confirms only if it has more than f witnesses that no earlier centre counted, or a tight group that none counted whole.

## What it costs

A forced swing that most areas call sustained and a few call poorly damped now has two confirmed notices. Folding the
milder one in would need a tolerance on its size, and liars could then lower an alarm that sits near its threshold.
Healthy swings raise no alarm, so they do have such a tolerance, a factor of two.

The areas' own claims were first written as JSON objects. The notices of a made-up forced swing at 1,000 areas then took 32 kB,
against 1.8 kB in 0.3.0. They are now arrays, and a confirmed notice lists only the claims above its confirmed figures.
That
makes 17 kB. Listing those notices takes 9 ms, against 5.5 ms, and a plain ringdown's take about as long as before.

## The shape

Its full scale was the largest amplitude after the top f, so the f + 1 loudest areas were clipped alike. With the
loudest as full scale, one liar at 9,000 mHz would round every honest area down to the least step. Amplitudes are now
linear up to four times the old full scale, and logarithmic beyond. That liar then leaves the honest areas 21 steps.

## The adversary

The old test sent random bytes, which never passed validation. `bench adversary` builds valid reports from a point in
a unit cube, and runs a real coordinator and the real alarm rules. It aims at the honest swings, and the honest stories
put their counts of areas on the rules' edges: 1, f, f + 1, 2f and 2f + 1.

On the new code it found two things that the hand-made cases had not:

- With one slow honest area, the liars had every window [fitted again](revisions.md).
- f + 1 honest areas' votes gave an emergency, where their notice gave only an alert. Liars widened the votes' range, and
  so lowered the level. The range's rule is now no stricter than the notice's. What remains is a stated limit: a faint
  mode with barely 2f + 1 witnesses alarms only by its certified damping, and liars can have that withheld.

It missed that a leader which is always behind wrote no late swings, as no story made every area slow. Reading the
code found that, and there is now such a story. Nor did its checks ask where a confirmed notice lies, until the live run showed the copies.
With that check it finds them in 4 of 240 trials on the code before, and in none since. One finding was the harness's own: a numpy number in its clock.

## What liars can do to each field, at release 0.7.0

### Reading a notice

A notice has one frequency and one kind. Every kind but `oscillating` is a **warning**.
Its **witnesses** are the areas that report the same swing as that kind or a more serious one.
One swing can have several notices. Never take the kind from one and the size from another.

| Field | Meaning | Liars |
|---|---|---|
| `frequency_hz` | The median of the largest group that agrees | cannot move a confirmed warning out of the range of over 2f honest areas |
| `image_hz` | The median witness's other possible frequency | can change it if they are half of the witnesses |
| `confirmed` | It has more than f witnesses | cannot confirm one alone |
| `confirmed_mhz`, `_mw`, `_mvar`, `_voltage_pct` | The size that more than f witnesses reach | cannot lower it, or raise it above an honest witness's |
| `amplitude_mhz`, `_mw`, `_mvar`, `_voltage_pct` | The largest witness's size, zero to peak | can only raise it |
| `over_ambient` | The size over the ambient level | are bound as for those sizes |
| `reported_damping_pct` | The witnesses' median, not certified | cannot put a confirmed one below every honest witness's |
| `damping_range_pct` | If unconfirmed, what these areas' own fits give | can widen or invent it |
| `claims` | Each area's own warning, listed once in a record: `[area, Hz, mHz, MW, over ambient, Mvar, voltage %]`. Up to 0.5.0, only those above a confirmed size | can change only their own |
| `areas` | The witnesses, largest first. A confirmed `oscillating` notice names five | can add themselves |
| `offset_mhz` | An island's frequency minus the grid's | cannot put a confirmed one beyond every honest member's |
