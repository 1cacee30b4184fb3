# NP8: a pair of Alertmanagers pages twice

**Found by** a model that read the code against the manuals of the services that it uses. Each alarm paged once from each member.

**Cause.** A route has one URL, so the pair needs two routes, and the label `route` makes their alerts differ.

**Open.** Let a route have several URLs.

**Test.** `test_np8_*` in `tests/known/test_alarms_and_calls.py`.
