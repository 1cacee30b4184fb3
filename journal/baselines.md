# Baselines from a digest of each ten minutes

## The problem

Engineers judge today's damping against last month's, and the trend stopped at an hour. A month is 1.6 million records, or
about 10 GB at 400 areas, and a view must open in a second. Reading the ledger on demand is out: one day of such records,
seven tenths of them sealed, took 17 s to read and digest.

## What is stored

| Option | For | Against |
|---|---|---|
| Fold the records in ledger order, as the events do | One pass, and one checkpoint | An empty disk gets today last, after the ledger's whole life. Revisions must be undone. |
| Running sums by frequency bin | No state, and any order | A revision counts twice. A mean follows one wild reading, and weights favour low ambient dampings, whose errors are smaller. |
| **Each settled ten minutes, read from the ledger by its span** | It depends on those records alone, so the order is free and the newest comes first. What is lacking is the set of periods with no row. | Every record is read a second time. |

The first two were rejected on paper. The last 12 minutes are not settled, and come from memory through the same function.

A period's readings are one packed array, so the month is one query and one `frombuffer`. With 8 modes in both series it is 1.6 MiB, and
the page opens in 0.34 s for a day, a week or 30 days alike. Areas' exclusions ride on the same periods.

## Which readings are one mode

The gateway's mode numbers would have been the obvious key. They keep only the last 16 moves of 32 modes, so a gateway that
reads the month again could not give the same numbers. A jump in frequency also makes a new number, just when an engineer wants
to compare. So the digest stores no identity, and modes are told apart when the month is read.

Splitting at gaps in frequency came first, but a few stray readings between two modes would join them. Splitting at the troughs
of a smoothed histogram does not have that fault, but would part a mode that sits at 0.22 Hz by night and 0.26 Hz by day. Two
neighbouring peaks are therefore one mode if they are seldom seen in the same ten minutes.

## Limits

Only certified readings count, so a spell in which a mode was withheld is a gap, and the usual band says nothing of it. The month
that was timed is synthetic. No real grid's month has been seen.
