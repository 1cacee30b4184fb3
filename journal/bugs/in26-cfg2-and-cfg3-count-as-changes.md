# IN26: a device that sends both CFG-2 and CFG-3 lost its held frames

**Found by** the tester of the input fixes, a model.

**How it showed.** A `udp-listen` device lost every frame while its change bit was up, and a swing with them. After an outage it could stay lost.

**Cause.** Since the fix for CL17, two changes in a row drop the held frames. While frames were held, CFG-2 after CFG-3 counted as a change, and so did the CFG-3 that followed.

**Fix.** The decoder remembers each kind of configuration for the layout in use, and compares a new one with the last of its own kind. The first of the other kind belongs to the same layout if no break lies between them and what both state agrees.

**Test.** `test_a_device_that_sends_both_configurations_loses_no_frame` in `tests/phasor/test_layout_changes.py`.

**Cost.** None.
