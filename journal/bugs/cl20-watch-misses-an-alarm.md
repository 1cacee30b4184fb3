# CL20: `watch` missed an alarm that came and went during a cut

**Found by** the model that tested the clients and connectors.

**How it showed.** `watch` never printed an alarm that rose and cleared while its link was down, or an emergency that had eased again.

**Cause.** The terminal compared polls of the active alarms.

**Fix.** Each poll also reads the alarm log from the last event that it saw. An alarm that rose higher than the terminal has shown is printed at its peak, and then as it is now.

**Test.** `test_cl20_*` in `tests/cli/test_terminal.py`.

**Cost.** One more request a second, for eight events.
