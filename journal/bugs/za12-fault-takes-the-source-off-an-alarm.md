# ZA12: a fault during a forcing takes the source off its alarm

**Found by** the model that tested the answers and connectors. The fix of [XE3](xe3-plant-charged-with-a-prompt-fault.md) caused it. It is **open**, and no fix has been tried.

**How it shows.** A plant forced the grid through two faults. On two simulated grids, its alarm named no source for 6 to 14 s at a time, where 0.7.0 kept it. Each loss and return was an `updated` post. No wrong source was named, and nothing had to be acknowledged again.

**Cause.** `Swing.present_source` in `events/followed.py` names nobody while a fault has doubled the swing. It cannot yet tell whether the forcing has stopped.

**Test.** `test_za12_*` in `tests/known/test_swings_told.py`.
