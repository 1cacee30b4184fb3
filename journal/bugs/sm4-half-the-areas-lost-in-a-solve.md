# SM4: a solve that loses half of its areas waits for the last call

**Found** [on separate machines](../separate-machines.md#the-fleet-in-two-centres), in two of four losses of a centre during a solve. The record came 2.8 s after the window's end, with no rounds. It was right, and within the deadline.

**Cause.** A round never closes on the replies of half of the areas or fewer, since a leader that hears so few should give way. All of a solve's targets go to the half of a pair whose report stood.
So if a centre went silent between its reports and its replies, its standbys could not help. Each coordinator took over in turn and stalled too, until `LAST_CALL_S`.

**Fix.** A round that lacks most replies, and has had none for 0.25 s, ends the solve with what the votes certify. That is the record that came after 2.8 s.
A leader to which no more than f have replied may be the one that is cut off, so it still gives way. Its successor does not.

Our first form lost a race: the leader asked again after 0.1 s, and a follower took over just before the leader gave up. So the leader's beats now tell of that wait too.
Beginning again with the standbys' reports was not built. They rest, and would first have to be called, which takes up to 0.6 s.

**Test.** `tests/protocol/test_stalled_rounds.py` loses half of the areas or all of them, with and without the leader.
