# CO6: a store on a modest link never copied what it lacked

**Found by** the model that tested the core.

**How it showed.** On a link of 5.6 Mbit/s, an emptied store still lacked all of 18 MB after 150 s.

**Cause.** An answer had 4 s, whatever its size. A late one was thrown away, and asked for again.

**Fix.** A request fails after 4 s in which no byte arrives on its link. Once a later request has been answered, other traffic no longer counts, so a dropped answer is still noticed. A store whose poll is only queued behind samples is not taken for absent.

**Test.** The first two tests of `tests/archive/test_slow_links.py`.

**Cost.** A request on a very slow link has no upper limit of time.
