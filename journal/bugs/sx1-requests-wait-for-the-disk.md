# SX1: requests waited for a slow disk without end

**Found by** the model that tested heavy use.

**How it showed.** With syncs of 2 s, `/v1/events` took 11 s on an empty gateway, and with a hung disk it never answered. The same wait failed `test_checkpoints.py` now and then.

**Cause.** Every read of the history waits for the database's one thread, and nothing bounded that wait.

**Fix.** The function that handles every route marks its task as a request's. `Database.run` gives such a task 3 s, and then 503. Once one transaction has lasted that long, requests are refused at once, so the thread's queue cannot grow. Sessions and temporary files get 10 s. Work in the background still waits. The tests' rig waits for a new gateway's file to be made.

**What failed.** A limit in `Database.run` for every caller was rejected by reading: it would restart the index of events on a disk that is only slow.

**Test.** `test_sx1_every_route_answers_while_the_disk_hangs` in `tests/gateway/test_hanging_disk.py`. The case now gets 503 after 3.1 s.

**Cost.** A read that would have taken over 3 s is refused, and must be asked again.
