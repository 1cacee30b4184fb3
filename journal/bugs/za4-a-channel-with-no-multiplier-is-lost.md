# ZA4: a channel with no multiplier is lost

**Found by** the model that tested the answers and connectors.

**How it showed.** A COMTRADE channel with a multiplier of NaN swung by 80 MW, and the result was `quiet` with no warning. Release 0.7.0 does the same.

**Cause.** Every value became NaN, and nothing named the channel.

**Fix.** A warning names each channel of use whose multiplier is 0, or whose multiplier or offset is no number. Its values cannot be known, and a refusal would lose the file's sound channels.

**Test.** `test_za4_*` in `tests/phasor/readers/test_table_channels.py`.
