# Events that every gateway agrees on

[tracker.md](tracker.md) says how revisions, ids and liars' room have changed since.

## Where they live

The list must outlive restarts, be the same from each gateway, and match `analyze --events`. So it is one
pure fold over the records. The question was where to keep its result.

| Option | Trouble |
|---|---|
| Fold on each request | An hour of 400-area records takes over a second to read, and an event that began before the span needs an unknown look back. |
| In the ledger's replicated log, as alarms are | That log keeps 5,000 entries. The stock scenario makes five events every 36 s. |
| Each gateway saves the fold's state and result on its own disk | Chosen. It is a cache of the ledger, so it needs no agreement, and it can be thrown away. |

Alarms could not be done this way, because acknowledgements and settings enter them. Events depend on
neither. The price is that a gateway with an empty disk reads the whole ledger before it lists recent
events. The saved state holds the last record's hash, so a file from another cluster is found out.

Revisions are handled by keeping the last 90 s apart. Windows in that tail can be replaced, and a query
folds the tail over a copy of the settled state. Older events never change.

## What is one swing

- **Liars.** The first idea was to match on frequency alone. Then one liar could hold an event open for
  ever, or rename a ringdown `growing`. Confirmed and unconfirmed sightings now never share an event. But
  on the ISO New England recording one area sees the swing up to 20 s before a second does, which made two
  events. So a young unconfirmed event hands its start, and nothing else, to a confirmed one.
- **Room.** Each area can keep two unconfirmed events open, and more only if they are graver. 100 liars
  with 200 notices a window made 200 events in four minutes, and a query took 80 ms.
- **Forced or growing.** "The gravest that applied" made every forced swing `growing`, since its build-up
  is. It is `forced` if more windows said so.
- **Noise.** With three windows as the only test, a live replay of that recording listed ten events, nine
  of them at 1 to 4 mHz. Windows overlap by 90%, so three in a row are one observation. A faint swing must
  now outlast a window.
- **Too strict.** That rule then dropped a real generator trip, which 2 to 6 of 95 stations saw for five
  windows. They had also fitted it, which noise rarely allows, so a swing with a range counts.

## Reports

They are drawn by matplotlib in a process of their own: 2 s for 12 areas, and 5 s for 400 on a busy
machine. In the gateway that time would hold up records, and the library's memory would stay.

A swing with no certified damping would have had an empty damping chart, so the report draws the rate at
which its envelope changes, labelled as not certified. On the ISO New England event it reads -1.7%, as the
recording's own growth does. On a simulated ringdown of 10.3% it read down to -10%, because the next
disturbance leaks into the envelope. It is now drawn only for swings that change slowly.

## Which swings are events, at release 0.7.0

A swing is listed when one of these holds.

Its damping has been certified.

It has lasted three windows, and reached 10 times its ambient level or got a range of damping when nothing was certified.

It has lasted 12 windows, is confirmed, and is more serious than `oscillating`.

## An event's peak and kind, at release 0.7.0

For `peak_at`, no window counts as over four times its confirmed size. A swing that was forced for longer than it grew is `forced`.
A source stays until most of the last nine namings are of another. A harmonic lies at twice or three times its swing's frequency, with under half the size and no more power.
