# Knowing what is missing

Three copies make loss rare. They do not tell a reader that a loss has happened: a wiped store lists
nothing, and neither does a store of an area that was down. So what was acknowledged is stored apart
from the samples, and a replay subtracts what it found from that.

## Where the ranges live

These were reasoned out, not measured, but for the last.

| Option | Why not |
|---|---|
| On the area | They must survive its machine |
| Count the copies | One disk lost turns "acknowledged" into "never acknowledged" |
| In the ledger | 1,000 writes a second into the etcd that the 4 s deadline rests on |
| With the area's next batch | A further second, so samples wait up to 2 s against a target of 1.5 |
| **A second small message, and every store keeps every area's** | Chosen. The wait's p99 is about 1.1 s, of which 1.0 is the batch itself |

Ranges only grow, so stores merge each other's in any order, and an unbroken day is one row. A reader
that finds a range on only one machine writes it back before showing it, or that machine's death could
take back an answer.

## Old disks

A disk restored from a copy looks intact. If a range was on stores A and B only, A is rolled back and B
is down, the others have no way to know. We looked for a rule that tells this from a plain restart of
everything with one machine dead, and the two are indistinguishable. So every start makes a store
unable to vouch until it has heard from all the others, and two such machines make the answer "may be
incomplete". The price is a 503 after a restart while another store is down. Replays of spans that are
wholly found still succeed.

## A lost site

With two stores in each of three sites, cutting one site off made `acknowledged` answer 503. That was the truth: two machines were
silent, and they alone might have held a range. Areas inside the cut even went on acknowledging to them.

| Option | Why not, or why |
|---|---|
| Answer with what is known | It could take back a range that a gateway had shown. |
| Tell users to put one store in each site | It works, but each store must then take a whole copy, which is 0.76 TB at 1,000 areas. |
| Show a range only once a majority of stores has it | The answer would be whole, but both copies of the samples could still be in the lost site. |
| **Count sites in place of machines** | Chosen. The argument for one machine carries over unchanged, and P5 then covers a site. |

The price is that an acknowledgement waits for a round trip between sites, and that areas in a site that is cut off spool in place of
acknowledging. With only two sites that would stop all acknowledgements whenever one is lost, so sites count from three up.

On nine machines with six stores, and one site cut off, 0.3.0 answered 503. With the sites named, all 30 areas' ranges came, and a replay was whole.

## Several streams

With one range an area, losing the batch that held a slow stream's frames goes unnoticed, as a faster
stream's batch covers the same time. One range a stream would be 30,000 updates a second at 1,000 areas.
Instead a batch is cut where the slowest stream has reached, so that it holds all frames of its span, and
only frames that miss their turn get ranges of their own. A test drops each batch of five jittery
streams in turn, and checks that every lost frame lies in a span reported missing.

## Expiry

A timer on the store's clock deletes a day early when that clock jumps. Sample times are no better, as
an area may lie. A store therefore goes by the second-latest clock among the machines. Under `up` all
stores share one clock, so each also distrusts its own jumps ahead for one retention. What remains is a
shared clock that is set ahead while everything is stopped, which cannot be told from time passing.

## The rules in full, at release 0.7.0

Where no frames came, the ranges have a gap. A gap within 5 s of the previous one is not shown, so that a bad link cannot make the list endless.

With several streams, a range waits for a stream that is up to 60 s behind, and for 7 s after one falls silent. Frames that come later are still stored, and a replay notices if they are lost.

An area that restarts reloads its last window from the stores. It stores the frames that it had read and not sent, but does not acknowledge them. With several streams, the gap runs from where the slowest had come to where the foremost goes on.

A store cannot tell whether its disk has been replaced by an older copy. After a start, it does not **vouch** for its ranges until it has heard from every other store, or

from stores on two other machines that vouch. While stores on two machines are silent or cannot vouch, `acknowledged` answers 503, and a replay succeeds only if its frames cover the whole span.
