# The start gate, and the rule for restarting with no quorum

## The problem

Raft assumes that a member remembers what it acknowledged. etcd does not check: a member restored
from an old disk votes like any other. `test_without_the_gate_the_same_faults_lose_records` shows the
cost on real etcd. 50 records reach all three members, C stops, 100 more reach A and B, A stops, and
B's disk is rolled back. B and C elect a leader, and 100 of the 150 acknowledged records are gone.

Nothing on an old disk shows that it is old, so the defence has to run at every start.

## With a quorum alive

If another member answers a linearizable read while ours is stopped, a quorum holds every committed
entry without us. The keeper removes its member, adds a learner with a new id, and promotes it once it
has the log. Whatever the old id voted for or acknowledged no longer matters. The learner [begins with the old copy](rejoining.md) if that is sound.

## With no quorum

| Option | Result |
|---|---|
| Start every disk that has data, and let Raft choose | Unsafe. Raft elects whichever majority forms first, and B with C is one. `test_gate.py` finds this in 2,630 of 5,894 small histories, even with all three present |
| Force a new cluster from the best disk | Drops entries past that disk's saved commit index. It kept 19 of 20 acknowledged records in three runs of three. `ledger recover` therefore marks the whole log as committed first, and keeps 20 |
| Have each keeper save the index that it last saw | That file rolls back with the disk, and trails the log, so it cannot rank close logs |
| **Read the three logs, and start the two most advanced** | Loses nothing in any of those histories. Chosen |

etcd has no way to report its log's end without joining an election, so `ledger/wal.py` reads the
write-ahead log. Its format is the same in 3.4 and 3.5, and later series are refused until it is tested with them.
`etcd-dump-logs` reads it too, but Debian's server package lacks that tool.

### The rule

Wait until all three keepers have etcd stopped. Rank the logs by the (term, index) of their last
entry. Start the first two, and the third only if it ties with the first. Any other member waits for a
linearizable read, and then rejoins as a learner.

### Proof

Assume that at most one disk is bad: empty, or a true earlier state of itself. Take any committed
entry. Raft committed it, or a later entry `e` that follows it, by storing `e` on two disks in `e`'s own
term `T`. One of those is intact, so some log ends at or after `e`.

1. **The first-ranked log, M, holds `e`.** If M ends in term `T`, it is a prefix of that leader's log and
   at least as long as `e`'s index. If it ends in a later term, it is a prefix of a later leader's log,
   which holds `e` by leader completeness. An old disk is such a prefix too.
