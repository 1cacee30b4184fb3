# QB1: settings miss a terminal whose name is cut, or whole (also QB2 and QB3)

**Found by** a model that tested the connectors with devices written from the standard.

**How it showed.** A limit went unwatched when another PMU joined its stream (QB1), after a failover to a concentrator with no CFG-3 (QB2), and when its name was copied from `map` (QB3).

**Cause.** CFG-2 cuts names to 16 bytes, the stream's form depends on all its PMUs, and settings matched only exact names.

**Fix.** `TerminalIndex` matches either form, for limits, `lines`, paths, guides and routes. An exact name comes first. Two concentrators' copies of a line are joined by its cut name. A device whose CFG-2 has other abbreviations than the first 16 bytes is not covered.

**Tests.** `tests/alarms/test_limits_on_streams.py`.
