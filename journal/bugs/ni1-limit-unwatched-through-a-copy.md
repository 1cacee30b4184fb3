# NI1: a limit is not watched through a renamed copy

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** With the original's stream lost or gappy, 30 MW against a limit of 20 raised no alarm, although the copy had every sample.

**Cause.** The copy's line was kept under the copy's name, and a limit looked only for its own.

**Fix.** An area remembers which lines it has seen to be one, and which the map declares. Limits, `lines` and paths find a terminal under any of those names. A named line now gives way to a fuller copy, as it no longer loses its name by that. An undeclared copy is known only once both have been heard since the area started. Guides and routes know cut names, but a copy's name only through `lines`.

**Tests.** `tests/alarms/test_limits_on_streams.py`.
