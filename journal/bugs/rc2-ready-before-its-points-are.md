# RC2: a restarted gateway counts as ready while its EMS points are invalid

**Found by** the model that checked clients' requests against every promise.

**How it showed.** After 11 restarts, `/healthz` gave 200 for 1.5 to 9 s while every DNP3 and IEC 104 point was invalid.

**Cause.** A gateway serves records at once, but its points wait until it has judged the past ones. The points rightly say that they do not know. The danger is that the manual's loop goes on, and restarts the other gateway meanwhile.

**Fix.** Its heartbeat, by which `status --wait` goes, says that it serves only once it has judged the records that it found at its start. `/healthz` is as it was: it is for a load balancer, which must not keep clients from current records. So the first case, which compares `/healthz` with the points, still fails.

**Cost.** The wait after a gateway's machine is that much longer.

**Test.** `test_rc2_*` in `tests/gateway/alarms/test_progress.py`.