2. **Only a log equal to M can be elected.** Every quorum of starters contains one, [whoever votes](#fewer-voters), and it votes for no
   log behind its own. A forgotten vote is harmless: if it made a leader whose entries survive on any
   disk, then M ends in that term or later, and the next election is in a higher one.
3. **The other starter decides nothing while it is behind.** It cannot win an election. It acknowledges
   an entry only when it has all before it, and a linearizable read needs an entry committed in the new
   term. So it has caught up before anything is answered, and before the third member is let in.
4. **A removed id never starts.** Its removal was committed on both other disks after it stopped, so it
   ranks strictly last while those are intact.

The ranks must hold at one instant. Each keeper draws a random `stay` when it stops etcd, and a keeper
acts only after seeing the same stays twice in a row. The plan names those stays, so a keeper that has
run or restarted since cannot use it. A member left running with no quorum stops when it sees that
only a new plan can give one.

A torn write could make a log look one batch longer than it is. The reader [checks every CRC](last-disk.md), and
the rule has slack besides: if the intact holder of `e` is left out, two logs rank at or above it, and
one true rank is enough.

### Five members

The rule is the same with three in place of two: start the three most advanced logs, and any that tie with
the first. At most two starters are behind M, so every quorum of three holds M's equal. While four or five vote, an entry is on
three disks, so one bad disk and one member declared lost still leave an intact holder. While three vote, it is on two, which allows for only one of those. `test_gate.py` checks
both together. We did not use that slack to restart without asking for the fifth keeper: two groups of four
could then plan at once, and the proof would have to cover their union. With two members declared lost, the other three all start. One of them has each entry,
unless that disk is bad.

etcd takes one learner at a time. With three members that never mattered. With five, a member that died
while copying would have kept every other out, so a joining keeper removes any learner whose keeper is silent.

### Fewer voters

etcd takes its quorum from the voters in its own log, and those are fewer during a rejoin and after a start alone. Step 1 needs only that `e` is on two disks, which holds with two voters or more.
Step 2 needs more, since the starters that are behind M might be a quorum by themselves.

Each keeper therefore reports its member's id, its saved commit index, and each set of voters from its log's snapshot on, with the index at which that set ended. A starter Y that is behind can stand only under one of these:

- **A set in its own log.** etcd stands only once it has applied all changes up to its commit index, so a set that ended by then does not count.
- **A set in a leader's log,** which it passes through as it catches up. By step 2 the first leader has M's log, and sends only that log's snapshot and what follows.

If the starters that are behind are a majority of none of those sets, every quorum has one whose log has reached M, and step 2 holds. Otherwise **M starts alone,** and the others rejoin.
M holds every committed entry by step 1, so nothing is lost. A log whose voters cannot be read counts as having such a set.

M also starts alone in two other cases, and step 1 holds in both.

- **The starters are no quorum of M's last voters,** so they could elect nobody. At most one of those voters' disks may be missing, as an entry may be on only two of them.
- **A starter is marked as alone or as recovering.** It may have removed the others without yet having stopped the writes, or marked its loss.

An ordinary election learns the highest term from a quorum. A start alone asks nobody, so it raises the term by 10,000. An absent disk could be ahead of that only after
about a hundred elections in a row that it won, and of which no entry reached another disk.

### Founding

A new cluster is founded only if all three keepers answer, and none knows of an earlier one. The signs are an entry past term 1, a
half-finished rejoin, a folder set aside, the mark in `founded/`, and any sealed file in a store, where each keeper puts one once it has voted. Term 1 holds only the initial membership, so a crash during
founding starts again cleanly. One disk with data beside two empty ones waits for an operator, unless every disk with data was restored from a backup.
A disk that then starts alone is marked so until a second voter has joined it. Every committed entry is on it meanwhile, so after a stop it starts alone again.

The mark is outside `data/`, because the likely way to lose every disk at once is a volume that is not mounted. The stores are waited for,
until the silent ones are too few to hold both copies of a file. A founding that slips through destroys nothing, by the next rule.

### After an orderly stop

Raft is safe if a member starts on exactly the log that it last had. A keeper that is told to stop gives the digest of that log to one running keeper, its witness, which holds it only in memory.
The member resumes if the witness confirms the digest. So it must be shown that the member has not run since, or the disk could be a copy from that stop. It can have started in three ways:

1. **By this rule.** The witness forgets a digest when it is asked, and no other keeper has it.
2. **Under a plan.** The witness was then at the gate, where it forgets every digest. The exception is a witness that an operator wrongly declared lost.
3. **By a rejoin.** Its old id was then removed by a quorum of the others. Every quorum with that id has a member that knows of the removal, and refuses it.

It cannot have started by its supervisor's word, below, since a keeper withdraws that note before it leaves a digest.
Before it asks, the keeper gives up its stay, so no plan can count on it meanwhile.

### After a keeper's crash

A keeper notes twenty times a second, in memory that it shares with its supervisor, that it runs a voter and what that has committed. When it dies, the supervisor takes the inode, size and change time of each log file, provided that the note is under 2 s old
and names the same folder. That is the bound under which a keeper starts its own etcd again. The next keeper resumes only if those are unchanged, and the log reaches the noted index.
It decides once, before it has a stay, so no plan can have counted on that disk. Only the supervisor starts keepers in that folder, so the member has not run since.

### After a loss

`recover` and `restore` start from a disk that may lack committed entries. Its keeper first runs etcd where no client can reach it, and marks the head with the last window that it has.
That run is made [on a copy](last-disk.md), so the disk's term rises only together with the mark. Every member was stopped when the plan was made, so no lost record is of a window that ends later. The ledger serves no sooner than 2.5 s after that,
and a leader starts with the newest window that has closed. So that window is later than every lost one, provided that the cluster's time was not wrong then. The ledger refuses all versions of the windows up to the mark.

### Generations

A recovery or restore begins a second history, and step 1 holds only within one. So it raises the term to a new multiple of 2^30, and that multiple is the log's **generation**. Every later copy has it,
and so does the point that a rejoining member notes. It is the time in seconds, or one more than the disk's own generation if that is higher. So it follows every generation that the disk descends from,
and any other unless a clock was wrong. A restored disk has none until it is about to serve.

Only disks of the latest generation that any disk shows are ranked, whichever ledger they belong to. An earlier one counts as empty, and so as the bad disk. That leaves these cases.

| The latest generation has | The plan | Why no record is dropped without a mark |
|---|---|---|
| A quorum of logs, or a last voter | As above | If the earlier generation had gone on since, all of those disks would be old copies. |
| A disk that is alone, beside at most one earlier disk of its ledger, which is not alone | It starts alone again | If the earlier one had gone on since, on two disks, then a second disk would still show it, unless two are bad. |
| Two logs that are all the voters by the better one, which is past every rejoining member's point. All keepers are here, and the earlier disks are no quorum. | Those two start | Every entry and change of voters that they committed is on both, so one bad disk hides none. |
| Anything else | None, until an operator names a disk in `ledger recover` | That marks the loss, and begins a generation after both. |

If every disk of the latest generation is gone or moved away, the marks in `founded/` still show that it existed.

`tests/ledger/test_gate_model.py` runs the real `decide` in a seeded model of Raft with rejoins, starts alone, recoveries, and disks that are emptied, put back or mounted late.
No record was dropped in 12,000 runs of 40 steps with three members, nor in as many with five. The model has no disk that etcd cannot start on and no witness. Of `ledger lost`, it checks only that a start alone keeps every record if the bad disk's member is declared lost.

## Replacing a copy

A rejoin deletes a copy O in favour of a new copy N. Every record that O held as committed must then be in N, unaltered.

1. **The keeper finds a record r that O held as committed.** An append in O's log may have been fenced or cut off. But a writer builds only on a head that was committed, so
   if one append in the log carries the hash of another's last record, that record was committed. The newest such record is r. Both appends must give the same hash, so damage to the log cannot invent one.
   A copy that was made by a rejoin or a restore also notes the head that it began with, as its log may hold no append.
2. **The running ledger must have r, with the same hash.** That hash covers every earlier record, so it also shows that this is the same ledger. No new identity is needed, and folders of every release qualify.
   If O shows no record, etcd's cluster id must be the same. Otherwise the keeper changes nothing, and waits.
3. **N holds all that the running ledger had committed,** as the learner catches up before it is checked.
4. **N is checked from its oldest record to its head,** with its index, alarm log and catalogue, before it votes. O is deleted after that. Records older than N's oldest are sealed, and the stores have verified them.
   To show that, the catalogue must end just before N's oldest, or no other member that answers may still have the record before it.

So N has every record up to r. After r, O holds at most the one append that nothing has yet built on. With at most one bad disk, the first proof puts that in N too if it was committed. With more, it can be lost without a word.

Two cases leave this order. Without room for both, step 4 is made on another voter's copy before O is deleted. If a quorum's copies are all damaged, N is accepted and O is never deleted,
since staying out would save nothing and would leave the ledger without a spare member.

A member gives up its vote only while no other is rejoining. It first shows the phase `joining` and then asks the others, so of two that begin at once, at least one sees the other and steps back.
A member whose rejoin is interrupted keeps its turn for 30 s while it tries again. After that, another may go first, but only if more than a majority of the members still vote.

### A disk that fails during a rejoin

A member that begins to rejoin notes a point of the log, and has voted for no entry after it. Before its removal, the point is the end of its own log. After that, it is what the sponsor had committed.
Once its new copy has been checked, it may be promoted at any moment, so from then on the end of that copy counts too.

Suppose that too few logs are left for the first rule, that every member but one has either a log or such a point, and that the best log M is at or past all the points. Then M starts alone. Take a committed entry `e`.

1. If a rejoining member voted for `e`, then `e` is at or before its point, and M holds it by step 1 of the first proof.
2. Otherwise `e` was stored on a quorum of the other members. That is at least two disks, of which at most one is bad. The intact one has a log, and M ranks at or above it.

The member with neither may be one that an operator has declared lost, since the proof makes no use of its disk ([NL6](bugs/nl6-lost-fails-during-a-rejoin.md)).

Nothing is lost, so the head gets no mark of a loss. M refuses writes until a second member votes, so that no acknowledged entry is on one disk alone.
Starting alone does commit the rest of M's log, which nobody was told had failed. That would be lost with M's disk, so only keepers read the head or a record until then ([LG33](bugs/lg33-lone-voter-is-the-only-copy.md)).

### Disks that etcd cannot start on

After three failed starts, the keeper finds out whether its copy is at fault. It is if the volume had room and could be written at each failure, and etcd starts on an empty folder beside it.

- **A copy that is at fault** reports no log, and counts as the bad disk. If it had begun to rejoin, etcd may refuse it as removed. Its point is then no earlier than the end of its log.
- **Any other copy** may be sound, so it must not use up the bad disk. It reports its log, and is never a starter. A plan is made only if the best log that can start is at or past it.
  M is then the first of all the logs, as step 1 needs. The same holds for a last voter.

If there is no plan, the keeper offers to start again after 3 s, under a new stay. That is an ordinary arrival at the gate, so the first proof holds.

### Borrowed entries

A plan may be lacking only because the log that is ahead cannot start: etcd fails on its disk, or it is the checked copy of a rejoin. A voter at the gate then asks that keeper for the entries after its own last one.
It gets them only if the other log has that entry, with the same term, has all that follow with sound CRCs, and ends with the borrower as a voter. It gives up its stay, appends them, and comes to the gate again.

The two logs agree up to that entry, so the longer log is a prefix of a leader's, as step 1 needs. Nothing is removed from it, its commit index stays, and it acknowledges nothing, so no entry becomes committed by this.
A crash in the middle leaves a shorter prefix. Entries are borrowed only within a generation, and never from a disk that is alone or recovering.

## What the obvious version would have got wrong

- **Counting a learner's log.** It can outrank a voter's, and a learner with one voter is no quorum, so
  the restart would wait for ever. A disk in mid-rejoin reports no log, but only where it left.
- **Ending the rejoin at promotion.** etcd promotes a learner that is only close to the leader, and
  saves a new commit index only with a later entry. The keeper sends one empty write through its own
  member before it calls the disk a voter's.
- **Waiting for room on a full disk.** The member's own copy is often what there is to free. With each
  member on its own 400 MB file system, filling the leader's cost a write 0.41 s, and it voted again
  1.2 s after room returned. Filling all three stopped writes until 2.6 s after room returned. No record
  was lost (one run each).

The fault benchmark found one that we had missed: a keeper restarted at once met its predecessor's
etcd still dying, and exited on the busy port. It now waits for the ports, which also shows that nothing
is writing the log that it is about to rank.

## The storm

`bench ledger_storm` tries these rules on real etcd, with three and five members. [The manual](../docs/recovery.md#how-long-it-takes) has its results, and `tests/ledger/test_healing.py` runs a short one of each size.
With the nodes of 0.5.0 and `--seed 4101`, it fails at its first fault: the damaged record is never mended.

## The price

A machine that crashes while another is down stops the ledger, though two good disks are
there: the keepers cannot tell that state from the one that lost 100 records. `ledger lost` lets an operator,
who knows whether a disk was restored, say so. Each rejoin also leaves two voters for about a second, or
about six when the new etcd is slow to serve. Its log shows why: it announces itself through Raft just as it
takes in a snapshot, never sees that entry applied, and tries again only after its 5.4 s timeout.
[The manual](../docs/recovery.md#how-long-it-takes) has the timings.

## Ways to a smaller keeper

These were weighed by reading, and none was built.

| Remove | Lines, about | What it would cost |
|---|---|---|
| The reading of voters from the log, by starting alone whenever no quorum of logs ties | 125 | After most power cuts, all would copy one disk. If that one is damaged, the sound copies are set aside, so one bad disk could spoil a record. |
| Borrowed entries | 70 | A full or read-only disk that is one entry ahead would stop the ledger again. |
| The two proofs that a disk is as it was left | 150 | Any restart while another machine is gone would need an operator, as in [AD51](bugs/ad51-second-restart-stops-the-ledger.md). That is the usual state once a control centre is lost. |
| Reads through the log | 50 | `latest` and every 404 would rest on etcd's read index, which has given stale answers in two known bugs. |
| The watch on a leader's packet loss | 90 | Up to ten windows for each such fault, as [measured](ledger-elections.md#a-leader-that-loses-packets). |

## The keeper's cases at release 0.7.0

### When something fails

`swingwatch ledger status --dir D` shows each member's state, and what it is waiting for. It exits with 0 if all members vote and none has found its copy damaged. Add `--json` for scripts.
Restart keepers one at a time, and wait for that exit status in between.

An out-of-date disk looks the same as a good one. So a disk votes as it is only if something has watched it, or has compared it with all the others:

| What happens | What the keeper does |
|---|---|
| etcd exits, or has no quorum for 10 s although a quorum's keepers answer. After a network cut it waits only 2.4 s. | It starts etcd again on the same log. |
| The keeper starts, its copy is damaged or replaced, or etcd fails to start three times. | It rejoins, if the others have a quorum. |
| The keeper starts with no quorum, and another is absent. | It goes on with its disk if the log is as it was left. Another keeper confirms that after an orderly stop, and its own `node` or `up` after a crash. |
| The keeper starts, and there is otherwise no quorum. | It waits for all the keepers. A majority with the most advanced logs then starts, and the others rejoin. |
| Only one log is sure to have every record, as when a disk fails during another's rejoin. | That member starts alone. Until another votes, it takes and shows no records or alarms, and `ledger status` shows `NOSPACE`. |
| The disk is full or read-only. | The others go on without it, and fetch its last entries if they lack them. It rejoins once there is room for the database and 160 MiB. |
| The ledger reaches its quota, after days with fewer than two stores. | Reads work. Appends fail until the stores return. |
| A member of its name runs at another address. | It takes that member's place if its own disk is empty, and otherwise waits until the other stops. |

### Rejoining

Members rejoin one at a time. The keeper checks that the running ledger has the newest record of its own disk, sets its copy aside, and copies the ledger as a learner.
It checks the whole new copy before it votes, and only then deletes the old one. Without room for both, it first checks another member's.

If the new copy is damaged, it copies from another member. If all are damaged, it joins, and keeps its old copy as `data/ledger-N/kept-*`. Keep that folder, as it may hold the last sound copy of a record.

### Limits

- A disk that is replaced by an older copy is noticed only if its keeper restarts, or sees that happen. Never resume a member from a snapshot of a running machine's memory.
- Empty disks in new bundles start a new ledger, unless a store with sealed records answers a keeper within 1 s of its start.
- Damage that moves a key out of its place shows only once that etcd has restarted. Until its keeper has checked the copy, a lookup there may miss that version.
- A ledger can grow from three members to five, but it cannot shrink.
- A majority of the disks must sync a write within about 0.5 s.
- etcd's connections can take two minutes to recover from a cut between two followers. If the leader fails in that time, writes wait about 12 s.
