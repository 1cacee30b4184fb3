# WA1: a station in COMTRADE's circuit field is lost

**Found by** the tester of the clients and connectors, a model.

**How it showed.** Four stations each had a channel `Bus V1`. All went to one made-up station, and a 3% swing was `quiet`.

**Cause.** The circuit's field was used only if nothing was left of the channel's name.

**Fix.** A circuit is a station if it names a frequency, or tells channels of one name apart. Each of its channels that names no other station is then its own.

**Tests.** `test_wa1_` in `tests/phasor/readers/test_every_column.py`.

**Cost.** None.
