# CL72: a frequency that was measured on 0 V was believed

**Found by** a model that tested live streams after the fixes of CL54 and CL61 to CL63. No release had this bug.

**How it showed.** A station's first voltage fell to 0 V, and its frequency wandered by 30 mHz. That was a `sustained` swing in 14 of 19 windows, and no problem was shown.

**Cause.** The stand-in took the place of the main voltage before the check for 0 V.

**Fix.** That part of CL54's fix is undone: a station's voltage and angle are the main one's, as sent. At 0 V its frequency is dropped and the area reports it. Lines that have another voltage are still read.

**Test.** `test_cl54_frames_with_an_open_first_line` in `tests/phasor/test_open_lines.py`, which used to expect the frequency at 0 V.

**Cost.** A device that moves on to another voltage for its frequency loses that frequency too.
