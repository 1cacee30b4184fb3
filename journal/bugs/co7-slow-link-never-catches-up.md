# CO7: repeated reads crowd each other out on a modest link

**Found by** the model that tested the core.

**How it showed.** A gateway on a link of 1 Mbit/s never catches up after a cut of some minutes, and `audit` fails there.

**Cause.** The ledger's client spaces its repeats by the size of the request. A read has a large answer, so its copies share the link and none ends in time.

**Fix.** The client now follows how much of each answer has come. Each member is still asked once, but none again while an answer is arriving. After 0.3 s, only the fastest of several large answers goes on.
A request fails after 4 s of silence, and no longer after 4 s in all. A large answer that nobody waits for is cut off.

**Not chosen.** Asking nobody else once an answer has begun would tie a reader to the one member that is behind a narrow link.

**Test.** `tests/ledger/test_narrow_link.py`.

**Cost.** One read can take up to two minutes longer, if its answer keeps arriving. Each answer that is cut off costs a new connection.
