# ZA2: OPC UA's bad samples are read

**Found by** the model that tested the answers and connectors.

**How it showed.** A calm grid raised an alarm of 30 MW from samples whose code was 0x80050000, or `BadCommunicationError`. Release 0.7.0 does the same.

**Cause.** `StatusCode` was no heading of a flag. Under `Status`, only a code's lower 16 bits were read, and its severity is in the top two.

**Fix.** That heading is a flag's, and a status word with either of those bits rules its sample out.

**Test.** `test_za2_*` in `tests/phasor/readers/test_table_channels.py`.
